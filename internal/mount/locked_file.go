//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// errDroppedCreation refuses a lock on an ID that no other mount will ever see.
var errDroppedCreation = errors.New("the new file was never stored; open it again to lock it")

// publishName precedes a lock. It stores a new file without its content, so that all mounts lock the same ID.
// If another mount has created the name first, n becomes that file, as if it had been opened later.
// With isForAppend it precedes an open, and adopts only an empty file, because the creator could overwrite unseen content.
func (f *fileSystem) publishName(ctx context.Context, n *node, isForAppend bool) error {
	if err := n.acquireLock(ctx); err != nil {
		return err
	}
	defer n.releaseLock()
	var parent *node
	var name string
	var created tree.Entry
	var isNeeded bool
	var failure error
	if f.runLocked(func() {
		parent, name, created, isNeeded = n.getParent(), n.Name, n.Entry, n.IsUnpublished() && n.edit != nil && !n.IsUnlinked
		if failure = omitLostAppends(n.failure); n.edit != nil && n.edit.IsFenced {
			failure = engine.ErrLockLost
		}
		if failure == nil && n.IsUnpublished() && n.edit == nil && !n.IsUnlinked {
			failure = errDroppedCreation
		}
		if isForAppend {
			isNeeded, failure = isNeeded && failure == nil && n.edit.IsOnlyCreation(), nil
		}
	}); !isNeeded || failure != nil {
		// The holder would read refused content, and a lock on a conflict copy would not exclude the users of the file.
		return failure
	}
	e := n.edit
	if e.Size == 0 {
		created.Attributes = e.Attributes.ApplyTo(created.Attributes)
	}
	err := f.commitNewEntry(ctx, parent, name, &created, nil)
	isTaken := errors.Is(err, syscall.EEXIST)
	lacksAttributes := isTaken && e.Size == 0 && len(e.Attributes) > 0
	if isTaken {
		created, err = n.ReadOwnName(ctx)
		f.runLocked(func() { isTaken = !n.isOwnEmptyCreation(&created) })
		if err == nil && isTaken && isForAppend && (created.Size > 0 || !created.IsPresent() || !created.FileType.IsRegular()) {
			return tree.ErrOutdatedNode
		}
		if err == nil && isTaken && (!created.IsPresent() || !created.FileType.IsRegular() || e.Size > 0) {
			return f.saveEdit(n)
		}
	}
	if err != nil {
		return err
	}
	// An empty edit must not remain, because a lock takes it for a truncation.
	if lacksAttributes {
		if err := f.commitEditAttributes(ctx, n, &created); errors.Is(err, engine.ErrConditionFailed) {
			// The file has lost the name. A later save of n takes the attributes from its entry.
			created.Attributes = e.Attributes.ApplyTo(created.Attributes)
		} else if err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isTaken {
		n.ShowIDFor(created.FileID)
	}
	if isTaken && created.Size > 0 {
		n.setAdoptedVersion(&created)
	}
	n.adoptCreation(&created)
	n.hasOutdatedPages = isTaken
	if e.Size == 0 {
		n.edit = nil
		go e.Draft.Discard()
	}
	return nil
}

// isOwnEmptyCreation reports whether found is what publishName has stored for n with an unknown outcome. The caller holds the mutex.
func (n *node) isOwnEmptyCreation(found *tree.Entry) bool {
	return n.IsUnpublished() && found.FileID == n.Entry.FileID && found.Size == 0
}

// adoptCreation makes created the base of the unpublished node n, and of its handles. The caller holds both locks.
func (n *node) adoptCreation(created *tree.Entry) {
	n.Entry = *created
	for _, h := range n.handles {
		h.base = created.Stamp
	}
}

// mayHaveMappedWrites needs the mutex. The kernel reports no mapping, and writes its pages only for a sync, a close or an invalidation.
func (n *node) mayHaveMappedWrites() bool {
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.isReadable && h.isWritable })
}

