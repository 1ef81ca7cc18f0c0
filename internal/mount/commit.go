//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxSavedMemoryBytes bounds the inline content that an open file keeps from its own saves, before it reads their blob IDs.
	maxSavedMemoryBytes = 4 << 20
	// maxSaveBackoff bounds the random delay of a save that a change of the file's attributes has preceded.
	maxSaveBackoff = 10 * time.Millisecond
)

// replacement is what a save may replace.
type replacement int

const (
	replaceBase replacement = iota
	// replaceAnyVersion keeps the file's ID, and so its locks.
	replaceAnyVersion
	replaceAnyFile
)

// commitEdit stores the edit of n under its name, or else as a conflict copy.
func (f *fileSystem) commitEdit(ctx context.Context, n *node) error {
	e := n.edit
	if err := f.adoptUncertainSave(ctx, n); err != nil {
		return err
	}
	if e.IsPartial() {
		return f.commitConflictCopy(ctx, n)
	}
	if f.runLocked(n.applyOwnerBase); !e.IsOutdated() || e.Size == 0 && n.Entry.Size == 0 {
		commit := f.commitIfUnchanged
		if e.IsOnlyAppend() && e.Size > 0 {
			commit = f.commitAppend
		}
		if err := commit(ctx, n); !errors.Is(err, engine.ErrConditionFailed) {
			return err
		}
	}
	f.runLocked(e.RecordConflict)
	state, err := n.volume.ReadState(ctx)
	if err != nil {
		return err
	}
	if state.Settings.LastWriterWins && e.MayWinAsLastWriter() {
		for _, replaced := range []replacement{replaceAnyVersion, replaceAnyFile} {
			if err := f.commitDraft(ctx, n, replaced); !errors.Is(err, engine.ErrConditionFailed) {
				return err
			}
		}
	}
	return f.commitConflictCopy(ctx, n)
}

// commitIfUnchanged returns engine.ErrConditionFailed if the edit would replace a version that it is not based on.
// It ends the edit if it succeeds.
func (f *fileSystem) commitIfUnchanged(ctx context.Context, n *node) error {
	e, deadline := n.edit, time.Now().Add(f.config.Timeout)
	for attemptCount := 1; ; attemptCount++ {
		err := f.commitDraft(ctx, n, replaceBase)
		switch {
		case !errors.Is(err, engine.ErrConditionFailed):
			return err
		case e.Shared.Source != nil && !tree.HasOtherAttributes(err):
			f.runLocked(func() { e.Shared = edits.SharedContent{} })
			continue
		case e.Size > 0 && !tree.HasOtherAttributes(err) && !tree.IsNameTaken(err):
			return err
		case attemptCount > 1 && time.Now().After(deadline):
			return fmt.Errorf("%w: other changes preceded each of %d attempts", engine.ErrUnavailable, attemptCount)
		case attemptCount > 1:
			wait.Sleep(ctx, rand.N(maxSaveBackoff))
		}
		current, readErr := n.ReadOwnName(ctx)
		if readErr != nil {
			return readErr
		}
		isRegular := current.IsStored() && current.FileType.IsRegular()
		if e.IsOnlyCreation() && isRegular && current.Size == 0 && len(e.Attributes) > 0 {
			if err := f.commitEditAttributes(ctx, n, &current); errors.Is(err, engine.ErrConditionFailed) {
				continue
			} else if err != nil {
				return err
			}
		}
		var isRedundant bool
		f.runLocked(func() {
			switch {
			case current.Stamp == n.Entry.Stamp:
				n.UpdateEntry(&current)
				err = nil
			case e.IsOnlyAppend() && current.FileID == n.Entry.FileID:
				n.adoptVersion(&current)
				err = nil
			case e.Size == 0 && current.Size == 0 && isRegular:
				// Two empty files are equal, so programs may create or truncate a lock file concurrently.
				// A second creation stores nothing, because a new version would outdate the base of the lock's holder.
				isRedundant = n.IsUnpublished() && len(e.Attributes) == 0
				if n.Entry, err = current, nil; isRedundant {
					f.endSavedEdit(n, &current)
				}
			case e.IsOnlyCreation() && isRegular && len(e.Attributes) == 0 && len(n.handles) == 0:
				// No descriptor can write to the file or report the conflict, and a conflict copy would preserve nothing.
				isRedundant, n.edit, err = true, nil, nil
				n.DetachFromParent()
			case n.isOwnEmptyCreation(&current):
				n.adoptCreation(&current)
				err = nil
			}
		})
		if err != nil {
			return err
		}
		go f.invalidatePages(n)
		if isRedundant {
			e.RemoveKeptContent(f.config.Logger)
			e.Draft.Discard()
			return nil
		}
	}
}

