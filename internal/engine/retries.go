package engine

import (
	"context"
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
)

const retryInterval = 100 * time.Millisecond

// RepeatWhileUnavailable calls attempt until it returns anything but ErrUnavailable, or timeout has passed. It translates the error.
func RepeatWhileUnavailable(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := TranslateError(attempt())
		if !errors.Is(err, ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
		if !wait.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
	}
}

// ReadWithRetries is Call.ReadAllocation that waits up to timeout for a quorum.
func (h *Handle) ReadWithRetries(
	ctx context.Context, id cluster.AllocationID, options coordinator.ReadOptions, timeout time.Duration,
) (result ReadResult, err error) {
	err = RepeatWhileUnavailable(ctx, timeout, func() (err error) {
		result, err = h.BeginCall().ReadAllocation(ctx, id, options)
		return err
	})
	return result, err
}
