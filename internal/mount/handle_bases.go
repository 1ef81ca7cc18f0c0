//go:build linux

package mount

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/mount/bases"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// maxFlockedIDs bounds volume.flockedIDs.
const maxFlockedIDs = 10_000

// handleBase says which version of its node a handle may replace. fileSystem.mutex guards it.
type handleBase struct {
	// base is the version that a write through the handle may replace.
	base tree.Stamp
	// opened is when the handle was opened.
	opened *bases.Origin
	// isUnread means that the opener has an earlier base than that of the handle, and has read nothing since the open or the last lock.
	// The kernel then has no pages of the file, so the first read reaches the mount.
	isUnread bool
	// hasRead means that the handle counts as having read a stored version.
	hasRead bool
	// hasEarlierName means that the file was renamed after the open had resolved its name.
	hasEarlierName bool
	// hasUnusedBase means that the opener has its base from this open alone, and cannot have read or changed the file since.
	hasUnusedBase bool
	// isSuperseded means that another user of the mount has saved the file since base.
	isSuperseded bool
	// changedEdit is the last edit that the handle has changed.
	changedEdit *edit
	// hasPendingTruncation means that the handle has only truncated an edit which another user has then taken.
	hasPendingTruncation bool
	// readEdit is the last edit of another user that the handle has read.
	readEdit *edit
	// isRefused means that a change was refused because of another user's edit. So are all later ones, or the file would have a gap.
	isRefused bool
}

// makeHandleBase needs the mutex.
func makeHandleBase(n *node, opener procfs.Process, opened *bases.Origin) handleBase {
	found := handleBase{base: n.Entry.Stamp, opened: opened}
	if n.Entry.IsStored() {
		found.base = cmp.Or(n.volume.bases.FindBase(n.GetPath(), opener, &n.Entry), found.base)
	}
	return found
}

// recordReadAccess follows an open or a lock with which h may read. That counts as a read at once, unless it would replace an earlier base.
// The caller holds the mutex, and must drop the kernel's pages if h.isUnread is then set.
func (h *fileHandle) recordReadAccess() {
	n := h.node
	// A reader of an edit that will conflict does not see the stored version.
	if !n.Entry.IsStored() || n.edit != nil && n.edit.IsOutdated() {
		return
	}
	earlier := n.volume.bases.FindOwnBase(n.GetPath(), h.opener)
	if h.isWritable {
		earlier = n.volume.bases.FindBase(n.GetPath(), h.opener, &n.Entry)
	}
	if h.opener.IsHidden() {
		earlier = cmp.Or(n.volume.bases.FindOtherHiddenBase(n.GetPath(), h.opener.UserID, n.Entry.Stamp), earlier)
	}
	// No read of an empty file reaches the mount.
	if h.base, h.isUnread, h.isSuperseded = n.Entry.Stamp, true, false; earlier == (tree.Stamp{}) || earlier == h.base || n.Entry.Size == 0 {
		h.recordRead()
	}
}

func (h *fileHandle) recordRead() {
	n := h.node
	h.base, h.isUnread, h.isSuperseded, h.hasPendingTruncation = n.Entry.Stamp, false, false, false
	if h.hasRead = true; h.hasEarlierName {
		n.volume.bases.RecordIndirectRead(n.GetPath(), h.opener, &n.Entry)
	} else {
		n.volume.bases.RecordRead(n.GetPath(), h.opener, &n.Entry)
	}
}

// recordRename follows this mount's rename of the file n. The caller holds the mutex.
func (n *node) recordRename() {
	// Nobody races to read a temporary file, and the repetition of an open would slow down the next read of each save by rename.
	if n.creation == nil || n.hasHadReader {
		n.renamedAt, n.hasUnresolvedName = time.Now(), true
	}
	for _, h := range n.handles {
		h.hasEarlierName = !h.opener.IsHidden()
	}
	n.creation = nil
}

