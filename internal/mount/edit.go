//go:build linux

package mount

import (
	"context"
	"math"
	"slices"
	"syscall"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// unprunedVersion is the version of content that has never been committed.
const unprunedVersion = math.MaxUint64

// edit is the unsaved changes of a node, with what ties them to its handles. node.lock guards it.
//
// The first change begins an edit. It ends in one of three ways:
//   - A save stores it under its name (applySave). The next change begins another edit.
//   - A save stores it as a conflict copy (commitConflictCopy). The node then is that copy, and node.failure is errConflict.
//   - It is dropped (dropEdit) once no handle can continue it, if the file was removed, the last save has failed,
//     or it is only a creation and the name has another's content. While a handle is open, that is a conflict.
//
// A failed save leaves the content in the cache directory, and keeps the edit for the next close or fsync.
type edit struct {
	*edits.Edit
	appendState
	// owner, unless nil, is the handle of the last change that was neither an append nor a mapped write.
	owner *fileHandle
	// hasFailedUpload means that a mapped write has waited for an upload in vain. Later ones wait for none, and the save repeats it.
	hasFailedUpload bool

	// Only the mutex guards the fields below.

	fence locks.Fence
	// lockOwner identifies a hidden saver, once a request has named it. hasNamedWriter means that this request was a change.
	lockOwner      procfs.Process
	hasNamedWriter bool
	// isRedirected means that the handle of the last change is used as a shell's redirection is.
	isRedirected bool
	// hasCachedPages means that the kernel has read the edit into its pages.
	hasCachedPages bool
}

// modification is one change of a file's content.
type modification struct {
	apply    func(context.Context, *edit) error
	isAppend bool
	// writer is nil if a close must not save the change.
	writer *procfs.Process
	// length is 0 unless the change is a write of that many bytes at offset.
	offset, length int64
	// lockOwner is 0 unless the request has one.
	lockOwner uint64
	// isOpening marks the truncation by an open, and beginsSave one that the kernel can still repeat.
	isOpening, beginsSave bool
	// lastByte is nil unless the change has extended a file with several inodes. It is at lastOffset.
	lastByte   []byte
	lastOffset int64
}

func (c *modification) isMapped() bool { return c.writer == nil && !c.isOpening }

func truncateTo(size int64) func(context.Context, *edit) error {
	return func(_ context.Context, e *edit) error {
		e.Draft.Truncate(size)
		return nil
	}
}

// beginEdit takes edits.New or edits.NewCreation. It needs both locks, unless the kernel does not know n yet.
func (f *fileSystem) beginEdit(n *node, saver procfs.Process, begin func(*content.Draft, *tree.Entry, procfs.Process) *edits.Edit) {
	n.edit = &edit{Edit: begin(content.NewDraft(n.Entry.Content, n.volume, &f.spool), &n.Entry, saver)}
	n.edit.Draft.SkipsMD5 = f.config.SkipsMD5
	n.edit.InheritedFailure = n.volume.bases.FindLostChange(n.GetPath(), saver.UserID, n.Entry.Stamp)
}

// selectEdit gives the node of h the edit that takes change. The caller holds both locks of that node.
// If h moves to a branch, the caller holds the lock of that too.
func (f *fileSystem) selectEdit(h *fileHandle, change *modification, isCoordinated bool) error {
	n, previous := h.node, h.node.edit
	isOverwrite := !change.isAppend && !isCoordinated && !n.IsUnlinked
	switch {
	case h.isRefused:
		return errConflict
	case h.isFenced:
		return engine.ErrLockLost
	case h.hasLostAppends:
		h.hasLostAppends = false
		return syscall.EIO
	case isOverwrite && h.wouldDivertAppends():
		f.addBranch(n, []*fileHandle{h}).tryAcquireLock()
	case previous == nil:
	case change.beginsSave && !previous.IsOnlyAppend() && n.hasOtherWriter(h.opener.UserID):
		// Two users' saves must not mix. The repeated open gets a node of its own, and the later close a conflict.
		n.DetachFromParent()
		return tree.ErrOutdatedNode
	case isOverwrite && n.isEditedByOtherUser(h.opener.UserID):
		if h.isRefused = !f.separateUsers(h); h.isRefused {
			go f.reportConflict(n.volume, n.GetPath(), "")
			return errConflict
		}
	case isOverwrite && previous.Size == 0:
		h.takeEmptyEdit()
	}
	if n = h.node; n.edit == nil {
		f.beginEdit(n, h.opener, edits.New)
		isTruncated := isOverwrite && h.hasPendingTruncation && (previous != nil || h.isSuperseded)
		if isTruncated {
			n.edit.Draft.Truncate(0)
			n.edit.RecordChange(h.opener, false)
		}
		// A change that is based on another user's unsaved bytes does not fit the stored version.
		if previous != nil && h.readEdit == previous {
			n.edit.MarkOutdated()
		}
		// An invalidation makes the kernel ignore a concurrent reply with the size, so it must be rare.
		if previous == nil && isTruncated || previous != nil && n.trunk == nil && previous.hasCachedPages {
			go f.invalidatePages(n)
		}
	}
	// The pages of a mapping belong to the trunk, so they may have the other user's bytes.
	if n.trunk != nil && change.isMapped() || change.undoesOtherChange(h) {
		n.edit.MarkOutdated()
	}
	h.hasPendingTruncation, h.readEdit = false, nil
	return nil
}

// modifyFile applies a change through h to the edit of its node.
func (f *fileSystem) modifyFile(ctx context.Context, h *fileHandle, change modification) error {
	f.bindHandle(h, change.getWriter(h))
	f.collectOtherPages(h, &change)
	defer f.shareChange(h, &change)
	locked, err := f.acquireHandleNode(ctx, h)
	if err != nil {
		return err
	}
	defer locked.releaseLock()
	var n *node
	var isCoordinated bool
	f.runLocked(func() {
		// The kernel writes the pages of a mapping through any handle.
		isCoordinated = change.isMapped() || h.isCoordinated()
		err = f.selectEdit(h, &change, isCoordinated)
		n = h.node
	})
	if n != locked {
		defer n.releaseLock()
	}
	if err != nil {
		return err
	}
	e := n.edit
	if err = change.apply(ctx, e); err == nil {
		f.recordExtension(ctx, h, &change)
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	e.RecordChange(h.opener, change.isAppend)
	h.hasWritten = true
	if change.writer != nil {
		e.Writers[change.writer.ID] = true
	} else if h.isClosed && slices.Contains(n.handles, h) {
		n.volume.lateSaves[h] = e.ModTime.Add(mappingReleaseTimeout)
	}
	if h.changedEdit != e && !n.IsUnlinked {
		n.volume.bases.RecordChange(n.GetPath(), h.opener, n.Entry.Stamp, h.opened, !change.isAppend)
	}
	n.recordPageUse(h, h.hasDirectWrites)
	if owner := h.opener.WithLockOwner(change.lockOwner); owner.IsLockOwner() {
		e.lockOwner, e.hasNamedWriter = owner, true
	}
	h.changedEdit, e.isRedirected = e, change.writer != nil && h.shellCloseCount > 0
	if !change.isAppend {
		if !h.hasSeenVersion(isCoordinated) {
			e.MarkOutdated()
		}
		if change.writer != nil {
			e.owner, n.writerLockedIDs = h, h.listLockedFileIDs()
		}
	} else {
		f.scheduleAppends(n, e)
	}
	if e.bindEdit(h, &change); change.isMapped() {
		e.bindMappedWrite(h, &change)
	}
	return err
}

// hasOtherWriter reports whether a user other than userID has n open for writing. The caller holds the mutex.
func (n *node) hasOtherWriter(userID uint32) bool {
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.isWritable && h.opener.UserID != userID })
}

// isEditedByOtherUser reports whether n has unsaved bytes that belong to a user other than userID. The caller holds the mutex.
func (n *node) isEditedByOtherUser(userID uint32) bool {
	e := n.edit
	return e != nil && e.Size > 0 && e.owner != nil && e.owner.opener.UserID != userID
}
