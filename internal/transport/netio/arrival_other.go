//go:build !linux

package netio

import "syscall"

// EnableTimestamps has no effect, because arrival times need Linux.
func EnableTimestamps(_, _ string, _ syscall.RawConn) error { return nil }

func (*transfer) measureArrival(uintptr) (arrival Arrival, isEmpty bool) { return Arrival{}, false }