// isRenameRecent reports whether an open of n without a lookup of its present name may be for either name: it may have resolved
// the earlier one, and the kernel's cache of that moves to the present one. The caller holds the mutex.
func (n *node) isRenameRecent() bool { return time.Since(n.renamedAt) < 2*tree.CacheTimeout }

// recordPageRead follows a read request through reader. Its pages serve all handles of the node, and the mount does not learn which.
// So it counts for those of the same process, and for those that were opened or locked only to read.
// The caller holds the mutex.
func (n *node) recordPageRead(reader *fileHandle) {
	if n.isEditedByOtherUser(reader.opener.UserID) {
		reader.readEdit = n.edit
	}
	n.recordPageUse(reader, reader.hasDirectReads)
	if !reader.hasDirectReads {
		if n.pageReadAt = time.Now(); n.edit != nil {
			n.edit.hasCachedPages = true
		}
	}
	if n.edit != nil && n.edit.IsOutdated() {
		return
	}
	for _, h := range n.handles {
		isReader := h == reader || h.opener == reader.opener && !h.opener.IsHidden()
		if h.isUnread && (isReader || !h.isWritable || h.hasReadLock()) {
			h.recordRead()
		}
	}
}

// recordPageUse follows a read or a change through user. Unless that isDirect, each cached handle can then read without a request.
// The caller holds the mutex.
func (n *node) recordPageUse(user *fileHandle, isDirect bool) {
	n.hasPages = n.hasPages || !isDirect
	for _, h := range n.handles {
		if h.opener == user.opener || !isDirect && !h.hasDirectReads {
			h.hasUnusedBase = false
		}
	}
}

// withdrawUnusedBase precedes a lock request through h. An open that only serves to wait for a lock is no read, or the save of the
// previous holder would outdate it. It reports whether the caller must call restoreUnusedBase. The caller holds the mutex.
func (h *fileHandle) withdrawUnusedBase(isFlock bool) bool {
	n := h.node
	// The mount sees each read of a file that it opens with direct I/O. That would slow down a database, which uses fcntl.
	if flockedIDs := n.volume.flockedIDs; isFlock {
		if len(flockedIDs) >= maxFlockedIDs {
			clear(flockedIDs)
		}
		flockedIDs[n.Entry.FileID] = true
	}
	// No cached read of an empty file reaches the mount.
	mayHaveRead := !h.hasUnusedBase || n.getSize() == 0 && !h.hasDirectReads
	if mayHaveRead || h.isUnread || h.opener.IsHidden() || !n.Entry.IsStored() {
		return false
	}
	n.volume.bases.ForgetRead(n.GetPath(), h.opener, h.base)
	h.isUnread = true
	return true
}

// restoreUnusedBase follows a failed lock request. The caller holds the mutex.
func (h *fileHandle) restoreUnusedBase() {
	if h.isUnread {
		h.recordReadAccess()
	}
}

// recordBackupCreation follows the creation of name in the directory n. Vim opens its file, creates NAME~, copies the file to that,
// and overwrites it. That read must not advance its base. The caller holds the mutex.
func (n *node) recordBackupCreation(name string, creator procfs.Process) {
	if name, isBackup := strings.CutSuffix(name, "~"); isBackup && n.getChild(name) != nil {
		for _, h := range n.getChild(name).handles {
			if h.isUnread && h.opener == creator {
				h.base, h.isUnread = tree.Stamp{}, false
			}
		}
	}
}

// hasSeenVersion reports whether the change that h has just made to the edit of its node may replace the stored version.
// The caller holds both locks.
func (h *fileHandle) hasSeenVersion(isCoordinated bool) bool {
	switch n := h.node; {
	case n.volume.bases.FindOwnBase(n.GetPath(), h.opener) == n.Entry.Stamp, h.isSuperseded && isCoordinated:
		return true
	default:
		// Some editors save through a handle that could read, but does not.
		return h.base == n.Entry.Stamp && (!h.isUnread || !n.isContentReplaced())
	}
}