// listLockedNodes returns n, and each other node of the file of l that its holder has open. The caller holds the mutex.
// A file has several nodes if it was opened before and after another mount's save, and a lock covers all of them.
func (f *fileSystem) listLockedNodes(n *node, l *locks.Lock) []*node {
	nodes := []*node{n}
	for _, h := range f.fileHandles {
		if other := h.node; other.volume == n.volume && other.Entry.FileID == l.Key.FileID && l.Holder.IsCaller(h.opener) {
			if !slices.Contains(nodes, other) {
				nodes = append(nodes, other)
			}
		}
	}
	return nodes
}

// collectMappedWrites precedes a request that may end an exclusive lock, so that its save includes the changed pages of a mapping.
func (f *fileSystem) collectMappedWrites(n *node, in *fuse.LkIn) {
	var nodes []*node
	f.runLocked(func() {
		key := makeLockKey(n, in)
		for l := range n.volume.locks.ListLocks() {
			// A node that has become a conflict copy has another ID.
			isOwned := l.Key.Owner == key.Owner && l.Key.IsByteRange == key.IsByteRange
			if l.IsExclusive() && (l.Key == key || isOwned && l.Handle != nil && getLockHandle(l).node == n) {
				nodes = append(nodes, slices.DeleteFunc(f.listLockedNodes(n, l), func(locked *node) bool { return !locked.mayHaveMappedWrites() })...)
			}
		}
	})
	for _, mapped := range nodes {
		f.invalidatePages(mapped)
	}
}

// collectGuardedMappings is collectMappedWrites for the other inodes of the file of l, and the files that its holder has opened under it.
// The changed pages of an earlier mapping may be from before the lock.
func (f *fileSystem) collectGuardedMappings(n *node, l *locks.Lock) {
	nodes := map[*node]bool{}
	f.runLocked(func() {
		for _, h := range f.fileHandles {
			if !l.IsExclusive() || !h.isReadable || !h.isWritable || h.node.volume != n.volume || !l.Holder.IsCaller(h.opener) {
				continue
			}
			if h.node.Entry.FileID == l.Key.FileID {
				// A close that ends the lock writes only the pages of its own inode.
				if h.node != n || len(n.listInodes()) > 1 {
					nodes[h.node] = true
				}
			} else if h.opened.StartedAt.After(l.RequestedAt) && h.node.isGuardedBy(l) {
				nodes[h.node] = true
			}
		}
	})
	for mapped := range nodes {
		f.collectUnlessLocked(mapped, l)
	}
}

// collectUnlessLocked leaves another file that l's holder has locked to that lock's release, if its thread may be asking for the size.
func (f *fileSystem) collectUnlessLocked(n *node, l *locks.Lock) {
	n.refreshMutex.Lock()
	defer n.refreshMutex.Unlock()
	var isLocked bool
	f.runLocked(func() {
		// A lock sets a size that has grown without the kernel's request.
		mayHaveLargerSize := !n.shrunkAt.IsZero() || len(n.listInodes()) > 1
		for other := range n.volume.locks.ListLocks() {
			isOtherFile := other.Key.FileID == n.Entry.FileID && other.Key.FileID != l.Key.FileID
			// The release of a shared lock collects nothing.
			mayNeedSize := other.IsExclusive() && mayHaveLargerSize || time.Since(n.shrunkAt) < tree.CacheTimeout
			isLocked = isLocked || other.IsHeld() && isOtherFile && mayNeedSize && l.Holder.IsCaller(other.Holder.Opener)
		}
	})
	if !isLocked {
		f.invalidatePages(n)
	}
}

// refreshLockedFile follows the acquisition of l through h. It refreshes each node through which the holder can read the file.
func (f *fileSystem) refreshLockedFile(ctx context.Context, h *fileHandle, l *locks.Lock) error {
	for {
		var before, after []*node
		f.runLocked(func() { before = f.listLockedNodes(h.node, l) })
		if err := f.refreshLockedNodes(ctx, h, l, nil); err != nil {
			return err
		}
		// A concurrent lock may have moved the handles.
		var isRefreshed bool
		f.runLocked(func() {
			after = f.listLockedNodes(h.node, l)
			if isRefreshed = !slices.ContainsFunc(after, func(n *node) bool { return !slices.Contains(before, n) }); isRefreshed {
				f.joinNodes(after)
			}
		})
		if isRefreshed {
			return nil
		}
	}
}

