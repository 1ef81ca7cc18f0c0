package netio

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timer that costs little if it is stopped before it fires. Setting a timer of the runtime
// wakes the network poller, and stopping it leaves that wake-up in place: journal/lone-requests.md.
type Alarm struct {
	descriptor uintptr
	file       *os.File
}

// NewAlarm returns a stopped alarm. onExpiry runs on one goroutine, and may still run once after Stop or Close.
func NewAlarm(onExpiry func()) (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{descriptor: uintptr(descriptor), file: os.NewFile(uintptr(descriptor), "timerfd")}
	go func() {
		var expiryCount [8]byte
		for _, err := a.file.Read(expiryCount[:]); err == nil; _, err = a.file.Read(expiryCount[:]) {
			onExpiry()
		}
	}()
	return a, nil
}

// Set makes the alarm fire once, after a positive delay. No method may run concurrently with Close, or follow it.
func (a *Alarm) Set(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// This fails only for an invalid argument.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Stop cancels Set.
func (a *Alarm) Stop() { a.Set(0) }

// Close frees the descriptor and the goroutine.
func (a *Alarm) Close() { _ = a.file.Close() }
