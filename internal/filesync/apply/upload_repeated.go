package apply

import (
	"context"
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

// prepareWrite returns the context and the handle for one write that carries out the actions of files.
func (u *Upload) prepareWrite(ctx context.Context, files ...*plan.File) (context.Context, *client.Allocation) {
	var creationBases []uint64
	// A write has one base version, which must include each file that it replaces or deletes.
	var listedVersion uint64
	for _, file := range files {
		if u.isRepeatedCreation(file) {
			creationBases = append(creationBases, file.Intent.GetCreationBase())
		}
		for _, written := range []*plan.File{file, file.Source} {
			if written != nil && written.NeedsWrite() && written.Stored != nil {
				listedVersion = max(listedVersion, written.Stored.Version)
			}
		}
	}
	if len(creationBases) == 0 {
		return ctx, u.Allocation
	}
	// The members then check the base version despite the conditions, and despite last-writer-wins.
	ctx = engine.WithCommitCheck(ctx, func() (engine.Caller, error) { return engine.Caller{HasLeft: true}, nil })
	return ctx, (*client.Allocation)((*engine.Handle)(u.begun).WithBaseVersion(max(slices.Min(creationBases), listedVersion)))
}
