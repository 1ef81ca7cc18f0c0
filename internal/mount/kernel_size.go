//go:build linux

package mount

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// The reply to a lock has no attributes, so after an adoption the kernel asks for the size at the holder's next read or lseek.
// It discards a reply that any invalidation of the inode overtakes, and then uses the earlier size. So a lock stores the last byte
// of a file that has grown, which sets the size at once. Nothing lowers it in that way, so the mount avoids invalidations instead.

// kernelSize is the part of a node that keeps the kernel's size right under a lock.
type kernelSize struct {
	// refreshMutex is held while a lock updates the kernel, and attributeMutex while the lock of another file does.
	refreshMutex, attributeMutex sync.Mutex
	// hasUncachedAttributes means that the kernel asks for them at each use. attributeMutex guards it.
	hasUncachedAttributes bool

	// fileSystem.mutex guards the fields below. hasGrown means that the kernel may lack the end of an adopted version.
	hasGrown bool
	// hasMissedExtension means that this inode may lack the end of a change through another one.
	hasMissedExtension bool
	// adoptionCount includes such changes.
	adoptionCount uint64
	// shrunkAt is the last adoption of a shorter version, and pageReadAt the last cached read.
	shrunkAt, pageReadAt time.Time
}

// recordAdoptedSize needs the mutex.
func (k *kernelSize) recordAdoptedSize(previous, adopted int64) {
	k.adoptionCount++
	if k.hasGrown = k.hasGrown || adopted > previous; adopted < previous {
		k.shrunkAt = time.Now()
	}
}

// needsEmptyCache follows a lock through h, and reports whether its first read must reach the mount. The caller holds the mutex.
func (h *fileHandle) needsEmptyCache() bool {
	n := h.node
	if !h.isUnread || time.Since(n.shrunkAt) > tree.CacheTimeout || !h.hasReadLock() {
		return h.isUnread
	}
	// Another holder may be asking for the size. Its read would have counted for h too, had it come after this lock.
	if n.pageReadAt.After(n.shrunkAt) {
		h.recordRead()
	}
	return false
}

// updateKernel gives the kernel the size of n, and drops its pages if they are outdated or isForced. A concurrent lock waits for that,
// and does not repeat it. The caller holds no lock.
func (f *fileSystem) updateKernel(ctx context.Context, n *node, isForced bool) error {
	n.refreshMutex.Lock()
	defer n.refreshMutex.Unlock()
	var adoptionCount uint64
	var isOutdated, hasAdoptedVersion bool
	var shortInodes []*node
	f.runLocked(func() {
		adoptionCount, isOutdated, hasAdoptedVersion = n.adoptionCount, n.hasOutdatedPages, n.hasAdoptedVersion
		// In the inode that was extended, the stored byte could replace a concurrent mapped write.
		shortInodes = slices.DeleteFunc(n.listInodes(), func(inode *node) bool { return !n.hasGrown && !inode.hasMissedExtension })
	})
	if !isOutdated && !isForced {
		return nil
	}
	if len(shortInodes) > 0 {
		lastByte, offset, err := f.readLastByte(ctx, n)
		if err != nil {
			return err
		}
		// Otherwise a concurrent read would get the zeros behind the earlier end.
		f.invalidatePages(n)
		for _, inode := range shortInodes {
			f.server.InodeNotifyStoreCache(inode.ID, offset, lastByte)
		}
	}
	f.invalidatePages(n)
	n.attributeMutex.Lock()
	n.hasUncachedAttributes = hasAdoptedVersion
	n.attributeMutex.Unlock()
	f.runLocked(func() {
		if n.adoptionCount == adoptionCount {
			n.hasOutdatedPages, n.hasGrown = false, false
			for _, inode := range shortInodes {
				inode.hasMissedExtension = false
			}
		}
	})
	return nil
}

// readLastByte includes the unsaved changes of n. It returns no byte for an empty file.
func (f *fileSystem) readLastByte(ctx context.Context, n *node) (lastByte []byte, offset int64, _ error) {
	if err := n.acquireLock(ctx); err != nil {
		return nil, 0, err
	}
	defer n.releaseLock()
	var version *content.Version
	f.runLocked(func() { version, offset = n.Entry.Content, n.getSize()-1 })
	switch lastByte = make([]byte, 1); {
	case offset >= 0 && n.edit != nil:
		return lastByte, offset, n.edit.Draft.ReadAt(ctx, lastByte, offset)
	case offset >= 0 && version != nil:
		return lastByte, offset, version.ReadAt(ctx, lastByte, offset)
	default:
		return nil, 0, nil
	}
}

// invalidateAttributes makes the next stat of n reach the mount.
func (f *fileSystem) invalidateAttributes(n *node) {
	n.attributeMutex.Lock()
	defer n.attributeMutex.Unlock()
	if !n.hasUncachedAttributes {
		f.invalidateInodes(n, withoutPages)
	}
}
