//go:build linux

package kernel

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/procfs"
)

const (
	// InterruptDelay is how long a request ignores signals. Few programs expect EINTR from a file, so only an outage causes it.
	InterruptDelay = time.Second
	// SignalPollInterval is the time between two reads of a thread's pending signals.
	SignalPollInterval = 100 * time.Millisecond
)

// errorNumbers has the error number of each cause. The first match counts.
var errorNumbers = []struct {
	cause  error
	number syscall.Errno
}{
	{engine.ErrLockLost, syscall.EIO},
	{engine.ErrQuotaExceeded, syscall.EDQUOT},
	{engine.ErrNoSpace, syscall.ENOSPC},
	{syscall.ENOSPC, syscall.ENOSPC},
	{engine.ErrReadOnly, syscall.EROFS},
	{engine.ErrPermission, syscall.EACCES},
	{engine.ErrConflict, syscall.ESTALE},
	{engine.ErrVersionPruned, syscall.ESTALE},
	{engine.ErrNotFound, syscall.ENOENT},
	{engine.ErrTooManyFiles, syscall.EXDEV},
	{engine.ErrTooLarge, syscall.EFBIG},
}

// FindErrorNumber returns EIO for an unknown cause.
func FindErrorNumber(err error) syscall.Errno {
	if errors.Is(err, context.Canceled) {
		return syscall.EINTR
	}
	for _, pair := range errorNumbers {
		if errors.Is(err, pair.cause) {
			return pair.number
		}
	}
	return syscall.EIO
}

// MakeRequestContext returns a context that ends once delay has passed and the calling thread has one of signals pending.
func MakeRequestContext(interrupted <-chan struct{}, threadID uint32, delay time.Duration, signals uint64) (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(delay, func() {
		// It polls, because the kernel announces only the first signal, which may be one that ends nothing.
		for isWaiting := wait.ReceiveSignal(ctx, interrupted); isWaiting && !procfs.HasInterruptingSignal(threadID, signals); {
			isWaiting = wait.Sleep(ctx, SignalPollInterval)
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
