package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// baseReadDelay is the age at which a write that is not complete reads its base version. A coordinator could derive that
// from the start time, but only while the members' logs reach back to it.
const baseReadDelay = 100 * time.Millisecond

// BaseVersion says when a write began, and possibly the state of its allocation then. A later change of the same path is a conflict.
type BaseVersion struct {
	// startedAt is zero for a write that begins with its commit.
	startedAt time.Time
	// allocation is zero unless a read has found the version.
	allocation cluster.AllocationID
	found      coordinator.Base
	// hasFile means that the read has found a file at its path, and hasNewerFile one from above that version.
	hasFile, hasNewerFile bool
	// locations take the write's new blobs.
	locations []history.Location
}

func (b BaseVersion) hasVersion() bool { return b.allocation != cluster.AllocationID{} }

// readBaseVersion returns the base version of a write that began at startedAt. path is empty for a write to several paths.
func (c Call) readBaseVersion(ctx context.Context, path string, startedAt time.Time) (BaseVersion, error) {
	return c.readObservedBase(ctx, path, startedAt, func(cluster.AllocationID) {})
}

// readObservedBase is readBaseVersion that calls observeRead before each read, with an ID that the caller may write.
func (c Call) readObservedBase(
	ctx context.Context, path string, startedAt time.Time, observeRead func(cluster.AllocationID),
) (base BaseVersion, err error) {
	// A read of one path does not wait for the undecided writes to others.
	query := history.Query{Kind: history.QueryFile, Path: path, HasRange: true, WithLocations: true}
	if path == "" {
		query.Kind = history.QueryState
	}
	if err := query.Validate(); err != nil {
		return BaseVersion{}, MakeInvalidError("%v", err)
	}
	// Staged blobs go to the ID that this read finds, so it checks the write grant.
	err = c.runResolved(ctx, api.AccessWrite, func(id cluster.AllocationID) error {
		endStep, err := c.waitForAdmission(ctx, id)
		if err != nil {
			return err
		}
		defer endStep()
		observeRead(id)
		defer c.recordRead(id, c.engine.env.Clock.GetElapsed())
		read, err := wait.ForCallback(ctx, func(done func(*coordinator.ReadResult, error)) {
			c.engine.router.GetCoordinator(id).ReadWithBase(query, c.engine.convertToElapsed(startedAt), c.getRefusalTime(), done)
		})
		if err != nil {
			return err
		}
		if read.Answer.Deleted {
			return ErrAllocationNotFound
		}
		c.engine.locations.SetLocations(id, read.Answer.Locations)
		c.engine.locations.SetShortOfSpace(id, read.Answer.IsShortOfSpace)
		base = BaseVersion{startedAt: startedAt, allocation: id, found: read.Base, locations: read.Answer.Locations}
		base.hasFile = read.Answer.File != nil
		base.hasNewerFile = base.hasFile && read.Answer.File.Version > read.Base.Version
		return nil
	})
	return base, err
}

// ReadVersionAt returns the version above which a change of path overlaps a write that began at startedAt.
func (c Call) ReadVersionAt(ctx context.Context, path string, startedAt time.Time) (uint64, error) {
	base, err := c.readBaseVersion(ctx, path, startedAt)
	return base.found.Version, err
}

// BeginWrite returns a handle whose writes to path, or to any path if that is empty, count as having begun now.
// The caller may then prepare them for any time without hiding a conflict.
func (c Call) BeginWrite(ctx context.Context, path string) (_ *Handle, err error) {
	begun := *c.Handle
	if begun.base = c.getBase(); !begun.base.hasVersion() {
		begun.base, err = c.readBaseVersion(ctx, path, c.getStartTime())
	}
	return &begun, TranslateError(err)
}

// CheckUnchanged returns ErrConcurrentWrite if the handle has a beginning, and fileVersion of path in the allocation id follows it.
// A write that only its conditions guard needs this check, because the members make none.
func (c Call) CheckUnchanged(ctx context.Context, id cluster.AllocationID, path string, fileVersion uint64) error {
	if !c.base.hasVersion() && c.startedAt.IsZero() {
		return nil
	}
	begun, err := c.BeginWrite(ctx, path)
	switch base := begun.base; {
	case err != nil || base.allocation == id && fileVersion <= base.found.Version:
		return err
	case base.found.IsUncertain:
		return fmt.Errorf("%w: the members no longer know whether version %d preceded the start of the write", ErrUnavailable, fileVersion)
	default:
		return ErrConcurrentWrite
	}
}

