//go:build linux

package tree

import (
	"slices"
	"time"
)

// cachedName is a file or a directory whose name the kernel was permitted to cache at a time.
type cachedName struct {
	// nodeID does not keep a forgotten node in memory.
	nodeID uint64
	at     time.Time
}

// HasCachedName reports whether n is a file that the kernel may reach without a lookup. The caller holds the mutex.
func (n *Node) HasCachedName() bool {
	return n.FileType.IsRegular() && time.Since(n.CachedAt) < CacheTimeout
}

// RecordCachedName follows a reply that lets the kernel use the name of n without a lookup. The caller holds the mutex.
func (n *Node) RecordCachedName() {
	if n.CachedAt = time.Now(); n.FileType.IsRegular() || n.IsSubdirectory() {
		n.RecordCachedAttributes()
	}
}

// RecordCachedAttributes makes the next lock invalidate those of n. The caller holds the mutex.
func (n *Node) RecordCachedAttributes() {
	now := time.Now()
	n.volume.RemoveCachedNames(now.Add(-2 * CacheTimeout)) // The kernel's timeout begins when it has processed the reply.
	n.volume.cachedNames = append(n.volume.cachedNames, cachedName{n.ID, now})
}

// RemoveCachedNames forgets those from before a time. The caller holds the mutex.
func (v *Volume) RemoveCachedNames(before time.Time) {
	count, _ := slices.BinarySearchFunc(v.cachedNames, before, func(name cachedName, t time.Time) int { return name.at.Compare(t) })
	v.cachedNames = v.cachedNames[count:]
}

// RecordLock follows the grant of a lock at now. It returns the nodes whose attributes the kernel may have. The caller holds the mutex.
func (v *Volume) RecordLock(now time.Time) (cached []*Node) {
	v.LockedAt = now
	v.RemoveCachedNames(now.Add(-2 * CacheTimeout))
	for _, name := range v.cachedNames {
		if n := v.tree.nodes[name.nodeID]; n != nil {
			cached = append(cached, n)
		}
	}
	return cached
}

// RefuseCachedName follows a read that did not find the unused file or the directory n under its name.
// If the kernel may have reached n by that name, it makes the kernel look it up again.
// It does so once, because a descriptor with O_PATH reaches n too.
func (n *Node) RefuseCachedName() error {
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	if time.Since(n.CachedAt) > 2*CacheTimeout || n.CachedAt.After(n.volume.LockedAt) {
		return nil
	}
	n.CachedAt = time.Time{}
	return ErrOutdatedNode
}