// isContentReplaced reports whether the edit of n keeps no byte of the stored version. The caller holds both locks.
func (n *node) isContentReplaced() bool {
	return n.edit.Size == 0 || (n.Entry.Size > 0 && !n.edit.Draft.HasUnwrittenRange())
}

// advanceHandles follows the save of e, which has replaced previous. The caller holds both locks.
func (f *fileSystem) advanceHandles(n *node, e *edit, previous tree.Stamp) {
	var hasSupersededReader bool
	for _, h := range n.handles {
		switch {
		case h.opener.UserID != e.Saver.UserID:
			h.isUnread, h.isSuperseded = h.isReadable && h.isWritable, h.isSuperseded || h.base == previous
			hasSupersededReader = hasSupersededReader || h.isUnread
		case h.changedEdit == e && !e.IsOnlyAppend():
			h.base, h.isUnread, h.isSuperseded = n.Entry.Stamp, false, false
		case h.base == previous:
			// A user's handles share their writes.
			h.base = n.Entry.Stamp
		}
		h.changedEdit = nil
	}
	if hasSupersededReader {
		go f.invalidatePages(n)
	}
}

// isCoordinated reports whether h locks a file that the last writer of its node had locked, as the users of a database do.
// The caller holds the mutex.
func (h *fileHandle) isCoordinated() bool {
	lockedIDs := h.node.writerLockedIDs
	return len(lockedIDs) > 0 && slices.ContainsFunc(h.listLockedFileIDs(), func(id uint64) bool { return slices.Contains(lockedIDs, id) })
}

// countClose precedes the save at a close of h. Editors duplicate descriptors too, so only the closes of a shell count.
func (f *fileSystem) countClose(h *fileHandle, closer procfs.Process) {
	if closer != h.opener || closer.IsHidden() || !closer.IsShell() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A redirection may also leave the file empty.
	if h.shellCloseCount++; h.shellCloseCount > 1 && h.node.edit != nil && h.node.edit.Saver == closer {
		h.node.edit.isRedirected = true
	}
}

// recordOwnerClose precedes the save at a close of h by owner, which is zero unless the process is hidden. The caller holds the mutex.
func (h *fileHandle) recordOwnerClose(owner procfs.Process) {
	n := h.node
	if !owner.IsLockOwner() {
		return
	}
	// If no change has named its process, as after only O_TRUNC, each closer may have made it. An outdated one takes precedence.
	if e := n.edit; e != nil && h.changedEdit == e && !e.hasNamedWriter && !n.hasOutdatedOwner() {
		e.lockOwner = owner
	}
	// The late close of an earlier version must undo neither a reload nor this mount's save by rename.
	isLatest := n.IsAttached() || !n.IsUnlinked && n.volume.bases.FindOwnerBase(n.GetPath(), owner) == tree.Stamp{}
	if h.hasRead && h.base == n.Entry.Stamp && isLatest {
		n.volume.bases.RecordOwnerRead(n.GetPath(), owner, h.base)
	}
}

// applyOwnerBase precedes a commit of the edit of n, whose writer is known only by now. The caller holds both locks.
func (n *node) applyOwnerBase() {
	e := n.edit
	hasRead := slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.hasRead && h.changedEdit == e })
	if e.IsOnlyAppend() || hasRead || !n.Entry.IsStored() || n.trunk != nil {
		return
	}
	if n.hasOutdatedOwner() {
		e.MarkOutdated()
	}
}

// hasOutdatedOwner reports whether the lock owner of the edit of n has seen another version than the stored one. It needs the mutex.
func (n *node) hasOutdatedOwner() bool {
	own := n.volume.bases.FindOwnerBase(n.GetPath(), n.edit.lockOwner)
	return own != tree.Stamp{} && own != n.Entry.Stamp
}
