package engine

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// minTombstoneAge is the least time from a deletion to its prune, with a retention of 0.
const minTombstoneAge = 100 * time.Millisecond

// checkPrunedDeletions returns ErrConcurrentWrite if m may recreate a file whose deletion overlapped it, and whose tombstone is pruned.
// It searches the batches below the horizon that the log still has. A pruned one may have deleted any path.
func (c Call) checkPrunedDeletions(ctx context.Context, m *Mutation) error {
	base := &m.Base
	if time.Since(base.startedAt) <= minTombstoneAge {
		return nil
	}
	targets := m.Operation.FindCheckedTargets()
	if len(targets) == 0 {
		return nil
	}
	answer, err := c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryState})
	if err != nil || answer.State.Settings.LastWriterWins {
		return err
	}
	suspects, err := c.findSuspectTargets(ctx, base, min(answer.State.Horizon, answer.State.LastDeleteVersion), targets)
	if err != nil {
		return err
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentPathChecks)
	for path := range suspects {
		checks.Go(func() error { return c.requireSuspectFile(ctx, base, path) })
	}
	return checks.Wait()
}

// findSuspectTargets returns the targets that a batch above base, and up to lastVersion, may have deleted.
func (c Call) findSuspectTargets(
	ctx context.Context, base *BaseVersion, lastVersion uint64, targets map[string]bool,
) (map[string]bool, error) {
	suspects := map[string]bool{}
	addPossibleDeletions := func(mayBeDeleted func(path string) bool) {
		for path := range targets {
			// Suspicion alone would refuse every long put of a new file.
			if path != base.absentPath && mayBeDeleted(path) {
				suspects[path] = true
			}
		}
	}
	for version := base.version + 1; version <= lastVersion; {
		limit := min(lastVersion+1-version, history.RetainedRecords)
		query := history.Query{Kind: history.QueryLog, AtVersion: true, Version: version, Limit: uint32(limit)}
		answer, err := c.queryBaseAllocation(ctx, base, query)
		if err != nil {
			return nil, err
		}
		if len(answer.Log) == 0 || answer.Log[0].Batch.Version != version {
			addPossibleDeletions(func(string) bool { return true })
		}
		version = lastVersion + 1
		for index := 0; index < len(answer.Log) && answer.Log[index].Batch.Version <= lastVersion; index++ {
			entry := &answer.Log[index]
			for _, path := range entry.ListChangedPaths() {
				if targets[path] {
					suspects[path] = true
				}
			}
			addPossibleDeletions(entry.NewDeletionPredicate())
			version = entry.Batch.Version + 1
		}
	}
	return suspects, nil
}

// requireSuspectFile fails if path has no file. The members judge a path with one.
func (c Call) requireSuspectFile(ctx context.Context, base *BaseVersion, path string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	answer, err := c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryFile, Path: path, HasRange: true})
	if err == nil && answer.File == nil {
		return fmt.Errorf("path %q may have been deleted during this write, which has outlasted the retention: %w", path, ErrConcurrentWrite)
	}
	return err
}
