//go:build linux

package mount

import (
	"context"
	"io/fs"
	"time"

	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// The kernel answers a stat from what a listing or a creation gave it, for up to tree.CacheTimeout.
// A lock ends that, because its holder judges other files by the previous holder's saves, as SQLite does the size of a journal.

// withoutPages is the offset of an invalidation of only the attributes. That waits for no request.
const withoutPages = -1

// getRemainingTimeout returns how much longer the entry of n may be used without a quorum read. The caller holds the mutex.
func (n *node) getRemainingTimeout() time.Duration {
	// The kernel has one size for a trunk and its branches.
	if n.trunk != nil || len(n.branches) > 0 || n.volume != nil && n.FileType != fs.ModeSymlink && n.Entry.ReadAt.Before(n.volume.LockedAt) {
		return 0
	}
	return n.Entry.GetRemainingTimeout()
}

// getAttributeTimeout is 0 if a stat of n must reach the mount, because a lookup does not say whether it is part of one.
// The caller holds the mutex.
func (n *node) getAttributeTimeout() time.Duration {
	if n.HasCachedName() || n.HasExpiredListing() || n.hasAdoptedVersion {
		return 0
	}
	return n.getRemainingTimeout()
}

// confirmCachedName precedes a stat of n. An editor compares its stat from before the open with a later one, so it needs the current
// version. Only a thread that asks about many files, as ls does, gets those of a listing.
func (f *fileSystem) confirmCachedName(ctx context.Context, n *node, threadID uint32) error {
	var isNeeded, isLost bool
	var path string
	f.runLocked(func() {
		if isNeeded = n.HasCachedName() && n.isUnusedFile(); isNeeded {
			path = n.GetPath()
		}
	})
	if !isNeeded || !f.threads.countExactStat(threadID, path, n.ID) {
		return nil
	}
	defer f.threads.excludeWait(threadID, time.Now())
	if err := f.refreshNode(ctx, n, false); err != nil {
		return err
	}
	if f.runLocked(func() { isLost = !n.IsAttached() && n.isUnusedFile() }); !isLost {
		return nil
	}
	// The kernel repeats no fstat of a descriptor with O_PATH.
	if isCurrent, err := f.refreshUnnamedFile(ctx, n); isCurrent || err != nil {
		return err
	}
	f.runLocked(func() { n.CachedAt = time.Time{} })
	f.threads.UpdateThread(threadID, func(sender *thread) { sender.repeatedStat = reopening{refusedID: n.ID} })
	return tree.ErrOutdatedNode
}

// expireAttributes follows the grant of l through h. It makes the next stat of each other file that the holder can reach read its name.
// It invalidates a name only if it is known to be outdated, because that also ends any bind mount on it.
func (f *fileSystem) expireAttributes(ctx context.Context, h *fileHandle, l *locks.Lock) error {
	v, isOpenByName := f.getHandleNode(h).volume, map[*node]bool{}
	var lockedAt time.Time
	f.runLocked(func() {
		lockedAt = time.Now()
		for _, open := range f.fileHandles {
			if open.node.volume == v && open.isReadable && l.Holder.IsCaller(open.opener) {
				isOpenByName[open.node] = false
			}
		}
		for _, cached := range v.RecordLock(lockedAt) {
			n := asNode(cached)
			isOpenByName[n] = len(n.handles) > 0 && n.edit == nil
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
	f.runLocked(func() { v.RemoveCachedNames(lockedAt) })
	return nil
}

func (f *fileSystem) expireLostName(n *node) {
	var parentID uint64
	var name string
	var isLost bool
	if f.runLocked(func() { parentID, name, isLost = n.Parent.ID, n.Name, !n.IsAttached() && !n.IsUnlinked }); isLost {
		f.server.EntryNotify(parentID, name)
	}
}
