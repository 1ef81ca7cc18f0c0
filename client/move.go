package client

import (
	"context"
	"errors"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
)

// MovePrefixOptions are the optional parameters of MovePrefix.
type MovePrefixOptions struct {
	// OnProgress, unless nil, gets the files and bytes of each version.
	OnProgress func(fileCount, byteCount int64)
}

// MovePrefix is RenamePrefix for any number of files, as several versions. Each file is at one of its two paths at all times.
// The result counts the moved files also after an error, and a second call moves the others.
// It returns ErrConcurrentWrite instead of replacing a file that was saved after the call began.
func (a *Allocation) MovePrefix(ctx context.Context, source, target string, options MovePrefixOptions) (moved ChangeResult, _ error) {
	begun, err := a.BeginWrite(ctx)
	if err == nil {
		err = a.checkMoveIsRepeatable(ctx, source, target)
	}
	listing := ListOptions{Prefix: source, PageSize: MaxPageSize, WithoutVersion: true}
	for err == nil {
		var page Page
		if page, err = a.ListPage(ctx, listing); len(page.Entries) == 0 {
			break
		}
		var version uint64
		var byteCount int64
		switch version, byteCount, err = begun.moveEntries(ctx, page.Entries, source, target); {
		case errors.Is(err, ErrPathAbsent):
			err = nil
		case errors.Is(err, ErrTooManyFiles) && len(page.Entries) > 1:
			listing.PageSize, err = len(page.Entries)/2, nil
		case err == nil:
			moved.Version, moved.FileCount = version, moved.FileCount+len(page.Entries)
			if listing.StartAfter = page.Entries[len(page.Entries)-1].Path; options.OnProgress != nil {
				options.OnProgress(int64(len(page.Entries)), byteCount)
			}
		}
	}
	if err == nil && moved.FileCount == 0 {
		err = a.wrapError("rename", source, ErrNotFound)
	}
	return moved, err
}

// checkMoveIsRepeatable refuses a new path that starts with source, because a repetition would move that file again.
func (a *Allocation) checkMoveIsRepeatable(ctx context.Context, source, target string) error {
	overlaps := strings.HasPrefix(target, source)
	if suffix, isMovedUp := strings.CutPrefix(source, target); isMovedUp && !overlaps && len(source+suffix) <= MaxPathLength {
		page, err := a.ListPage(ctx, ListOptions{Prefix: source + suffix, PageSize: 1, WithoutVersion: true})
		if err != nil {
			return err
		}
		overlaps = len(page.Entries) > 0
	}
	if overlaps {
		return a.wrapError("rename to", target,
			engine.MakeInvalidError("a new path would start with the source %.200q; move the files to another prefix first", source))
	}
	return nil
}

func (a *Allocation) moveEntries(ctx context.Context, entries []Entry, source, target string) (version uint64, byteCount int64, err error) {
	batch := a.NewBatch()
	for index := range entries {
		path := entries[index].Path
		batch.Rename(path, target+path[len(source):], RenameOptions{Source: Condition{IfExists: true}})
		byteCount += entries[index].Size
	}
	version, err = batch.Commit(ctx)
	return version, byteCount, err
}