// commitEditAttributes moves the attribute changes of the edit of n to stored, the file that has its name, and keeps that content.
// The caller then makes stored the entry of n.
func (f *fileSystem) commitEditAttributes(ctx context.Context, n *node, stored *tree.Entry) error {
	return f.commitOperation(ctx, n.volume, tree.SharedWeight, func(m *engine.Mutation) {
		m.AddCondition(tree.Stamp{FileID: stored.FileID}.MakeCondition(n.GetPath()))
		m.AddChange(n.edit.Attributes.MakeChange(n.GetPath()))
	}, func(result *history.Result) {
		stored.Attributes, stored.AttributeVersion = n.edit.Attributes.ApplyTo(stored.Attributes), result.Version
		clear(n.edit.Attributes)
	})
}

// commitDraft makes one attempt to store the edit of n, and ends the edit if it succeeds.
func (f *fileSystem) commitDraft(ctx context.Context, n *node, replaced replacement) error {
	e := n.edit
	prepared, err := e.Draft.Prepare(ctx, e.Shared.Version)
	if err != nil {
		return err
	}
	var memorySize int
	build := func(m *engine.Mutation) { n.addSave(m, prepared, replaced) }
	apply := func(result *history.Result) {
		f.applySave(n, result, prepared)
		memorySize = n.Entry.Content.GetMemorySize()
		n.releaseSavedContent()
	}
	var isUnpublished bool
	if f.runLocked(func() { isUnpublished = n.IsUnpublished() }); isUnpublished || replaced == replaceAnyFile {
		err = f.commitNewFile(ctx, n, build, apply)
	} else {
		err = f.commitOperation(ctx, n.volume, tree.SharedWeight, build, apply)
	}
	if errors.Is(err, engine.ErrOutcomeUnknown) {
		f.runLocked(func() { n.volume.uncertainSaves.AddWrite(n.GetPath(), e.Edit, n.Entry.Stamp, prepared) })
	}
	if err != nil {
		return err
	}
	e.Draft.Finish(prepared)
	e.RemoveKeptContent(f.config.Logger)
	if memorySize > maxSavedMemoryBytes {
		go func() { _ = f.refreshNode(ctx, n, false) }() // The next save repeats a read that fails.
	}
	return nil
}

// addSave adds the save of the edit of n to m. The caller holds both locks.
func (n *node) addSave(m *engine.Mutation, prepared *content.Prepared, replaced replacement) {
	e, path := n.edit, n.GetPath()
	change := history.Change{Path: path, Source: path, FileID: n.Entry.FileID, IsAppend: e.IsOnlyAppend()}
	switch {
	case replaced == replaceAnyVersion:
		m.AddCondition(tree.Stamp{FileID: n.Entry.FileID}.MakeCondition(path))
	case replaced == replaceAnyFile:
		// The file with this ID may have another path by now.
		change.FileID = 0
		tree.RequireNoOtherType(m, path, "")
	case n.Entry.IsStored():
		n.Entry.GetSaveBase().AddConditions(m, path)
	default:
		tree.RequireAbsentName(m, path)
	}
	if source := e.Shared.Source; source != nil && prepared.SharesContent {
		change.Source = source.GetPath()
		m.AddCondition(e.Shared.SourceStamp.MakeCondition(change.Source))
	}
	prepared.AddTo(m, change, posixattr.Metadata{ModTime: e.ModTime}.EncodeForNewContent(path, n.getAttributes()))
	if e.ticket != nil {
		e.ticket.AddTo(m)
	}
}

// applySave ends the edit of n after its commit. The caller holds both locks.
func (f *fileSystem) applySave(n *node, result *history.Result, prepared *content.Prepared) {
	e, previous := n.edit, n.Entry
	n.Entry.ApplyContentResult(result)
	n.Entry.Content = prepared.MakeVersion(n.volume.MakeEntrySource(n.GetPath(), &n.Entry))
	n.volume.quota.RecordSave(e.Size-previous.Size, e.Draft.GetWrittenSize())
	n.Entry.Size, n.Entry.Attributes = e.Size, engine.DecodeAttributes(prepared.Body.Attributes)
	f.endSavedEdit(n, &previous)
}

// endSavedEdit ends the edit of n once n.entry has its content, and has replaced previous. The caller holds both locks.
func (f *fileSystem) endSavedEdit(n *node, previous *tree.Entry) {
	e := n.edit
	if n.edit = nil; e.IsOnlyAppend() {
		n.Entry.AppendBase = previous.AppendBase
		n.volume.bases.RecordAppend(n.GetPath(), e.Saver, previous, &n.Entry)
	} else {
		n.volume.bases.RecordSave(n.GetPath(), e.Saver, previous.Stamp, &n.Entry)
		if e.isRedirected {
			n.volume.bases.RecordRedirection(n.GetPath(), e.Saver)
		}
	}
	n.volume.bases.RecordInheritedFailure(n.GetPath(), e.Saver, e.InheritedFailure)
	n.savingOwner = e.lockOwner
	f.advanceHandles(n, e, previous.Stamp)
	if e.appendTimer != nil {
		e.appendTimer.Stop()
	}
}
