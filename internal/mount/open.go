//go:build linux

package mount

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/bases"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// fileHandle is one open file description.
type fileHandle struct {
	opener                 procfs.Process
	isReadable, isWritable bool
	// kernelNode is the inode that the kernel has opened.
	kernelNode *node
	// isAppend is O_APPEND at the open.
	isAppend  bool
	readAhead content.ReadAhead
	// The lock of the node guards appendCall.
	appendCall appendCall

	// fileSystem.mutex guards the fields below.

	// node changes only with its lock held too.
	node *node
	handleBase
	hasWritten bool
	flockType  uint32
	// mayHaveWrittenPages means that an unsaved or refused mapped write, which names no writer, may have been that of the handle.
	mayHaveWrittenPages bool
	// isUnrefreshed means that the last lock did not find the file under its name. It may have other content under a new one.
	isUnrefreshed bool
	// isClosed means that some descriptor was closed. Another one, or a mapping, may remain.
	isClosed bool
	// shellCloseCount counts those of the opener, if that is a shell. A redirection closes one before the first write, and one after the last.
	shellCloseCount int
	// hasLostAppends means that bytes which the handle has appended were dropped. Its next write fails, or the file would have a gap.
	hasLostAppends bool
	// hasSyncedLoss means that an fsync has reported the last such loss.
	hasSyncedLoss bool
	// isFenced means that the opener has lost a lock while the handle was open.
	isFenced bool
	// hasDirectReads means that reads bypass the kernel's pages and size. It never changes after the open.
	hasDirectReads bool
	// hasDirectWrites means that writes bypass the kernel's pages. It never changes after the open.
	hasDirectWrites bool
	binding         locks.Binding
}

func (f *fileSystem) getHandle(id uint64) *fileHandle {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.fileHandles[id]
}

func getAccessMask(flags uint32) (mask uint32) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		mask |= fuse.R_OK
	}
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		mask |= fuse.W_OK
	}
	return mask
}

func (f *fileSystem) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		return f.openFile(ctx, &in.InHeader, in.Flags, out)
	})
}

func (f *fileSystem) openFile(ctx context.Context, header *fuse.InHeader, flags uint32, out *fuse.OpenOut) error {
	n, mask, opener := f.getNode(header.NodeId), getAccessMask(flags), f.threads.findProcess(header)
	isResolvedByCall := f.isResolvedByCall(header)
	f.threads.UpdateThread(header.Pid, func(sender *thread) { sender.scan.recordOpen() })
	if mask&fuse.W_OK != 0 {
		if err := n.volume.checkWriteGrant(ctx); err != nil {
			return err
		}
		if err := f.refreshQuota(ctx, n.volume); err != nil {
			return err
		}
		n.volume.Handle.GetEngine().ExpectWrite(n.volume.Allocation)
	}
	var h *fileHandle
	refused, lastLookup := f.takeReopening(header.Pid)
	// An append needs a stored file, as in Create.
	var isEmptyCreation bool
	if mask&fuse.W_OK != 0 && flags&(syscall.O_APPEND|syscall.O_TRUNC) == syscall.O_APPEND {
		f.runLocked(func() { isEmptyCreation = n.isEmptyCreation() })
	}
	if isEmptyCreation {
		if err := f.publishName(ctx, n, true); err != nil {
			if errors.Is(err, tree.ErrOutdatedNode) && !refused.isRepeatedBy(n) {
				f.expectReopening(header.Pid, n)
			}
			return err
		}
	}
	isRead := mask&fuse.R_OK != 0 && flags&syscall.O_TRUNC == 0
	err := f.useCurrentFile(ctx, n, refused, isResolvedByCall, isRead, func() error {
		if err := n.checkAccess(header.Uid, mask); err != nil {
			return err
		}
		own := n.getParent().findOwnEdit(n.Name, opener)
		if own != nil && own.getKernelNode() != n && !refused.isRepeatedBy(n) {
			return tree.ErrOutdatedNode
		}
		// copy_file_range and sendfile end at the kernel's size without asking. The lookup of the repetition sets it.
		if isRead && n.hasOutdatedSize && n.shownSize != n.getSize() && !refused.isRepeatedBy(n) && !opener.IsHidden() {
			return tree.ErrOutdatedNode
		}
		// A read gives a base for the name that its program has opened, which the repetition resolves again.
		isResolved := !isRead || opener.IsHidden() || lastLookup == resolvedName{n.ID, n.Parent.ID, n.Name}
		if !isResolved && n.isRenameRecent() && !refused.isRepeatedBy(n) {
			return tree.ErrOutdatedNode
		}
		hasEarlierName := !isResolved && (n.hasUnresolvedName || refused.lookedUpID == n.ID && n.isRenameRecent())
		n.hasHadReader = n.hasHadReader || isRead
		if own != nil && own.trunk == n {
			h = f.addHandle(own, opener, flags, hasEarlierName, out)
			return nil
		}
		h = f.addHandle(n, opener, flags, hasEarlierName, out)
		f.bypassOutdatedCache(h, out)
		f.joinLockedNodes(h)
		if isRead && n.Entry.IsStored() {
			f.recordFrameOpen(n)
		}
		return nil
	})
	if err == nil && h.isWritable {
		f.bindHandle(h, opener)
	}
	if err == nil && flags&syscall.O_TRUNC != 0 {
		if err = f.modifyFile(ctx, h, modification{apply: truncateTo(0), isOpening: true, beginsSave: !refused.isRepeatedBy(n)}); err != nil {
			f.releaseHandle(out.Fh)
		}
	}
	if errors.Is(err, tree.ErrOutdatedNode) && !refused.isRepeatedBy(n) {
		f.expectReopening(header.Pid, n)
	}
	return err
}

