//go:build !linux

package netio

import "time"

import "syscall"

// EnableTimestamps has no effect, because arrival times need Linux.
func EnableTimestamps(_, _ string, _ syscall.RawConn) error { return nil }

func (*transfer) measureArrival(uintptr) (arrival Arrival, isEmpty bool) { return Arrival{}, false }

// GetInputAge returns 0, because only Linux tells it.
func (*Conn) GetInputAge() time.Duration { return 0 }
