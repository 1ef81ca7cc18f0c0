package client

import (
	"context"
	"errors"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// stepFileCount bounds the files of one version, which takes about 5 ms of a member's CPU time.
	stepFileCount = 200
	// maxStepAttempts bounds the repetitions of a step whose files other writers keep deleting.
	maxStepAttempts = 8
)

// RenamePrefixInSteps is RenamePrefix for any number of files, as one version for each few hundred.
// Neither prefix may start with the other. Each file is at exactly one of its paths at any time, so a call that has failed
// can be repeated. The result then counts the renamed files.
// It stops with ErrConcurrentWrite at a path that was written since it began.
// IfAbsent refuses to replace any file, but permits other paths with the target.
func (a *Allocation) RenamePrefixInSteps(ctx context.Context, source, target string, options RenamePrefixOptions) (ChangeResult, error) {
	if strings.HasPrefix(source, target) || strings.HasPrefix(target, source) {
		err := engine.MakeInvalidError("the target overlaps the source %q, so the rename must be atomic", source)
		return ChangeResult{}, a.wrapError("rename to", target, err)
	}
	begun, err := a.beginCall().BeginWrite(ctx, "")
	if err != nil {
		return ChangeResult{}, a.wrapError("rename to", target, err)
	}
	var result ChangeResult
	listing := ListOptions{Prefix: source, PageSize: stepFileCount, WithoutVersion: true}
	for attempt := 1; ; attempt++ {
		page, err := a.ListPage(ctx, listing)
		if err != nil {
			return result, err
		}
		if len(page.Entries) == 0 && result.FileCount == 0 {
			return result, a.wrapError("rename", source, ErrNotFound)
		}
		version, err := (*Allocation)(begun).renameEntries(ctx, page.Entries, source, target, options)
		if errors.Is(err, ErrNotFound) && attempt < maxStepAttempts {
			continue
		} else if err != nil {
			return result, err
		}
		result = ChangeResult{Version: max(version, result.Version), FileCount: result.FileCount + len(page.Entries)}
		if listing.StartAfter, attempt = page.Next, 0; page.Next == "" {
			return result, nil
		}
	}
}

func (a *Allocation) renameEntries(
	ctx context.Context, entries []Entry, source, target string, options RenamePrefixOptions,
) (uint64, error) {
	if len(entries) == 0 {
		return 0, nil
	}
	batch := a.NewBatch()
	for index := range entries {
		path := entries[index].Path
		batch.Rename(path, target+path[len(source):], RenameOptions{Target: Condition{IfAbsent: options.IfAbsent}})
	}
	return batch.Commit(ctx)
}

// RestorePrefixInSteps is RestorePrefix for any number of files, as one version for each few hundred.
// It stops with ErrConcurrentWrite at a path that was written since it began. A call that has failed can be repeated,
// which also writes the restored files again. The result then counts the restored files.
func (a *Allocation) RestorePrefixInSteps(ctx context.Context, prefix string, version uint64) (result ChangeResult, err error) {
	begun, err := a.beginCall().BeginWrite(ctx, "")
	if err != nil {
		return result, a.wrapError("restore", prefix, err)
	}
	if result.Version, err = a.GetVersion(ctx); err != nil {
		return result, err
	}
	step := new(mutation)
	commitStep := func() error {
		if len(step.Operation.Changes) == 0 {
			return nil
		}
		committed, err := begun.BeginCall().Commit(ctx, &step.Mutation)
		result = ChangeResult{Version: max(result.Version, committed.Version), FileCount: result.FileCount + int(committed.FileCount)}
		step = new(mutation)
		return a.wrapError("restore", prefix, err)
	}
	for difference, err := range a.diffFrom(ctx, prefix, version) {
		if err != nil {
			return result, err
		}
		change := history.Change{Kind: history.ChangeRestore, Path: difference.Path, Version: version}
		if difference.From == nil {
			change = history.Change{Kind: history.ChangeDelete, Path: difference.Path, IgnoreAbsent: true}
		}
		if step.AddChange(change); len(step.Operation.Changes) == stepFileCount {
			if err := commitStep(); err != nil {
				return result, err
			}
		}
	}
	err = commitStep()
	return result, err
}
