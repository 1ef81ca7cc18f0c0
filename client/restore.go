package client

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/quorumwait"
)

// parallelRebuildCount is the number of files whose fragments a restore rebuilds at a time.
const parallelRebuildCount = 8

// Restore commits a new version in which path is as it was at version. It deletes a file that did not exist then.
// It returns ErrNotFound if the path has a file at neither version, and ErrUnavailable if the earlier content is unreadable.
func (a *Allocation) Restore(ctx context.Context, path string, version uint64) (ChangeResult, error) {
	return a.restoreFiles(ctx, history.Change{Kind: history.ChangeRestore, Path: path, Version: version})
}

// RestorePrefix is Restore for each path that starts with prefix and has changed since version, atomically.
// The empty prefix restores the allocation. More than MaxChangedFiles changed files is ErrTooManyFiles.
func (a *Allocation) RestorePrefix(ctx context.Context, prefix string, version uint64) (ChangeResult, error) {
	return a.restoreFiles(ctx, history.Change{Kind: history.ChangeRestorePrefix, Path: prefix, Version: version})
}

func (a *Allocation) restoreFiles(ctx context.Context, change history.Change) (result ChangeResult, err error) {
	ctx = quorumwait.NewContext(ctx)
	if err = a.rebuildRestoredFiles(ctx, &change); err == nil {
		result, err = a.commitChange(ctx, new(mutation), change)
	}
	return result, a.wrapError("restore", change.Path, err)
}

// rebuildRestoredFiles brings the blobs that change restores to a write quorum. Repair handles earlier
// versions last, so without this an acknowledged restore might not survive the loss of one node.
func (a *Allocation) rebuildRestoredFiles(ctx context.Context, change *history.Change) error {
	// Only a read at the version tells whether the key's grant reaches it.
	query := history.Query{Kind: history.QueryList, Path: change.Path, Limit: 1, AtVersion: true, Version: change.Version}
	state, err := a.readSnapshot(ctx, AccessWrite, protocol.ReadOptions{Query: query})
	if err == nil && state.answer.Status == history.StatusVersionNotGranted {
		err = convertStatus(state.answer.Status)
	}
	if err != nil {
		return err
	}
	if a.client.hasCompleteQuorum(ctx, state.allocation, min(change.Version, state.answer.Version)) {
		return nil
	}
	past := a.AtVersion(change.Version)
	if change.Kind == history.ChangeRestore {
		return past.rebuildFile(ctx, change.Path)
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(parallelRebuildCount)
	err = a.visitChangedFiles(ctx, past, change.Path, func(path string) {
		workers.Go(func() error { return past.rebuildFile(ctx, path) })
	})
	if workerErr := workers.Wait(); workerErr != nil {
		return workerErr
	}
	return err
}

// hasCompleteQuorum reports whether a write quorum of members has every fragment that is retained for version.
func (c *Client) hasCompleteQuorum(ctx context.Context, id cluster.AllocationID, version uint64) bool {
	group := c.control.GetGroup(id.Group)
	if group == nil {
		return false
	}
	// The survey shares its timeout with a stalled read before it. Without an answer, the restore only takes the slower path.
	start := time.Now().Add(-quorumwait.GetDuration(ctx))
	defer quorumwait.RecordRead(ctx, start)
	replies, timeout, completeCount := c.askMembers(group, id), time.After(inspectTimeout-time.Since(start)), 0
	for range cluster.MemberCount {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return false
		case received := <-replies:
			if reply := &received.reply; received.err == nil && reply.Voting && reply.Committed.Version >= version && reply.MissingFragments == 0 {
				if completeCount++; completeCount == cluster.WriteQuorum {
					return true
				}
			}
		}
	}
	return false
}

// visitChangedFiles calls visit for each file of past with prefix that has since been replaced or deleted.
func (a *Allocation) visitChangedFiles(ctx context.Context, past *Allocation, prefix string, visit func(path string)) error {
	// An empty Next ends a listing, so the first page is requested separately.
	current, err := a.ListPage(ctx, ListOptions{Prefix: prefix})
	if err != nil {
		return err
	}
	for entry, err := range past.List(ctx, ListOptions{Prefix: prefix}) {
		for err == nil && current.Next != "" && current.Next < entry.Path {
			current, err = a.ListPage(ctx, ListOptions{Prefix: prefix, StartAfter: current.Next})
		}
		if err != nil {
			return err
		}
		for len(current.Entries) > 0 && current.Entries[0].Path < entry.Path {
			current.Entries = current.Entries[1:]
		}
		if len(current.Entries) == 0 || current.Entries[0].Path != entry.Path || current.Entries[0].Version != entry.Version {
			visit(entry.Path)
		}
	}
	return nil
}

func (a *Allocation) rebuildFile(ctx context.Context, path string) error {
	result, err := a.readSnapshot(ctx, AccessRead, protocol.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: path}})
	if err != nil || result.answer.Status == history.StatusNotFound {
		return err
	}
	if err := convertStatus(result.answer.Status); err != nil {
		return err
	}
	for _, extent := range result.answer.File.Extents {
		if err := a.client.uploader.RebuildExtent(ctx, result.allocation, extent); err != nil {
			return fmt.Errorf("earlier content of %q: %w", path, err)
		}
	}
	return nil
}