// shareSave follows a close or an fsync of h. It shows the saved content to the other nodes that a lock of its writer covers.
func (f *fileSystem) shareSave(ctx context.Context, h *fileHandle) {
	lockHandles := map[*locks.Lock]*fileHandle{}
	f.runLocked(func() {
		for _, l := range h.binding.ListBoundLocks() {
			if l.IsHeld() && h.hasWritten && l.Key.FileID == h.node.Entry.FileID && l.Handle != nil {
				lockHandles[l] = getLockHandle(l)
			}
		}
	})
	for l, locking := range lockHandles {
		// The save has succeeded, so only the reads of the other nodes fail.
		if f.refreshLockedNodes(ctx, locking, l, f.getHandleNode(h)) != nil {
			f.runLocked(func() { f.markUnrefreshed(locking, l, h.node.Entry.Stamp) })
		}
	}
}

// markUnrefreshed fails the holder's reads of each node of l that lacks current, until its next lock. The caller holds the mutex.
func (f *fileSystem) markUnrefreshed(locking *fileHandle, l *locks.Lock, current tree.Stamp) {
	for _, n := range f.listLockedNodes(locking.node, l) {
		if n.Entry.Stamp == current {
			continue
		}
		for _, h := range n.handles {
			h.isUnrefreshed = h.isUnrefreshed || h == locking || l.Holder.IsCaller(h.opener)
		}
		go f.invalidatePages(n)
	}
}

// refreshLockedNodes is refreshLockedFile if saved is nil. Otherwise it refreshes only the unedited nodes that lack the save of that node.
func (f *fileSystem) refreshLockedNodes(ctx context.Context, h *fileHandle, l *locks.Lock, saved *node) error {
	var holder *locks.Holder
	var nodes []*node
	paths, previousStamps := map[*node]string{}, map[*node]tree.Stamp{}
	f.runLocked(func() {
		holder, nodes = l.Holder, slices.DeleteFunc(f.listLockedNodes(h.node, l), func(n *node) bool {
			return saved != nil && (n.edit != nil || n.Entry.Stamp == saved.Entry.Stamp || saved.edit != nil)
		})
		for _, n := range nodes {
			paths[n], previousStamps[n] = n.GetPath(), n.Entry.Stamp
		}
	})
	entries := map[string]tree.Entry{}
	for _, n := range nodes {
		current, isRead := entries[paths[n]]
		if !isRead {
			var err error
			if current, err = n.ReadOwnName(ctx); err != nil {
				return err
			}
			entries[paths[n]] = current
		}
		if current.FileID == previousStamps[n].FileID && current.Stamp != previousStamps[n] {
			if err := f.confirmOtherHolders(ctx, n, l.Key.FileID); err != nil {
				return err
			}
		}
		isHeld := func(open *fileHandle) bool { return open == h || holder.IsCaller(open.opener) }
		if err := f.refreshLockedNode(ctx, n, previousStamps[n], current, isHeld); err != nil {
			return err
		}
	}
	return nil
}

