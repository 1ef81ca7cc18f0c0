//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// commitConflictCopy stores the edit of n beside its file. n then is that copy, so the later writes of its handles make no other.
func (f *fileSystem) commitConflictCopy(ctx context.Context, n *node) error {
	var name, conflictPath string
	var stored tree.Stamp
	var parent *node
	f.runLocked(func() {
		parent, name, conflictPath, stored = n.getParent(), n.Name, n.GetPath(), n.Entry.Stamp
		n.DetachFromParent()
		n.Entry.Stamp = tree.Stamp{FileID: tree.MakeFileID(rand.Uint64())}
	})
	author := f.author
	if n.edit.IsPartial() {
		author = edits.PartialPrefix + author
	}
	copyName, err := edits.CreateConflictCopy(name, author, func(copyName string) error {
		f.runLocked(func() { n.Name = copyName })
		for {
			if err := f.commitDraft(ctx, n, replaceBase); !errors.Is(err, errHiddenPath) {
				return err
			}
			f.runLocked(func() { n.Parent = n.Parent.Parent })
		}
	})
	if err != nil {
		f.runLocked(func() { n.Parent, n.Name, n.Entry.Stamp = parent.Node, name, stored })
		return fmt.Errorf("store the conflict copy: %w", err)
	}
	f.runLocked(func() {
		n.failure = errConflict
		n.volume.bases.RecordConflict(conflictPath, getSender(ctx))
		n.volume.bases.RecordHiddenConflict(conflictPath, getSender(ctx), n.savingOwner)
		n.volume.bases.RecordFailure(conflictPath, getSender(ctx), stored, syscall.ESTALE)
	})
	f.reportConflict(n.volume, conflictPath, copyName)
	return nil
}

// dropPrunedRanges follows a save that needs the unchanged ranges of a pruned version. The changed ones can still be a conflict copy.
// The caller holds the lock of n.
func (f *fileSystem) dropPrunedRanges(n *node) {
	e := n.edit
	dropped := e.Draft.DropStoredRanges()
	f.runLocked(e.MarkPartial)
	f.config.Logger.Error("the version that a program has changed is pruned, so its conflict copy has zeros for the unchanged ranges",
		"path", f.describeNode(n), "missing_range_count", len(dropped),
		"first_missing_ranges", dropped[:min(len(dropped), edits.MaxLoggedRanges)])
}

// keepRenamedFile copies source beside the file that its rename may not replace. Repeated renames make one copy.
func (f *fileSystem) keepRenamedFile(ctx context.Context, source, parent *node, name string) (copyName string, err error) {
	var isCopied bool
	if f.runLocked(func() { isCopied = source.copiedStamp == source.Entry.Stamp }); isCopied {
		return "", nil
	}
	return edits.CreateConflictCopy(name, f.author, func(copyName string) error {
		return f.commitInDirectories(ctx, []*node{parent}, tree.SharedWeight, func(m *engine.Mutation) {
			copyPath := parent.GetPath() + copyName
			tree.RequireAbsentName(m, copyPath)
			m.AddChange(history.Change{Kind: history.ChangeCopy, Source: source.GetPath(), Path: copyPath + source.Entry.Suffix})
		}, func(*history.Result) { source.copiedStamp = source.Entry.Stamp })
	})
}

// refuseNameChange ends a rename or an unlink that would discard an unseen version of conflictPath.
func (f *fileSystem) refuseNameChange(v *volume, sender procfs.Process, conflictPath, copyName string) error {
	f.runLocked(func() {
		v.bases.RecordConflict(conflictPath, sender)
		v.bases.RecordHiddenConflict(conflictPath, sender, procfs.Process{})
	})
	f.reportConflict(v, conflictPath, copyName)
	return errConflict
}

// reportConflict exists because many applications ignore the errors of close.
func (f *fileSystem) reportConflict(v *volume, conflictPath, copyName string) {
	f.metrics.conflictCount.Add(1)
	f.config.Logger.Warn("conflict: the file has changed since this program read it, and was left as it is",
		"path", v.Handle.GetName()+"/"+conflictPath, "conflict_copy", copyName)
}
