//go:build !linux

package netio

import (
	"syscall"
	"time"
)

// EnableTimestamps has no effect, because arrival times need Linux.
func EnableTimestamps(_, _ string, _ syscall.RawConn) error { return nil }

func measureArrival(uintptr, uint64) (arrivalTime time.Time, isEmpty bool) { return time.Time{}, false }
