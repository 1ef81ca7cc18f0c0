//go:build linux

package mount

import (
	"cmp"
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// unprunedVersion is the version of content that has never been committed.
const unprunedVersion = math.MaxUint64

// edit is the unsaved changes of a file. node.lock guards it.
// Changes of shared, size, modTime, attributes, writers and isOutdated need the mutex too.
//
// The first change begins an edit, which is then in one of these states. The first that applies counts.
//
//	State       Field         Entered by                         A save
//	fenced      isFenced      the loss of a writer's lock        fails
//	incomplete  writeFailure  a write that failed                fails
//	outdated    isOutdated    a change to an unseen version      makes a conflict copy
//	appending   isAppend      writes with O_APPEND alone         adds to the end of the current version
//	replacing   -             any other change                   replaces node.entry, or else makes a conflict copy
//
// An edit only moves up in this table, except that appending becomes replacing. It ends in one of three ways:
//   - A save stores it under its name (applySave). The next change begins another edit.
//   - A save stores it as a conflict copy (commitConflictCopy). The node then is that copy, and node.failure is errConflict.
//   - It is dropped (dropEdit) once no handle can continue it, if the file was removed, the last save has failed,
//     or it has isOnlyCreation and the name has another's content. While a handle is open, that is a conflict.
//
// A failed save sets hasFailed, leaves the content in the cache directory, and keeps the edit for the next close or fsync.
type edit struct {
	draft      *content.Draft
	shared     sharedContent
	size       int64
	modTime    time.Time
	attributes attributeChanges
	// saver is the process that made the last change.
	saver procfs.Process
	// lockOwner identifies a hidden saver, once a request has named it. Only the mutex guards it.
	lockOwner procfs.Process
	// owner, unless nil, is the handle of the last change that was neither an append nor a mapped write.
	owner *fileHandle
	// writers has the IDs of the processes whose close saves the edit. A process may change its user before the close.
	writers map[int]bool
	appendState
	// fence is guarded only by the mutex.
	fence locks.Fence
	// isOnlyCreation means that an open without O_TRUNC has begun the edit, and that no change has followed. It replaces no content.
	isOnlyCreation bool
	// isOutdated means that a writer has not seen the version that the edit would replace.
	isOutdated bool
	// isShortened means that a change has lowered the size. Only the mutex guards it.
	isShortened bool
	// isPartial means that the draft has lost its unchanged ranges, so it can only be a conflict copy.
	isPartial bool
	// isRedirected means that the handle of the last change is used as a shell's redirection is. Only the mutex guards it.
	isRedirected bool
	// inheritedFailure, unless 0, is that of an earlier edit, whose change this one does not make up for. Only the mutex guards it.
	inheritedFailure syscall.Errno
	// uncertainSave is nil unless a save of the edit has had an unknown outcome. Only the mutex guards it.
	uncertainSave *uncertainSave
	// hasCachedPages means that the kernel has read the edit into its pages. Only the mutex guards it.
	hasCachedPages bool
	// isFenced means that a writer has lost a lock, so the edit is never saved. Only the mutex guards it.
	isFenced bool
	// writeFailure is the error of a write that the cluster or the cache disk refused. The edit is then incomplete, and is never saved.
	writeFailure error
	// hasFailedUpload means that a mapped write has waited for an upload in vain. Later ones wait for none, and the save repeats it.
	hasFailedUpload bool
	// hasFailed means that a save has failed since the last change. Its changes need the mutex too.
	// unsavedPath is the file in which a failed save left the content.
	hasFailed   bool
	unsavedPath string
}

// sharedContent is the stored version whose ranges a save refers to, without uploading them.
type sharedContent struct {
	version *content.Version
	// source is nil if version is that of the edited file itself.
	source      *node
	sourceStamp tree.Stamp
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
		e.draft.Truncate(size)
		return nil
	}
}

// beginEdit needs both locks, unless the kernel does not know n yet.
func (f *fileSystem) beginEdit(n *node, saver procfs.Process) {
	n.edit = &edit{
		draft: content.NewDraft(n.Entry.Content, n.volume, &f.spool), shared: sharedContent{version: n.Entry.Content},
		size: n.Entry.Size, modTime: time.Now(), attributes: attributeChanges{},
		saver: saver, writers: map[int]bool{}, appendState: appendState{isAppend: n.Entry.IsStored()},
		inheritedFailure: n.volume.bases.FindLostChange(n.GetPath(), saver.UserID, n.Entry.Stamp),
	}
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
	case change.beginsSave && !previous.isAppend && n.hasOtherWriter(h.opener.UserID):
		// Two users' saves must not mix. The repeated open gets a node of its own, and the later close a conflict.
		n.DetachFromParent()
		return tree.ErrOutdatedNode
	case isOverwrite && n.isEditedByOtherUser(h.opener.UserID):
		if h.isRefused = !f.separateUsers(h); h.isRefused {
			go f.reportConflict(n.volume, n.GetPath(), "")
			return errConflict
		}
	case isOverwrite && previous.size == 0:
		h.takeEmptyEdit()
	}
	if n = h.node; n.edit == nil {
		f.beginEdit(n, h.opener)
		isTruncated := isOverwrite && h.hasPendingTruncation && (previous != nil || h.isSuperseded)
		if isTruncated {
			n.edit.draft.Truncate(0)
			n.edit.size, n.edit.isShortened = 0, true
		}
		// A change that is based on another user's unsaved bytes does not fit the stored version.
		n.edit.isOutdated = previous != nil && h.readEdit == previous
		// An invalidation makes the kernel ignore a concurrent reply with the size, so it must be rare.
		if previous == nil && isTruncated || previous != nil && n.trunk == nil && previous.hasCachedPages {
			go f.invalidatePages(n)
		}
	}
	// The pages of a mapping belong to the trunk, so they may have the other user's bytes.
	if n.trunk != nil && change.isMapped() || change.undoesOtherChange(h) {
		n.edit.isOutdated = true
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
	e.isOnlyCreation = false
	if err = change.apply(ctx, e); err == nil {
		f.recordExtension(ctx, h, &change)
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	e.isShortened = e.isShortened || e.draft.GetSize() < e.size
	e.size, e.modTime, e.saver, e.hasFailed, h.hasWritten = e.draft.GetSize(), time.Now(), h.opener, false, true
	if change.writer != nil {
		e.writers[change.writer.ID] = true
	} else if h.isClosed && slices.Contains(n.handles, h) {
		n.volume.lateSaves[h] = e.modTime.Add(mappingReleaseTimeout)
	}
	if h.changedEdit != e && !n.IsUnlinked {
		n.volume.bases.RecordChange(n.GetPath(), h.opener, n.Entry.Stamp, h.opened, !change.isAppend)
	}
	n.recordPageUse(h, h.hasDirectWrites)
	e.lockOwner = cmp.Or(h.opener.WithLockOwner(change.lockOwner), e.lockOwner)
	h.changedEdit, e.isRedirected = e, change.writer != nil && h.shellCloseCount > 0
	if !change.isAppend {
		e.isAppend, e.isOutdated = false, e.isOutdated || !h.hasSeenVersion(isCoordinated)
		if e.inheritedFailure != 0 && !e.draft.HasUnwrittenRange() {
			e.inheritedFailure = 0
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
	return e != nil && e.size > 0 && e.owner != nil && e.owner.opener.UserID != userID
}
