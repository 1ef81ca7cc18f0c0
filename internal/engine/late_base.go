package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxBaseDelay is the time from the start of a write within which a read or a coordinator may give it its base version.
	// A longer wait, as for the controllers, could hide a complete write of another process.
	maxBaseDelay = 25 * time.Millisecond
)

var errStartPruned = fmt.Errorf("%w: the history since the start of the write is pruned, so a conflict cannot be ruled out", ErrUnavailable)

// WithStartTime returns a handle whose writes count as having begun at startedAt, also if a lookup has delayed their calls.
func (h *Handle) WithStartTime(startedAt time.Time) *Handle {
	started := *h
	started.startedAt = startedAt
	return &started
}

func (h *Handle) getStartTime() time.Time {
	if h.startedAt.IsZero() {
		return time.Now()
	}
	return h.startedAt
}

// backdateBase lowers a base version that was read late, so that it excludes the batches created after its write began.
// pathAnswer is the answer for the write's only path, or nil.
func (c Call) backdateBase(ctx context.Context, base *BaseVersion, pathAnswer *history.Answer) error {
	now := c.engine.env.Clock.GetElapsed()
	delay := time.Since(base.startedAt)
	if delay <= maxBaseDelay || base.version == 0 {
		return nil
	}
	// The second reading of the clock makes a pause move the instant later, which cannot cause a false conflict.
	instant := c.engine.env.Clock.GetElapsed() - delay
	startTime, err := wait.ForCallback(ctx, func(done func(int64, error)) {
		c.engine.router.GetCoordinator(base.allocation).ReadGroupTime(instant, done)
	})
	c.recordRead(now)
	if err != nil {
		return err
	}
	answer, err := c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryVersionAtTime, Time: startTime})
	if err != nil {
		return err
	}
	base.version = min(base.version, answer.FoundVersion)
	if answer.Status == history.StatusVersionPruned {
		return c.backdateBelowHorizon(ctx, base, startTime, pathAnswer)
	}
	return nil
}

// backdateBelowHorizon continues backdateBase for a write whose startTime precedes the horizon.
func (c Call) backdateBelowHorizon(ctx context.Context, base *BaseVersion, startTime int64, pathAnswer *history.Answer) error {
	for hasRecords := true; hasRecords; {
		query := history.Query{Kind: history.QueryLog, Descending: true, AtVersion: true, Version: base.version}
		answer, err := c.queryBaseAllocation(ctx, base, query)
		if err != nil {
			return err
		}
		for index := range answer.Log {
			if answer.Log[index].Time <= startTime {
				return nil
			}
			base.version--
		}
		hasRecords = answer.Truncated
	}
	// Every remaining record and tombstone is later than startTime. Only the time of a file shows that it is earlier.
	if pathAnswer != nil && pathAnswer.File != nil && pathAnswer.File.Time <= startTime {
		base.version = pathAnswer.File.Version
	} else {
		base.version, base.isLowerBound = 0, pathAnswer == nil && base.version > 0
	}
	return nil
}

func (c Call) queryBaseAllocation(ctx context.Context, base *BaseVersion, query history.Query) (*history.Answer, error) {
	result, err := c.ReadAllocation(ctx, base.allocation, coordinator.ReadOptions{Query: query})
	return result.Answer, err
}
