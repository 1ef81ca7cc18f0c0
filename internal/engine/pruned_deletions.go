package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// minTombstoneAge is the least time from a deletion to its prune, with a retention of 0.
const minTombstoneAge = 100 * time.Millisecond

// checkPrunedDeletions returns ErrConcurrentWrite if m would recreate a file whose deletion overlapped it, and whose tombstone is pruned.
// It searches the batches below the horizon that the log still has.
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
	lastVersion := min(answer.State.Horizon, answer.State.LastDeleteVersion)
	for version := max(base.version, answer.State.PrunedVersion) + 1; version <= lastVersion; {
		query := history.Query{Kind: history.QueryLog, AtVersion: true, Version: version, Limit: uint32(lastVersion + 1 - version)}
		if answer, err = c.queryBaseAllocation(ctx, base, query); err != nil || len(answer.Log) == 0 {
			return err
		}
		if err := c.checkLoggedPaths(ctx, base, answer.Log, targets); err != nil {
			return err
		}
		version = answer.Log[len(answer.Log)-1].Batch.Version + 1
	}
	return nil
}

// checkLoggedPaths fails for a path of targets that page has changed, and that has no file. The members judge those with a file.
func (c Call) checkLoggedPaths(ctx context.Context, base *BaseVersion, page []history.LogEntry, targets map[string]bool) error {
	for index := range page {
		for _, path := range page[index].ListChangedPaths() {
			if !targets[path] {
				continue
			}
			delete(targets, path)
			answer, err := c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryFile, Path: path, HasRange: true})
			if err != nil {
				return err
			}
			if answer.File == nil {
				return fmt.Errorf("path %q: %w", path, ErrConcurrentWrite)
			}
		}
	}
	return nil
}
