package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A gateway that reaches no read quorum can still forward a write, with a version that it knew before the write began as the base.
// That estimate hides no conflict from the members. It may be too low, so only a success is final.

// partitionCheckInterval is how often a write that waits for its base version checks the health of the members.
const partitionCheckInterval = 50 * time.Millisecond

// maxEstimateAge excludes slow writes. They need the checks for pruned deletions and equal ETags, and those need reads.
const maxEstimateAge = time.Second

// requireBaseOrEstimate is requireBase, but returns an estimate once this process can only forward.
func (c Call) requireBaseOrEstimate(ctx context.Context, t *BaseTracker) (BaseVersion, error) {
	if time.Since(t.createdAt) > minTombstoneAge {
		// A deletion during the body may be pruned by now.
		return c.requireBase(ctx, t)
	}
	return c.waitForBase(ctx, t, time.Tick(partitionCheckInterval))
}

func (c Call) estimateBase(ctx context.Context, t *BaseTracker) (base BaseVersion, isNeeded bool) {
	if time.Since(t.startedAt) > maxEstimateAge {
		return BaseVersion{}, false
	}
	// The read reports a lookup that fails, and must not wait for a second one.
	ctx, cancel := context.WithTimeout(ctx, partitionCheckInterval)
	defer cancel()
	id, err := c.ResolveID(ctx, api.AccessWrite)
	if err != nil || !c.engine.router.CanOnlyForward(id) {
		return BaseVersion{}, false
	}
	version := c.engine.router.GetVersionKnownBefore(id, c.engine.env.Clock.GetElapsed()-time.Since(t.startedAt))
	return BaseVersion{allocation: id, version: version, startedAt: t.startedAt, pendingRead: t}, true
}

// needsExactBase is true for a change that needs a read quorum anyway, or whose false conflict would appear only at a completion.
func needsExactBase(change history.Change) bool {
	return slices.Contains(history.SharingKinds, change.Kind) || change.Kind == history.ChangeCreateCheckedUpload
}

// commitToEstimate repeats a write with an exact base version, if the estimate or its cached allocation ID may have caused a failure.
func (c Call) commitToEstimate(ctx context.Context, m *Mutation) (result history.Result, err error) {
	if !slices.ContainsFunc(m.Operation.Changes, needsExactBase) {
		result, err = c.CommitTo(ctx, m.Base.allocation, m)
		if !errors.Is(err, ErrConcurrentWrite) && !errors.Is(err, ErrAllocationNotFound) {
			return result, err
		}
	}
	if m.Base, err = c.requireBase(ctx, m.Base.pendingRead); err != nil {
		return history.Result{}, err
	}
	return c.commitToBase(ctx, m)
}

// commitAfterDelay commits a mutation that has no base version, and that began at startedAt, too early for a coordinator's.
func (c Call) commitAfterDelay(ctx context.Context, m *Mutation, startedAt time.Time) (_ history.Result, err error) {
	tracker := c.WithHandle(c.WithStartTime(startedAt)).startBaseTracker(ctx, m.Operation.GetOnlyPath())
	if m.Base, err = c.requireBaseOrEstimate(ctx, tracker); err != nil {
		return history.Result{}, err
	}
	if m.Base.pendingRead != nil {
		return c.commitToEstimate(ctx, m)
	}
	return c.commitToBase(ctx, m)
}