// addHandle needs the mutex.
func (f *fileSystem) addHandle(n *node, opener procfs.Process, flags uint32, hasEarlierName bool, out *fuse.OpenOut) *fileHandle {
	opened := &bases.Origin{StartedAt: time.Now(), MinVersion: n.Entry.Version}
	h := &fileHandle{node: n, kernelNode: n.getKernelNode(), opener: opener, handleBase: makeHandleBase(n, opener, opened)}
	h.isReadable, h.isWritable = getAccessMask(flags)&fuse.R_OK != 0, getAccessMask(flags)&fuse.W_OK != 0
	h.isAppend, h.hasEarlierName = h.isWritable && flags&syscall.O_APPEND != 0, hasEarlierName
	f.lastHandleID++
	out.Fh, f.fileHandles[f.lastHandleID], n.handles = f.lastHandleID, h, append(n.handles, h)
	if h.isReadable && flags&syscall.O_TRUNC == 0 {
		h.hasUnusedBase = n.volume.bases.FindOwnBase(n.GetPath(), opener) == tree.Stamp{}
		h.recordReadAccess()
	}
	if !h.isUnread {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	// Direct writes save a copy. They ignore O_SYNC, and update other handles' pages only since Linux 6.6, which has this capability.
	if flags&(syscall.O_ACCMODE|syscall.O_DSYNC) == syscall.O_WRONLY && f.supportsDirectIO() {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	mayNeedBranch := n.trunk != nil || h.isWritable && (n.hasOtherWriter(opener.UserID) || n.hasOtherAppender(opener))
	// The mount must see the first read of a writer, which the pages of another process would hide.
	hasUnreadWriter := slices.ContainsFunc(n.handles, func(other *fileHandle) bool {
		return other.isWritable && other.isUnread && other.opener != opener
	})
	// Only a direct write names a hidden writer. The first close may be that of a child, which has no base.
	hasHiddenWriter := h.isWritable && opener.IsHidden()
	needsEachRequest := mayNeedBranch || hasUnreadWriter || hasHiddenWriter || n.hasEarlierHandle(opener)
	if (needsEachRequest || n.volume.flockedIDs[n.Entry.FileID]) && f.supportsDirectIO() {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	f.bypassCacheForAppends(h, flags, out)
	if (n.hasPages || n.getSize() == 0) && !h.hasDirectReads {
		n.recordPageUse(h, true)
	}
	return h
}

// removeHandle needs the mutex.
func (f *fileSystem) removeHandle(n *node, id uint64) {
	removed := f.fileHandles[id]
	n.handles = slices.DeleteFunc(n.handles, func(h *fileHandle) bool { return h == removed })
	delete(f.fileHandles, id)
	n.releaseSavedContent()
	n.RecordRelease()
	f.removeUnusedBranch(n)
}

// releaseSavedContent keeps the nodes that only the kernel's cache refers to small. The caller holds the mutex.
func (n *node) releaseSavedContent() {
	if len(n.handles) == 0 && n.Entry.Content != nil && n.Entry.Content.GetMemorySize() > 0 {
		n.Entry.Content = nil
	}
}

// Create commits nothing, unless other mounts must agree on the file from the start: for O_EXCL and for O_APPEND.
func (f *fileSystem) Create(interrupted <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, parent *node) error {
		if err := f.checkNewName(ctx, parent, name); err != nil {
			return err
		}
		if err := f.refreshQuota(ctx, parent.volume); err != nil {
			return err
		}
		// A commit confirms the directory itself.
		isCommitted := in.Flags&(syscall.O_EXCL|syscall.O_APPEND) != 0
		if !isCommitted {
			if err := parent.ConfirmCreation(ctx); err != nil {
				return err
			}
		}
		created, opener, startedAt := tree.MakeNewEntry(fs.FileMode(in.Mode).Perm()), f.threads.findProcess(&in.InHeader), time.Now()
		var inheritedFailure syscall.Errno
		if in.Flags&(syscall.O_EXCL|syscall.O_APPEND|syscall.O_TRUNC) == syscall.O_APPEND {
			f.runLocked(func() {
				inheritedFailure = parent.volume.bases.FindLostChange(parent.GetPath()+name, opener.UserID, tree.Stamp{})
			})
		}
		if isCommitted {
			err := f.commitNewEntry(ctx, parent, name, &created, nil)
			if errors.Is(err, syscall.EEXIST) && in.Flags&syscall.O_EXCL == 0 {
				f.expectReopening(in.Pid, parent)
				return tree.ErrOutdatedNode
			}
			if err != nil {
				return err
			}
		}
		created.Content = content.NewVersion(parent.volume.MakeSource(engine.ReadFile{Version: unprunedVersion}), nil)
		defer func() { f.bindCreation(f.getHandle(out.Fh)) }()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		parent.RecordNameChange()
		n := f.addNode(parent.volume, parent, name, created)
		parent.recordBackupCreation(name, opener)
		n.creation = &bases.Origin{StartedAt: startedAt, MinVersion: max(created.Version, parent.LookupVersion)}
		n.volume.bases.RecordChange(n.GetPath(), opener, created.Stamp, n.creation, false)
		n.volume.bases.RecordInheritedFailure(n.GetPath(), opener, inheritedFailure)
		switch {
		case in.Flags&syscall.O_EXCL != 0:
			n.volume.bases.RecordSave(n.GetPath(), opener, created.Stamp, &created)
		case created.IsStored():
		case in.Flags&syscall.O_TRUNC == 0:
			f.beginEdit(n, opener, edits.NewCreation)
		default:
			f.beginEdit(n, opener, edits.New)
		}
		f.addHandle(n, opener, in.Flags, false, &out.OpenOut)
		f.fillEntry(n, &out.EntryOut, true)
		return nil
	})
}

// Release does not wait for the end of a lock. That may need the kernel to write pages, and releases could take all of its
// maxBackgroundRequests from those writes.
func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	id, h, hasLock := in.Fh, f.getHandle(in.Fh), false
	f.runLocked(func() {
		for l := range h.node.volume.locks.ListLocks() {
			hasLock = hasLock || l.Handle == h
		}
		// The kernel may forget the inode once it has the reply.
		if hasLock {
			h.kernelNode.LookupCount++
		}
	})
	if !hasLock {
		f.releaseHandle(id)
		return
	}
	f.releases.Go(func() {
		defer f.Forget(h.kernelNode.ID, 1)
		f.releaseHandle(id)
	})
}

// releaseHandle saves what no close has saved, once the file has no writable handle.
func (f *fileSystem) releaseHandle(id uint64) {
	h := f.getHandle(id)
	n := f.getHandleNode(h)
	defer f.runLocked(func() { delete(n.volume.lateSaves, h) })
	if err := f.releaseLocks(f.lifetime, n, wholeFile, 0, func(l *locks.Lock) bool { return l.Handle == h }); err != nil {
		f.config.Logger.Warn("release of a lock failed", "path", f.describeNode(n), "error", err)
	}
	var isAbandoned bool
	f.runLocked(func() {
		n = h.node
		f.removeHandle(n, id)
		isAbandoned = n.isEditAbandoned()
	})
	if isAbandoned {
		f.finishEdit(n)
	}
	if h.kernelNode != n.getKernelNode() {
		f.Forget(n.ID, 1) // See joinNodes.
	}
}

// isEditAbandoned reports whether n has an edit that no handle can continue or, after an unlink, read. The caller holds the mutex.
func (n *node) isEditAbandoned() bool {
	return n.edit != nil && !slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.isWritable || n.IsUnlinked })
}
