package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxBaseDelay is the time from the start of a write within which a read or a coordinator may give it its base version.
	// A longer wait, as for the controllers, could hide a complete write of another process.
	maxBaseDelay = 25 * time.Millisecond
)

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

// makeBackdater returns the router.Backdater of an operation that is submitted to the allocation id without a base version.
func (c Call) makeBackdater(ctx context.Context, id cluster.AllocationID, operation history.Operation) router.Backdater {
	startedAt := c.getStartTime()
	return func(done func(uint64, error)) {
		go func() {
			base, err := c.readBaseVersion(ctx, operation.GetOnlyPath(), startedAt)
			if errors.Is(err, ErrAllocationNotFound) || (err == nil && base.allocation != id) {
				// The next attempt reports the deletion, or the result of an earlier one.
				done(0, nil)
				return
			}
			m := Mutation{Operation: operation, Base: base}
			if err == nil {
				err = c.backdateByFileTimes(ctx, &m)
			}
			done(m.Base.version, err)
		}()
	}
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
	switch {
	case pathAnswer == nil:
		base.prunedStartTime = startTime
	case pathAnswer.File != nil && pathAnswer.File.Time <= startTime:
		base.version = pathAnswer.File.Version
	default:
		base.version = 0
	}
	return nil
}

// backdateByFileTimes lowers a base with a prunedStartTime below each later file that m may replace.
func (c Call) backdateByFileTimes(ctx context.Context, m *Mutation) error {
	if m.Base.prunedStartTime == 0 || !m.Operation.MayConflict() {
		return nil
	}
	var queries []history.Query
	for index := range m.Operation.Changes {
		change := &m.Operation.Changes[index]
		query := history.Query{Kind: history.QueryList, Path: change.Path, WithoutAttributes: true}
		if !change.Kind.IsPrefix() {
			// A path is the first entry of its own prefix.
			query.Limit = 1
		}
		queries = append(queries, query)
		if change.Kind == history.ChangeRename || change.Kind == history.ChangeRenamePrefix {
			query.Path = change.Source
			queries = append(queries, query)
		}
	}
	versions := make([]uint64, len(queries))
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(maxConcurrentPathChecks)
	for index, query := range queries {
		listings.Go(func() (err error) {
			versions[index], err = c.findVersionBelowLaterFiles(ctx, &m.Base, query)
			return err
		})
	}
	err := listings.Wait()
	m.Base.version = slices.Min(versions)
	return err
}

// findVersionBelowLaterFiles reads one page of query if it has a limit, and otherwise all.
func (c Call) findVersionBelowLaterFiles(ctx context.Context, base *BaseVersion, query history.Query) (uint64, error) {
	for version := base.version; ctx.Err() == nil; {
		answer, err := c.queryBaseAllocation(ctx, base, query)
		if err != nil {
			return 0, err
		}
		for index := range answer.Entries {
			entry := &answer.Entries[index]
			if query.StartAfter = entry.Path; entry.File.Time > base.prunedStartTime {
				version = min(version, entry.File.Version-1)
			}
		}
		if !answer.Truncated || query.Limit != 0 {
			return version, nil
		}
	}
	return 0, ctx.Err()
}

func (c Call) queryBaseAllocation(ctx context.Context, base *BaseVersion, query history.Query) (*history.Answer, error) {
	result, err := c.ReadAllocation(ctx, base.allocation, coordinator.ReadOptions{Query: query})
	return result.Answer, err
}

const (
	maxConcurrentPathChecks = 32
	minTombstoneAge         = 100 * time.Millisecond
)
