package main

import (
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	signalSetSize = 8
	// resetHandlerFlag is SA_RESETHAND.
	resetHandlerFlag = 1 << 31
)

// signalAction has room for the kernel's struct sigaction. A handler of 0 is SIG_DFL.
type signalAction struct {
	handler, flags uintptr
	_              [6]uint64
}

// exchangeSignalAction only reads the action if action is nil.
func exchangeSignalAction(number syscall.Signal, action *signalAction) (previous signalAction, errno syscall.Errno) {
	_, _, errno = unix.RawSyscall6(
		unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(action)), uintptr(unsafe.Pointer(&previous)), signalSetSize, 0, 0)
	return previous, errno
}

// trackSignals must follow deferSignals. finish reports whether a termination signal was sent before its call.
// The runtime's handler may run much later: possibly after the read of an EOF that the same signal caused.
// But a signal stays pending until a thread takes it, and with resetHandlerFlag the kernel resets the handler in that same step.
func trackSignals() (finish func() (wasSent bool)) {
	actions := map[syscall.Signal]signalAction{}
	var tracked uint64
	for _, handled := range listTerminationSignals() {
		number := handled.(syscall.Signal)
		if action, errno := exchangeSignalAction(number, nil); errno == 0 && action.handler != 0 {
			actions[number], tracked = action, tracked|1<<(number-1)
			action.flags |= resetHandlerFlag
			_, _ = exchangeSignalAction(number, &action) // The same call has just succeeded.
		}
	}
	return func() bool {
		wasSent := findPendingSignals(tracked) != 0
		for number, action := range actions {
			previous, _ := exchangeSignalAction(number, &action)
			wasSent = wasSent || previous.handler == 0
		}
		return wasSent
	}
}

// findPendingSignals blocks signals in its thread, because the kernel reports only those.
func findPendingSignals(signals uint64) (pending uint64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var mask uint64
	changeMask := func(how uintptr, set, previous *uint64) {
		_, _, _ = unix.RawSyscall6(
			unix.SYS_RT_SIGPROCMASK, how, uintptr(unsafe.Pointer(set)), uintptr(unsafe.Pointer(previous)), signalSetSize, 0, 0)
	}
	changeMask(unix.SIG_BLOCK, &signals, &mask)
	_, _, _ = unix.RawSyscall(unix.SYS_RT_SIGPENDING, uintptr(unsafe.Pointer(&pending)), signalSetSize, 0)
	changeMask(unix.SIG_SETMASK, &mask, nil)
	return pending & signals
}
