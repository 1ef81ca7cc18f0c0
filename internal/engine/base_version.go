package engine

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// baseReadDelay is how long a write may take to reach its coordinator before it needs a base version
// of its own. It exceeds the round trip of an HTTP "100 Continue", so fast puts never pay for the read.
const baseReadDelay = 3 * time.Millisecond

// BaseVersion is the state of an allocation when a write began. A later change of the same path is a conflict.
type BaseVersion struct {
	allocation cluster.AllocationID
	version    uint64
	// startedAt is when the write began.
	startedAt time.Time
	// pendingRead is nil unless version is an estimate, which may be too low. See commitToEstimate.
	pendingRead *BaseTracker
	// prunedStartTime, unless 0, is startedAt by the members' clocks. Its batch is pruned, so version may be too high.
	prunedStartTime int64
}

// lowerTo keeps the earlier of two base versions of one write. other may be zero, or belong to a deleted allocation of the same name.
func (b *BaseVersion) lowerTo(other BaseVersion) {
	prefersOther := b.pendingRead != nil || other.prunedStartTime != 0 || b.allocation != other.allocation || other.version <= b.version
	if *b == (BaseVersion{}) || (other != (BaseVersion{}) && prefersOther) {
		*b = other
	}
}

// getDecidedBase returns the base version of a write to the paths whose current state the read has queried. Unlike r.Base
// it is decided, so no write can take that version after a rollback, however long this one lasts.
func (r *ReadResult) getDecidedBase() BaseVersion {
	return BaseVersion{allocation: r.Base.allocation, version: min(r.Base.version, r.Answer.Version)}
}

// readBaseVersion returns the base version of a write that began at startedAt. path is empty for a write to several paths.
func (c Call) readBaseVersion(ctx context.Context, path string, startedAt time.Time) (BaseVersion, error) {
	// A read of one path does not wait for the undecided writes to others.
	query := history.Query{Kind: history.QueryFile, Path: path, HasRange: true}
	if path == "" {
		query.Kind = history.QueryState
	}
	// Staged blobs go to the ID that this read finds, so it checks the write grant.
	result, err := c.Read(ctx, api.AccessWrite, coordinator.ReadOptions{Query: query})
	if err != nil {
		return BaseVersion{}, err
	}
	base := result.getDecidedBase()
	base.startedAt = startedAt
	if path == "" {
		result.Answer = nil
	}
	if err := c.backdateBase(ctx, &base, result.Answer); err != nil {
		return BaseVersion{}, err
	}
	return base, nil
}

// BeginWrite returns a handle whose writes to path, or to any path if that is empty, count as having begun now.
// The caller may then prepare them for any time without hiding a conflict.
func (c Call) BeginWrite(ctx context.Context, path string) (_ *Handle, err error) {
	begun := *c.Handle
	if begun.base == (BaseVersion{}) {
		begun.base, err = c.readBaseVersion(ctx, path, c.getStartTime())
	}
	return &begun, TranslateError(err)
}

// BaseTracker finds the base version of a write whose data is not complete yet, by a concurrent quorum read.
// A version that this process merely knows would not do: an acknowledged write above it would cause a false conflict.
type BaseTracker struct {
	ctx  context.Context
	call Call
	// path is empty for a write to several paths.
	path      string
	startedAt time.Time
	// createdAt follows the lookups, and precedes the body.
	createdAt time.Time
	timer     *time.Timer

	// isRead is closed when base and err are set.
	isRead chan struct{}
	base   BaseVersion
	err    error
}

// startBaseTracker begins the read after baseReadDelay.
func (c Call) startBaseTracker(ctx context.Context, path string) *BaseTracker {
	t := &BaseTracker{ctx: ctx, call: c, path: path, startedAt: c.getStartTime(), createdAt: time.Now(), isRead: make(chan struct{})}
	t.timer = time.AfterFunc(baseReadDelay, t.readBase)
	return t
}

// TrackBatch begins to find the base version of a write to several paths, which may outlive the contexts of its calls.
func (h *Handle) TrackBatch() *BaseTracker {
	return h.BeginCall().startBaseTracker(h.engine.lifetime, "")
}

func (t *BaseTracker) readBase() {
	defer close(t.isRead)
	t.base, t.err = t.call.readBaseVersion(t.ctx, t.path, t.startedAt)
}

// requireBase begins the read at once if it has not begun, and waits for it. Calls may be concurrent.
func (c Call) requireBase(ctx context.Context, t *BaseTracker) (BaseVersion, error) {
	return c.waitForBase(ctx, t, nil)
}

// waitForBase calls estimateBase at each tick of partitionChecks, which may be nil.
func (c Call) waitForBase(ctx context.Context, t *BaseTracker, partitionChecks <-chan time.Time) (BaseVersion, error) {
	// The read of a batch belongs to another call.
	defer c.recordRead(c.engine.env.Clock.GetElapsed())
	if t.timer.Stop() {
		go t.readBase()
	}
	for {
		select {
		case <-t.isRead:
			return t.base, t.err
		case <-ctx.Done():
			return BaseVersion{}, ctx.Err()
		case <-partitionChecks:
			if base, isNeeded := c.estimateBase(ctx, t); isNeeded {
				return base, nil
			}
		}
	}
}

// FinishBase returns the zero value if the write became complete before the read began. It is the last call.
func (c Call) FinishBase(ctx context.Context, t *BaseTracker) (BaseVersion, error) {
	if time.Since(t.startedAt) <= maxBaseDelay && t.timer.Stop() {
		return BaseVersion{}, nil
	}
	return c.requireBaseOrEstimate(ctx, t)
}
