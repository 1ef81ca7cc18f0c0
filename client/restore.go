package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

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
	call, onlyPath := a.beginCall(), change.Path
	if change.Kind == history.ChangeRestorePrefix {
		onlyPath = ""
	}
	begun, err := call.BeginWrite(ctx, onlyPath)
	if err == nil {
		err = checkVersionGranted(ctx, call, &change)
	}
	if err == nil {
		result, err = commitChange(ctx, call.WithHandle(begun), new(mutation), change)
	}
	return result, a.wrapError("restore", change.Path, err)
}

// checkVersionGranted reads at the version, because only that tells whether the key's grant reaches it.
func checkVersionGranted(ctx context.Context, call engine.Call, change *history.Change) error {
	query := history.Query{Kind: history.QueryList, Path: change.Path, Limit: 1, AtVersion: true, Version: change.Version}
	result, err := call.Read(ctx, AccessWrite, coordinator.ReadOptions{Query: query})
	if err == nil && result.Answer.Status == history.StatusVersionNotGranted {
		err = engine.ConvertStatus(result.Answer.Status)
	}
	return err
}
