package client

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/quorumwait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// baseReadDelay is how long a write may take to reach its coordinator before it needs a base version
// of its own. It exceeds the round trip of an HTTP "100 Continue", so fast puts never pay for the read.
const baseReadDelay = 3 * time.Millisecond

// baseVersion is the state of an allocation when a write began. A later change of the same path is a conflict.
type baseVersion struct {
	allocation cluster.AllocationID
	version    uint64
}

// lowerTo keeps the earlier of two base versions of one write. other may be zero, or belong to a deleted allocation of the same name.
func (b *baseVersion) lowerTo(other baseVersion) {
	if *b == (baseVersion{}) || (b.allocation == other.allocation && other.version < b.version) {
		*b = other
	}
}

// getDecidedBase returns the base version of a write to the paths whose current state the read has queried. Unlike s.base
// it is decided, so no write can take that version after a rollback, however long this one lasts.
func (s *snapshot) getDecidedBase() baseVersion {
	return baseVersion{allocation: s.allocation, version: min(s.base.version, s.answer.Version)}
}

// readBaseVersion returns the base version of a write that begins now. path is empty for a write to several paths.
func (a *Allocation) readBaseVersion(ctx context.Context, path string) (baseVersion, error) {
	// A read of one path does not wait for the undecided writes to others.
	query := history.Query{Kind: history.QueryFile, Path: path, HasRange: true}
	if path == "" {
		query.Kind = history.QueryState
	}
	// Staged blobs go to the ID that this read finds, so it checks the write grant.
	result, err := a.readSnapshot(ctx, AccessWrite, coordinator.ReadOptions{Query: query})
	if err != nil {
		return baseVersion{}, err
	}
	return result.getDecidedBase(), nil
}

// BeginWrite is for Ostraka's gateway. It returns a handle whose writes to path, or to any path if that is empty,
// count as having begun now. The caller may then prepare them for any time without hiding a conflict.
func (a *Allocation) BeginWrite(ctx context.Context, path string) (*Allocation, error) {
	if a.base != (baseVersion{}) {
		return a, nil
	}
	base, err := a.readBaseVersion(ctx, path)
	if err != nil {
		return nil, a.wrapError("begin write to", path, err)
	}
	begun := *a
	begun.base = base
	return &begun, nil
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
	t.base, t.err = t.allocation.readBaseVersion(t.ctx, t.path)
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