// DescribeWrite returns the ClientWrite of the handle's write, which was applied at version. The handle must come from BeginWrite.
func (h *Handle) DescribeWrite(version uint64) ClientWrite {
	return ClientWrite{StartTime: h.startedAt, Allocation: h.base.allocation, Version: version}
}

// RaiseBase returns a handle whose writes also follow earlier. The handle must come from BeginWrite.
func (h *Handle) RaiseBase(earlier ClientWrite) *Handle {
	raised := *h
	if earlier.Allocation == h.base.allocation {
		raised.base.found.Version = max(h.base.found.Version, earlier.Version)
	}
	return &raised
}

// WithBaseVersion returns a handle whose writes conflict with each change above version. The handle must come from BeginWrite.
func (h *Handle) WithBaseVersion(version uint64) *Handle {
	based := *h
	based.base.found = coordinator.Base{Version: version}
	return &based
}

// getBase returns the base version that all writes of the handle share, if it has one yet.
func (h *Handle) getBase() BaseVersion {
	if h.base.hasVersion() || h.tracker == nil {
		return h.base
	}
	return h.tracker.peekBase()
}

// BaseTracker finds the base version of a write whose data is not complete yet, by a concurrent quorum read.
type BaseTracker struct {
	ctx  context.Context
	call Call
	// path is empty for a write to several paths.
	path      string
	startedAt time.Time
	timer     *time.Timer

	// isAdmitted is closed when the first read begins, which is that of firstAllocation.
	isAdmitted      chan struct{}
	firstAllocation cluster.AllocationID
	// isRead is closed when base and err are set.
	isRead chan struct{}
	base   BaseVersion
	err    error
}

// startBaseTracker begins the read after baseReadDelay.
func (c Call) startBaseTracker(ctx context.Context, path string) *BaseTracker {
	return c.startBaseTrackerAt(ctx, path, c.getStartTime(), baseReadDelay)
}

func (c Call) startBaseTrackerAt(ctx context.Context, path string, startedAt time.Time, readDelay time.Duration) *BaseTracker {
	t := &BaseTracker{ctx: ctx, call: c, path: path, startedAt: startedAt, isAdmitted: make(chan struct{}), isRead: make(chan struct{})}
	t.timer = time.AfterFunc(readDelay, t.readBase)
	return t
}

// TrackBatch begins to find the base version of a write to several paths, which may outlive the contexts of its calls.
func (h *Handle) TrackBatch() *BaseTracker {
	return h.BeginCall().startBaseTracker(h.engine.lifetime, "")
}

func (t *BaseTracker) readBase() {
	defer close(t.isRead)
	startedAt := t.startedAt
	if t.call.getBase().hasVersion() {
		// Commit prefers the handle's version, so the read only confirms the allocation's ID.
		startedAt = time.Now()
	}
	t.base, t.err = t.call.readObservedBase(t.ctx, t.path, startedAt, func(id cluster.AllocationID) {
		if t.firstAllocation == (cluster.AllocationID{}) {
			t.firstAllocation = id
			close(t.isAdmitted)
		}
	})
}

// startRead begins the read at once if it has not begun.
func (t *BaseTracker) startRead() {
	if t.timer.Stop() {
		go t.readBase()
	}
}

func (t *BaseTracker) hasEnded() bool {
	select {
	case <-t.isRead:
		return true
	default:
		return false
	}
}

// requireBase begins the read at once if it has not begun, and waits for it. Calls may be concurrent.
func (c Call) requireBase(ctx context.Context, t *BaseTracker) (BaseVersion, error) {
	// The read of a batch belongs to another call.
	defer c.recordWait(c.engine.env.Clock.GetElapsed())
	t.startRead()
	select {
	case <-t.isRead:
		return t.base, t.err
	case <-ctx.Done():
		return BaseVersion{}, ctx.Err()
	}
}

// FinishBase returns the result of the read if that has succeeded, and otherwise only the start time. It is the last call.
func (t *BaseTracker) FinishBase() BaseVersion {
	t.timer.Stop()
	return t.peekBase()
}

func (t *BaseTracker) peekBase() BaseVersion {
	if t.hasEnded() && t.err == nil {
		return t.base
	}
	return BaseVersion{startedAt: t.startedAt}
}
