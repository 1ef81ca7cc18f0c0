package engine

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// WithStartTime returns a handle whose writes count as having begun at startedAt, also if a lookup has delayed their calls.
// startedAt must not precede the true start, or a write that was acknowledged in between is a conflict.
func (h *Handle) WithStartTime(startedAt time.Time) *Handle {
	started := *h
	if !startedAt.Equal(h.startedAt) {
		started.startedAt, started.tracker = startedAt, nil
	}
	return &started
}

// TrackStartTime is WithStartTime for a handle that may outlast the members' logs. It reads the base version in the background.
func (h *Handle) TrackStartTime(startedAt time.Time) *Handle {
	tracked := h.WithStartTime(startedAt)
	if tracked.tracker == nil {
		tracked.tracker = h.WithStartTime(startedAt).TrackBatch()
	}
	return tracked
}

func (h *Handle) getStartTime() time.Time {
	if h.startedAt.IsZero() {
		return time.Now()
	}
	return h.startedAt
}

// convertToElapsed reads the engine's clock last, so that a pause makes the result later. That cannot cause a false conflict.
func (e *Engine) convertToElapsed(instant time.Time) time.Duration {
	age := max(time.Since(instant), 0)
	return e.env.Clock.GetElapsed() - age
}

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
	return c.engine.readGroupTime(ctx, entry.ID)
}

// ReadRevokedTime returns history.State.RevokedTime.
func (c Call) ReadRevokedTime(ctx context.Context) (time.Time, error) {
	answer, err := c.RunQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(0, int64(answer.State.RevokedTime)), nil
}

func (e *Engine) readGroupTime(ctx context.Context, id cluster.AllocationID) (time.Time, error) {
	now, err := wait.ForCallback(ctx, func(done func(int64, error)) { e.router.GetCoordinator(id).ReadGroupTime(done) })
	return time.Unix(0, now), err
}
