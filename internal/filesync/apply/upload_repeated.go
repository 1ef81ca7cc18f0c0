package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// An interrupted command may have created a file that someone has deleted since, which no listing shows.
// So the repetition of that write begins with the interrupted one, and the members report the deletion as a conflict.

const deletedCreationReason = "its last transfer was interrupted, and it was deleted in the allocation since"

func (u *Upload) isRepeatedCreation(file *plan.File) bool {
	return file.IsRepeatedCreation && file.Action == plan.Transfer && !u.Policy.Force && !u.IfAbsent
}

// beginRepetitions precedes prepareWrite.
func (u *Upload) beginRepetitions(ctx context.Context, files []*plan.File) (err error) {
	if slices.ContainsFunc(files, u.isRepeatedCreation) {
		u.begun, err = u.Allocation.BeginWrite(ctx)
	}
	return err
}

// findBaseVersions returns the range of the history in which the members cannot check one write of files for a repeated creation.
// A write has one base version, which must include each file that it replaces or deletes.
func (u *Upload) findBaseVersions(files []*plan.File) (creationBase, writeBase uint64, isRepeated bool) {
	var creationBases []uint64
	for _, file := range files {
		if u.isRepeatedCreation(file) {
			creationBases = append(creationBases, file.Intent.GetCreationBase())
		}
		for _, written := range []*plan.File{file, file.Source} {
			if written != nil && written.NeedsWrite() && written.Stored != nil {
				writeBase = max(writeBase, written.Stored.Version)
			}
		}
	}
	if len(creationBases) == 0 {
		return 0, 0, false
	}
	creationBase = slices.Min(creationBases)
	return creationBase, max(creationBase, writeBase), true
}

// prepareWrite returns the context and the handle for one write that carries out the actions of files.
func (u *Upload) prepareWrite(ctx context.Context, files ...*plan.File) (context.Context, *client.Allocation) {
	_, writeBase, isRepeated := u.findBaseVersions(files)
	if !isRepeated {
		return ctx, u.Allocation
	}
	// The members then check the base version despite the conditions, and despite last-writer-wins.
	ctx = engine.WithCommitCheck(ctx, func() (engine.Caller, error) { return engine.Caller{HasLeft: true}, nil })
	return ctx, (*client.Allocation)((*engine.Handle)(u.begun).WithBaseVersion(writeBase))
}

// findDeletedCreations searches the log up to version for writes of the files whose creation the command repeats.
// Such a file is absent now, so someone has deleted it. isComplete is false if that log is pruned.
func (u *Upload) findDeletedCreations(
	ctx context.Context, files []*plan.File, version uint64,
) (deleted []*plan.File, isComplete bool, err error) {
	creationBase, _, _ := u.findBaseVersions(files)
	if version <= creationBase {
		return nil, true, nil
	}
	repeated := map[string]*plan.File{}
	for _, file := range files {
		if u.isRepeatedCreation(file) {
			repeated[u.GetStoredPath(file)] = file
		}
	}
	for record, err := range u.Allocation.AtVersion(version).Log(ctx) {
		if errors.Is(err, client.ErrVersionPruned) {
			break
		} else if err != nil {
			return nil, false, err
		}
		for _, operation := range record.Operations {
			for _, change := range operation.Changes {
				if change.Kind == "delete-prefix" {
					continue // Its path is that of the directory's marker, which need not have existed.
				}
				if file := repeated[change.Path]; file != nil && operation.FileCount > 0 && record.Version > file.Intent.GetCreationBase() {
					deleted = append(deleted, file)
					delete(repeated, change.Path)
				}
			}
		}
		if record.Version <= creationBase+1 {
			return deleted, true, nil
		}
	}
	return deleted, false, nil
}

// checkRepeatedCreations covers the history below the base version of an atomic write.
func (u *Upload) checkRepeatedCreations(ctx context.Context, files []*plan.File) error {
	_, writeBase, _ := u.findBaseVersions(files)
	deleted, isComplete, err := u.findDeletedCreations(ctx, files, writeBase)
	switch {
	case len(deleted) > 0:
		return fmt.Errorf("nothing was stored: %s: %s: %w", u.GetLocalPath(deleted[0].Name), deletedCreationReason, ErrConflict)
	case err == nil && !isComplete:
		return fmt.Errorf("nothing was stored: the log no longer shows whether the files of an interrupted command were deleted since; "+
			"repeat it without --atomic: %w", ErrConflict)
	}
	return err
}

// previewRepetitions reports the conflicts that the members would, as far as the log shows them.
func (u *Upload) previewRepetitions(ctx context.Context, files []*plan.File) error {
	if !slices.ContainsFunc(files, u.isRepeatedCreation) {
		return nil
	}
	version, err := u.Allocation.GetVersion(ctx)
	if err != nil {
		return err
	}
	deleted, _, err := u.findDeletedCreations(ctx, files, version)
	for _, file := range deleted {
		if !file.Type.IsDir() || u.IsAtomic {
			file.Action = plan.Conflict
			u.Group.ReportConflict(u.GetLocalPath(file.Name), deletedCreationReason)
		} else {
			file.Action = plan.Keep
		}
	}
	return err
}
