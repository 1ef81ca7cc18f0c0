//go:build linux

package mount

import (
	"context"
	"io/fs"
	"slices"
	"time"
)

// The kernel answers a stat from what a listing or a creation gave it, for up to cacheTimeout.
// A lock ends that, because its holder judges other files by the previous holder's saves, as SQLite does the size of a journal.

// withoutPages is the offset of an invalidation of only the attributes. That waits for no request.
const withoutPages = -1

// maxExactStats is the number of cached names whose stats by one thread get a quorum read within cacheTimeout.
const maxExactStats = 16

// cachedName is a file or a directory whose name the kernel was permitted to cache at a time.
type cachedName struct {
	node *node
	at   time.Time
}

// getRemainingTimeout returns how much longer the entry of n may be used without a quorum read. The caller holds the mutex.
func (n *node) getRemainingTimeout() time.Duration {
	// The kernel has one size for a trunk and its branches.
	if n.trunk != nil || len(n.branches) > 0 || n.volume != nil && n.fileType != fs.ModeSymlink && n.entry.readAt.Before(n.volume.lockedAt) {
		return 0
	}
	return n.entry.getRemainingTimeout()
}

// getAttributeTimeout is 0 if a stat of n must reach the mount, because a lookup does not say whether it is part of one.
// The caller holds the mutex.
func (n *node) getAttributeTimeout() time.Duration {
	if n.hasCachedName() || n.hasExpiredListing() || n.hasAdoptedVersion {
		return 0
	}
	return n.getRemainingTimeout()
}

// hasCachedName reports whether n is a file that the kernel may reach without a lookup. The caller holds the mutex.
func (n *node) hasCachedName() bool {
	return n.fileType.IsRegular() && time.Since(n.cachedAt) < cacheTimeout
}

// confirmCachedName precedes a stat of n. An editor compares its stat from before the open with a later one, so it needs the current
// version. Only a thread that asks about many files, as ls does, gets those of a listing.
func (f *fileSystem) confirmCachedName(ctx context.Context, n *node, threadID uint32) error {
	var isNeeded, isLost bool
	if f.runLocked(func() { isNeeded = n.hasCachedName() && n.isUnusedFile() }); !isNeeded || !f.threads.countExactStat(threadID, n.id) {
		return nil
	}
	if err := f.refreshNode(ctx, n, false); err != nil {
		return err
	}
	if f.runLocked(func() { isLost = !n.isAttached() && n.isUnusedFile() }); !isLost {
		return nil
	}
	// The kernel repeats no fstat of a descriptor with O_PATH.
	if isCurrent, err := f.refreshUnnamedFile(ctx, n); isCurrent || err != nil {
		return err
	}
	f.runLocked(func() { n.cachedAt = time.Time{} })
	f.threads.UpdateThread(threadID, func(sender *thread) { sender.repeatedStat = reopening{refusedID: n.id} })
	return errOutdatedNode
}

// countExactStat reports whether nodeID is among the first maxExactStats of a thread. The kernel repeats a refused call only once,
// so the node that the repetition has just looked up is not.
func (t *threadTable) countExactStat(threadID uint32, nodeID uint64) (isPermitted bool) {
	t.UpdateThread(threadID, func(sender *thread) {
		if time.Since(sender.firstStatAt) > cacheTimeout {
			sender.firstStatAt, sender.statNodeIDs = time.Now(), nil
		}
		if len(sender.statNodeIDs) < maxExactStats && !slices.Contains(sender.statNodeIDs, nodeID) {
			sender.statNodeIDs = append(sender.statNodeIDs, nodeID)
		}
		isPermitted = slices.Contains(sender.statNodeIDs, nodeID) && sender.repeatedStat.lookedUpID != nodeID
		sender.repeatedStat = reopening{}
	})
	return isPermitted
}

// recordCachedName needs the mutex.
func (n *node) recordCachedName() {
	if n.cachedAt = time.Now(); n.fileType.IsRegular() || n.isSubdirectory() {
		n.recordCachedAttributes()
	}
}

// recordCachedAttributes makes the next lock invalidate those of n. The caller holds the mutex.
func (n *node) recordCachedAttributes() {
	now := time.Now()
	n.volume.removeCachedNames(now.Add(-2 * cacheTimeout)) // The kernel's timeout begins when it has processed the reply.
	n.volume.cachedNames = append(n.volume.cachedNames, cachedName{n, now})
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
		f.invalidateAttributes(n)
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
