//go:build linux

package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/procfs"
)

const (
	// waitingLockOpcode is FUSE_SETLKW, which programs do interrupt.
	waitingLockOpcode = 33
	// These are FUSE_READ and FUSE_WRITE.
	readOpcode, writeOpcode = 15, 16
	// These are FUSE_UNLINK, FUSE_RENAME and FUSE_RENAME2.
	unlinkOpcode, renameOpcode, flaggedRenameOpcode = 10, 12, 45
)

// errConflict means that a call would have replaced an unseen version. Unlike tree.ErrOutdatedNode, it must reach the program.
var errConflict = errors.New("the file has changed since this program read it")

// serveRequest runs handle with a context that a signal to the caller ends, and converts its error.
// It logs each error but a bare syscall.Errno, because an error number cannot name the cause.
func (f *fileSystem) serveRequest(
	interrupted <-chan struct{}, header *fuse.InHeader, handle func(context.Context, *node) error,
) fuse.Status {
	threadID, n := header.Pid, f.getUserNode(header.NodeId, header.Uid)
	// A write may read its buffer from a mapping. Threads outside the mount's PID namespace all have ID 0.
	if header.Opcode != readOpcode && header.Opcode != writeOpcode && threadID != 0 {
		f.threads.UpdateThread(threadID, func(sender *thread) { sender.callCount++ })
	}
	delay, signals := kernel.InterruptDelay, uint64(procfs.InterruptingSignals)
	if header.Opcode == waitingLockOpcode {
		delay, signals = kernel.SignalPollInterval, procfs.LockInterruptingSignals
	}
	ctx, endRequest := kernel.MakeRequestContext(interrupted, threadID, delay, signals)
	defer endRequest()
	var err error
	switch ctx := withSender(ctx, func() procfs.Process { return f.threads.findProcess(header) }); header.Opcode {
	case unlinkOpcode, renameOpcode, flaggedRenameOpcode:
		err = f.runPathCall(header, func() error { return handle(ctx, n) })
	default:
		err = handle(ctx, n)
	}
	if number, isNumber := err.(syscall.Errno); isNumber || err == nil { //nolint:errorlint // A wrapped number is the cache disk's.
		return fuse.Status(number)
	}
	number := findErrorNumber(err)
	if number != syscall.EINTR && !errors.Is(err, errConflict) {
		f.metrics.errorCount.Add(1)
		f.config.Logger.Error("request failed", "path", f.describeNode(n), "result", number, "error", err)
	}
	return fuse.Status(number)
}

// runPathCall runs the request of a system call that takes a path, and may find a conflict. The kernel repeats such a call
// once after ESTALE, on whatever has the name by then, so the repetition gets errConflict too, without running.
// If none arrives, the thread's next call of that kind is refused instead, and then runs as its own repetition.
func (f *fileSystem) runPathCall(header *fuse.InHeader, call func() error) error {
	var isRepeated bool
	f.threads.UpdateThread(header.Pid, func(sender *thread) { isRepeated, sender.refusedOpcode = sender.refusedOpcode == header.Opcode, 0 })
	if isRepeated {
		return errConflict
	}
	err := call()
	if errors.Is(err, errConflict) {
		f.threads.UpdateThread(header.Pid, func(sender *thread) { sender.refusedOpcode = header.Opcode })
	}
	return err
}

// runInBackground returns the result of action, which continues if ctx ends first.
func runInBackground(ctx context.Context, action func() error) error {
	done := make(chan error, 1)
	go func() { done <- action() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func findErrorNumber(err error) syscall.Errno {
	switch number := kernel.FindErrorNumber(err); {
	case number != syscall.EINTR && errors.Is(err, errConflict):
		return syscall.ESTALE
	case number != syscall.EINTR && errors.Is(err, errNoLock):
		return syscall.ENOLCK
	default:
		return number
	}
}

// describeNode returns ALLOCATION/PATH, for the log.
func (f *fileSystem) describeNode(n *node) string {
	if n.volume == nil {
		return "/"
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return n.volume.Handle.GetName() + "/" + n.GetPath()
}