// refreshLockedNode gives n the content current, which was read when n had previous, unless n has changes to an earlier one.
// IsHeld selects the handles of the lock's holder.
func (f *fileSystem) refreshLockedNode(
	ctx context.Context, n *node, previous tree.Stamp, current tree.Entry, isHeld func(*fileHandle) bool,
) error {
	f.expireReplacedName(n, &current)
	// A changed page of a mapping must become an edit of its own version, or it would overwrite a part of the current one.
	var hasOutdatedPages bool
	if f.runLocked(func() { hasOutdatedPages = current.Stamp != n.Entry.Stamp && n.mayHaveMappedWrites() }); hasOutdatedPages {
		f.invalidatePages(n)
	}
	if err := n.acquireLock(ctx); err != nil {
		return err
	}
	var hasOthersEdit, hasShorterEdit, needsEmptyCache bool
	f.runLocked(func() {
		if isOvertaken := n.Entry.Stamp != previous && current.Version < n.Entry.Version; isOvertaken {
			current = n.Entry
		}
		if current.Stamp == n.Entry.Stamp && n.edit == nil {
			n.UpdateEntry(&current)
		}
		handles := slices.DeleteFunc(slices.Clone(n.handles), func(h *fileHandle) bool { return !isHeld(h) })
		for _, h := range handles {
			if current.FileID == n.Entry.FileID && n.adoptLockedVersion(&current, h) {
				needsEmptyCache = true
			}
		}
		// After a truncation, no earlier content can be read.
		isTruncated := current.FileID == n.Entry.FileID && n.edit != nil && n.edit.Size == 0
		isUnrefreshed := current.Stamp != n.Entry.Stamp && !n.IsUnlinked && !isTruncated
		for _, h := range handles {
			h.isUnrefreshed = isUnrefreshed
		}
		hasOthersEdit = isUnrefreshed && current.FileID == n.Entry.FileID && n.isEditReadWithoutSave(handles)
		// The kernel sends no read beyond its size, so the holder would find the end of the file there instead of ESTALE.
		hasShorterEdit = isUnrefreshed && current.FileID == n.Entry.FileID && n.edit != nil && n.edit.Size < current.Size &&
			slices.ContainsFunc(handles, func(h *fileHandle) bool { return h.isReadable })
		needsEmptyCache = needsEmptyCache || isUnrefreshed
	})
	n.releaseLock()
	if err := f.updateKernel(ctx, n, needsEmptyCache); err != nil {
		return err
	}
	if hasOthersEdit {
		return fmt.Errorf("%w: another process has unsaved changes to an earlier version of the locked file", engine.ErrConflict)
	}
	if hasShorterEdit {
		return fmt.Errorf("%w: the locked file has unsaved changes to an earlier, shorter version", engine.ErrConflict)
	}
	return nil
}

// isEditReadWithoutSave reports whether handles can read an edit that only other processes have written. The caller holds the mutex.
// If that is outdated, the writers' reads would cache its pages again, and no conflict at a save would tell the readers.
func (n *node) isEditReadWithoutSave(handles []*fileHandle) bool {
	e := n.edit
	return e != nil && slices.ContainsFunc(handles, func(h *fileHandle) bool { return h.isReadable }) &&
		!slices.ContainsFunc(handles, func(h *fileHandle) bool { return e.Saver == h.opener || e.Writers[h.opener.ID] })
}

// expireReplacedName ends the kernel's caching of the name of n if that is now current, another file.
// Programs that delete their lock file compare its inode number with that of the name once they have the lock.
func (f *fileSystem) expireReplacedName(n *node, current *tree.Entry) {
	var parentID uint64
	var name string
	var isCached bool
	if f.runLocked(func() {
		parentID, name, isCached = n.Parent.ID, n.Name, current.FileID != n.Entry.FileID && !n.CachedAt.IsZero()
	}); isCached {
		f.server.EntryNotify(parentID, name)
	}
}

// adoptLockedVersion counts the lock as another open of h. The caller holds both locks of n.
func (n *node) adoptLockedVersion(current *tree.Entry, h *fileHandle) (needsEmptyCache bool) {
	ownBase := n.volume.bases.FindOwnBase(n.GetPath(), h.opener)
	switch e := n.edit; {
	case current.Stamp == n.Entry.Stamp:
	case e == nil || e.IsOnlyAppend():
		n.adoptVersion(current)
	case e.Size == 0 && ownBase == tree.Stamp{}:
		// The truncation of an open that waited for the lock takes effect now.
		n.Entry = *current
	default:
		return false
	}
	// The first read through a handle that only holds the lock, as that of flock(1) does, reaches the mount.
	if h.hasUnusedBase && h.isUnread && !h.isWritable && n.Entry.Size > 0 {
		return false
	}
	if h.isReadable {
		h.recordReadAccess()
		return h.needsEmptyCache()
	}
	if ownBase == (tree.Stamp{}) {
		h.base = current.Stamp
	}
	return false
}
