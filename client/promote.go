package client

import (
	"context"
	"errors"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// PromoteOptions are the optional parameters of Promote.
type PromoteOptions struct {
	// KeepIncomplete keeps the files of an unfinished copy. It is off by default, because they may mix two states of the source.
	// Set it if the source is lost before the first copy is complete: journal/mirror.md.
	KeepIncomplete bool
}

// PromoteResult describes a promotion.
type PromoteResult struct {
	MirrorStatus
	// RestoredFileCount counts the changes of an unfinished copy that were undone.
	RestoredFileCount int64 `json:"restored_files"`
}

// Promote stops the Mirror of which the allocation is the target, returns it to the last completely copied snapshot, and makes it
// writable. It needs an admin key, but not the source. After an error it may stay read-only until the call is repeated.
func (a *Allocation) Promote(ctx context.Context, options PromoteOptions) (result PromoteResult, err error) {
	err = repeatMirrorAttempt(ctx, func() int64 { return result.RestoredFileCount }, func() error {
		cursor, err := a.readMirrorCursor(ctx)
		switch {
		case err != nil:
			return err
		case cursor.Phase == history.MirrorNone:
			return engine.MakeInvalidError("the allocation is not the target of a mirror")
		case cursor.Phase == history.MirrorPromoted:
		case cursor.SourceTime == 0 && !options.KeepIncomplete:
			return ErrMirrorIncomplete
		default:
			err = cursor.promoteTarget(ctx, options, &result.RestoredFileCount)
		}
		result.MirrorStatus = *makeMirrorStatus(&cursor.MirrorState)
		return err
	})
	return result, a.wrapError("promote", "", err)
}

// promoteTarget first replaces the token, so that the mirror's writes fail, and permits users' writes last.
func (c *mirrorCursor) promoteTarget(ctx context.Context, options PromoteOptions, restoredCount *int64) error {
	c.Phase = history.MirrorPromoting
	if err := c.storeState(ctx, c.newMutation()); err != nil {
		return err
	}
	if !options.KeepIncomplete {
		if err := c.restoreCompleteSnapshot(ctx, restoredCount); err != nil {
			return err
		}
	}
	c.Phase = history.MirrorPromoted
	return c.storeState(ctx, c.newMutation())
}

func (c *mirrorCursor) restoreCompleteSnapshot(ctx context.Context, restoredCount *int64) error {
	complete, err := c.target.GetSnapshot(ctx, MirrorSnapshotName)
	if err != nil {
		return err
	}
	query := history.Query{Kind: history.QueryDiff, Version: complete.Version, ToVersion: c.version, Limit: mirrorBatchLength}
	for hasNextPage := true; hasNextPage; {
		answer, err := c.target.beginCall().RunQuery(ctx, query)
		if err != nil {
			return err
		}
		restore := c.newMutation()
		for _, difference := range answer.Differences {
			restore.AddChange(history.Change{Kind: history.ChangeRestore, Path: difference.Path, Version: complete.Version})
		}
		if len(answer.Differences) > 0 {
			result, err := c.target.beginCall().Commit(ctx, restore)
			if errors.Is(err, ErrTooManyFiles) && query.Limit > 1 {
				query.Limit /= 2
				continue
			} else if err != nil {
				return err
			}
			// The later paths are the same at the newest version, which is the last to be pruned.
			query.ToVersion, *restoredCount = result.Version, *restoredCount+int64(result.FileCount)
		}
		query.StartAfter, hasNextPage = answer.Position, answer.Truncated
	}
	return nil
}
