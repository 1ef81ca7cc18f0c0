package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// checkAtomicPlan refuses an atomic upload that cannot store everything.
func (u *Upload) checkAtomicPlan(files []*plan.File) error {
	if conflictCount := u.Group.Summary.ConflictCount; conflictCount > 0 {
		return fmt.Errorf("nothing was stored, because --atomic cannot leave out %d files: %w", conflictCount, ErrConflict)
	}
	return errors.Join(u.checkNothingSkipped(), u.checkAtomicSize(files))
}

func (u *Upload) checkNothingSkipped() error {
	if u.Group.Summary.SkippedCount > 0 {
		return fmt.Errorf("nothing was stored, because --atomic cannot skip %d entries", u.Group.Summary.SkippedCount)
	}
	return nil
}

// checkAtomicSize refuses before the upload what the commit would refuse after it.
func (u *Upload) checkAtomicSize(files []*plan.File) error {
	// entryOverheadBytes bounds the encoding of a put with its attributes and its condition, apart from the path.
	const entryOverheadBytes = 200
	entryCount, byteCount := 0, 0
	for _, file := range files {
		if file.Local != nil || file.IsDeletion() {
			entryCount++
			byteCount += entryOverheadBytes + 2*len(u.GetStoredPath(file))
		}
	}
	if byteCount > client.MaxBatchBytes {
		return fmt.Errorf("nothing was stored: the metadata of %d entries has %d bytes, and the limit of --atomic is %d; "+
			"publish subdirectories separately, or put the tree under a temporary name and rename it with 'ostraka mv'",
			entryCount, byteCount, client.MaxBatchBytes)
	}
	return nil
}

// publishFiles also requires the paths that it does not write to be as the scan saw them, so that two publishers leave no mixture.
func (u *Upload) publishFiles(ctx context.Context, files []*plan.File) error {
	if !slices.ContainsFunc(files, (*plan.File).NeedsWrite) {
		return nil
	}
	if u.Policy.Force {
		summary, err := u.Allocation.GetSummary(ctx)
		if err != nil {
			return err
		}
		u.isLastWriterWins = summary.Settings.LastWriterWins
	}
	if err := u.checkRepeatedCreations(ctx, files); err != nil {
		return err
	}
	commitContext, target := u.prepareWrite(context.WithoutCancel(ctx), files...)
	u.batch = target.NewBatch()
	defer u.batch.Abort()
	for _, file := range files {
		if file.Local != nil && !file.NeedsWrite() && !u.IfAbsent {
			u.batch.RequirePath(u.GetStoredPath(file), u.requireListedVersion(file))
		}
	}
	if err := errors.Join(u.writeFiles(ctx, files), u.checkNothingSkipped()); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	version, err := u.batch.Commit(commitContext)
	if err != nil {
		return err
	}
	u.Group.Summary.Version = version
	for _, file := range files {
		if file.NeedsWrite() {
			u.recordWrite(file, version)
		}
	}
	return nil
}
