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

// checkRepeatedCreations searches the log below the base version of an atomic write for the writes of the interrupted command.
// Such a file is absent now, so someone has deleted it.
func (u *Upload) checkRepeatedCreations(ctx context.Context, files []*plan.File) error {
	creationBase, version, _ := u.findBaseVersions(files)
	if version == creationBase {
		return nil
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
			return err
		}
		for _, operation := range record.Operations {
			for _, change := range operation.Changes {
				if file := repeated[change.Path]; file != nil && operation.FileCount > 0 && record.Version > file.Intent.GetCreationBase() {
					return fmt.Errorf("nothing was stored, because %s was deleted after an interrupted command had stored it: %w",
						change.Path, ErrConflict)
				}
			}
		}
		if record.Version <= creationBase+1 {
			return nil
		}
	}
	return fmt.Errorf("nothing was stored: the log no longer shows whether the files of an interrupted command were deleted since; "+
		"repeat it without --atomic: %w", ErrConflict)
}
