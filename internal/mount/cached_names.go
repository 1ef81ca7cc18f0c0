//go:build linux

package mount

import (
	"context"
	"slices"
	"time"
)

// The kernel answers a stat from what a listing or a creation gave it, for up to cacheTimeout.
// A lock ends that, because its holder judges other files by the previous holder's saves, as SQLite does the size of a journal.

// withoutPages is the offset of an invalidation of only the attributes. That waits for no request.
const withoutPages = -1

// cachedName is a file or a directory whose name the kernel was permitted to cache at a time.
type cachedName struct {
	node *node
	at   time.Time
}

// getRemainingTimeout returns how much longer the entry of n may be used without a quorum read. The caller holds the mutex.
func (n *node) getRemainingTimeout() time.Duration {
	// The kernel has one size for a trunk and its branches.
	if n.trunk != nil || len(n.branches) > 0 || (n.fileType.IsRegular() || n.isSubdirectory()) && n.entry.readAt.Before(n.volume.lockedAt) {
		return 0
	}
	return n.entry.getRemainingTimeout()
}

// recordCachedName needs the mutex.
func (n *node) recordCachedName() {
	if n.cachedAt = time.Now(); n.fileType.IsRegular() || n.isSubdirectory() {
		n.volume.removeCachedNames(n.cachedAt.Add(-2 * cacheTimeout)) // The kernel's timeout begins when it has processed the reply.
		n.volume.cachedNames = append(n.volume.cachedNames, cachedName{n, n.cachedAt})
	}
}

func (v *volume) removeCachedNames(before time.Time) {
	count, _ := slices.BinarySearchFunc(v.cachedNames, before, func(name cachedName, t time.Time) int { return name.at.Compare(t) })
	clear(v.cachedNames[:count])
	v.cachedNames = v.cachedNames[count:]
}

// expireAttributes follows the grant of l through h. It makes the next stat of each other file that the holder can reach read its name.
// It invalidates a name only if it is known to be outdated, because that also ends any bind mount on it.
func (f *fileSystem) expireAttributes(ctx context.Context, h *fileHandle, l *ownedLock) error {
	v, isOpenByName := f.getHandleNode(h).volume, map[*node]bool{}
	var lockedAt time.Time
	f.runLocked(func() {
		lockedAt = time.Now()
		v.lockedAt = lockedAt
		for _, open := range f.fileHandles {
			if open.node.volume == v && open.isReadable && l.holder.isCaller(open.opener) {
				isOpenByName[open.node] = false
			}
		}
		v.removeCachedNames(lockedAt.Add(-2 * cacheTimeout))
		for _, name := range v.cachedNames {
			isOpenByName[name.node] = len(name.node.handles) > 0 && name.node.edit == nil
		}
		for _, locked := range f.listLockedNodes(h.node, l) {
			delete(isOpenByName, locked)
		}
	})
	for n, isOpen := range isOpenByName {
		f.invalidateInodes(n, withoutPages)
		// An open file keeps its version, and a request does not tell its fstat from a stat of its name.
		if isOpen {
			if err := f.refreshNode(ctx, n, false); err != nil {
				return err
			}
			f.expireLostName(n)
		}
	}
	// Until now, a concurrent lock has had to expire the same names.
	f.runLocked(func() { v.removeCachedNames(lockedAt) })
	return nil
}

func (f *fileSystem) expireLostName(n *node) {
	var parentID uint64
	var name string
	var isLost bool
	if f.runLocked(func() { parentID, name, isLost = n.parent.id, n.name, !n.isAttached() && !n.isUnlinked }); isLost {
		f.server.EntryNotify(parentID, name)
	}
}

// refuseCachedName follows a read that did not find the unused file or the directory n under its name.
// If the kernel may have reached n by that name, it makes the kernel look it up again.
// It does so once, because a descriptor with O_PATH reaches n too.
func (f *fileSystem) refuseCachedName(n *node) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(n.cachedAt) > 2*cacheTimeout || n.cachedAt.After(n.volume.lockedAt) {
		return nil
	}
	n.cachedAt = time.Time{}
	return errOutdatedNode
}
