package engine

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

// BeginWriteCall is BeginCall for a write that may wait before it takes its base version. The write counts as having begun now,
// or at the handle's earlier start time.
func (h *Handle) BeginWriteCall() Call { return h.WithStartTime(h.getStartTime()).BeginCall() }

// RestartIfFailed returns t, or a new tracker of the same batch and start time if the read of t has failed.
// A batch can outlast the outage in which it began.
func (t *BaseTracker) RestartIfFailed() *BaseTracker {
	select {
	case <-t.isRead:
		if t.err != nil {
			return t.call.WithStartTime(t.startedAt).TrackBatch()
		}
	default:
	}
	return t
}

// ReadGroupTime returns the present time by the clocks of the allocation's members, which date its versions.
func (c Call) ReadGroupTime(ctx context.Context) (time.Time, error) {
	entry, err := c.ResolveCurrentName(ctx)
	if err != nil {
		return time.Time{}, err
	}
	now, err := wait.ForCallback(ctx, func(done func(int64, error)) {
		c.engine.router.GetCoordinator(entry.ID).ReadGroupTime(c.engine.env.Clock.GetElapsed(), done)
	})
	return time.Unix(0, now), err
}
