package client

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/quorumwait"
)

// baseReadDelay is how long a write may take to reach its coordinator before it needs a base version
// of its own. It exceeds the round trip of an HTTP "100 Continue", so fast puts never pay for the read.
const baseReadDelay = 3 * time.Millisecond

// baseVersion is the state of an allocation when a write began. A later change of the same path is a conflict.
type baseVersion struct {
	allocation cluster.AllocationID
	version    uint64
}

// baseTracker finds the base version of a write whose data is not complete yet, by a concurrent quorum read.
// A version that this process merely knows would not do: an acknowledged write above it would cause a false conflict.
type baseTracker struct {
	ctx        context.Context
	allocation *Allocation
	// path is empty for a write to several paths.
	path  string
	timer *time.Timer

	// isRead is closed when base and err are set.
	isRead chan struct{}
	base   baseVersion
	err    error
}

// startBaseTracker begins the read after baseReadDelay.
func (a *Allocation) startBaseTracker(ctx context.Context, path string) *baseTracker {
	t := &baseTracker{ctx: ctx, allocation: a, path: path, isRead: make(chan struct{})}
	t.timer = time.AfterFunc(baseReadDelay, t.readBase)
	return t
}

func (t *baseTracker) readBase() {
	defer close(t.isRead)
	// A read of one path does not wait for the undecided writes to others.
	query := history.Query{Kind: history.QueryFile, Path: t.path, HasRange: true}
	if t.path == "" {
		query.Kind = history.QueryState
	}
	// Staged blobs go to the ID that this read finds, so it checks the write grant.
	var result snapshot
	if result, t.err = t.allocation.readSnapshot(t.ctx, AccessWrite, protocol.ReadOptions{Query: query}); t.err == nil {
		t.base = baseVersion{allocation: result.allocation, version: result.answer.Version}
	}
}

// requireBase begins the read at once if it has not begun, and waits for it. Calls may be concurrent.
func (t *baseTracker) requireBase(ctx context.Context) (baseVersion, error) {
	// The read of a batch has another context.
	defer quorumwait.RecordRead(ctx, time.Now())
	if t.timer.Stop() {
		go t.readBase()
	}
	select {
	case <-t.isRead:
		return t.base, t.err
	case <-ctx.Done():
		return baseVersion{}, ctx.Err()
	}
}

// finishBase returns the zero value if the write became complete before the read began. It is the last call.
func (t *baseTracker) finishBase(ctx context.Context) (baseVersion, error) {
	if t == nil || t.timer.Stop() {
		return baseVersion{}, nil
	}
	return t.requireBase(ctx)
}
