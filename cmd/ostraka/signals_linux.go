package main

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const signalSetSize = 8

// signalAction has room for the kernel's struct sigaction. Its zero value is SIG_DFL.
type signalAction [8]uint64

func exchangeSignalAction(number syscall.Signal, action *signalAction) (previous signalAction, errno syscall.Errno) {
	_, _, errno = unix.RawSyscall6(
		unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(action)), uintptr(unsafe.Pointer(&previous)), signalSetSize, 0, 0)
	return previous, errno
}

// makeSignalsFatal lets the kernel end the process when a signal is sent, until the first call of restore.
// The runtime's handler, which package signal cannot remove, runs later: possibly after the read of an EOF that the same signal caused.
func makeSignalsFatal() (restore func()) {
	handlers := map[syscall.Signal]signalAction{}
	if os.Getpid() != 1 { // The kernel discards the signals that a container's first process does not handle.
		for _, handled := range listTerminationSignals() {
			number := handled.(syscall.Signal)
			if handler, errno := exchangeSignalAction(number, &signalAction{}); errno == 0 {
				handlers[number] = handler
			}
		}
	}
	return sync.OnceFunc(func() {
		for number, handler := range handlers {
			_, _ = exchangeSignalAction(number, &handler) // The same call has succeeded before.
		}
	})
}
