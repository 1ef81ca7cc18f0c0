package netio

import "golang.org/x/sys/unix"

// ReserveDescriptors grows the process's descriptor table to hold count descriptors, or as many as its limit allows.
//
// Linux doubles the table on demand, and in a process with threads each doubling blocks all new descriptors
// for an RCU grace period of 10 to 30 ms. The table never shrinks. A failure leaves that delay, and is ignored.
func ReserveDescriptors(count int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// The Go runtime opens the standard descriptors if they are closed.
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(uint64(count), limit.Cur))-1); err == nil {
		_ = unix.Close(highest)
	}
}
