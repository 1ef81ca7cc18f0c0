//go:build linux

package mount

import "slices"

// A file that was opened before and after another mount's save has two inodes in the kernel. A lock gives both the same version,
// and then joins their handles in one node, so that each reads what the others write. Each inode keeps its own pages.
// A write must not wait for the pages of another inode while it holds one of its own, so the later handle has direct I/O.

// hasEarlierHandle reports whether opener has another version of the file n open. The caller holds the mutex.
func (n *node) hasEarlierHandle(opener process) bool {
	isOwn := func(h *fileHandle) bool { return h.opener == opener }
	isOwnAndJoined := func(h *fileHandle) bool { return isOwn(h) && h.kernelNode != n }
	return slices.ContainsFunc(n.handles, isOwnAndJoined) || slices.ContainsFunc(n.parent.detachedFiles, func(earlier *node) bool {
		return earlier != n && earlier.entry.fileID == n.entry.fileID && slices.ContainsFunc(earlier.handles, isOwn)
	})
}

// joinNodes moves the handles of nodes to the latest one, unless they differ or are in use. The caller holds the mutex.
func (f *fileSystem) joinNodes(nodes []*node) {
	target := slices.MaxFunc(nodes, func(a, b *node) int { return int(a.id - b.id) })
	_, hasShownID := target.volume.shownIDs[target.entry.fileID]
	acquireIdleNode := func(n *node) bool {
		isPlain := n.edit == nil && n.failure == nil && n.trunk == nil && len(n.branches) == 0 && !n.isUnlinked && len(n.handles) > 0
		return isPlain && n.entry.stamp == target.entry.stamp && n.tryAcquireLock()
	}
	if len(nodes) == 1 || hasShownID || !f.supportsDirectIO() || !acquireIdleNode(target) {
		return
	}
	defer target.releaseLock()
	for _, n := range nodes {
		if n == target || n.isAttached() || !acquireIdleNode(n) {
			continue
		}
		for _, h := range n.handles {
			// The kernel may forget the inode of target before such a handle ends.
			if h.kernelNode != n {
				f.forgetNode(n, 1)
			}
			target.lookupCount++
			h.node, h.kernelNode.joinedNode = target, target
		}
		target.handles, n.handles = append(target.handles, n.handles...), nil
		target.hasPages, target.hasOutdatedPages = target.hasPages || n.hasPages, target.hasOutdatedPages || n.hasOutdatedPages
		n.releaseLock()
	}
}

// listInodes returns the kernel's nodes that may have pages of n. The caller holds the mutex.
func (n *node) listInodes() []*node {
	inodes := []*node{n}
	for _, h := range n.handles {
		if n.trunk == nil && !slices.Contains(inodes, h.kernelNode) {
			inodes = append(inodes, h.kernelNode)
		}
	}
	return inodes
}

// shareChange follows a change through h of length bytes at offset, or with 0 of any. It drops them from the other inodes of its node.
// The caller holds no lock.
func (f *fileSystem) shareChange(h *fileHandle, offset, length int64, isMapped bool) {
	var others []*node
	mayWait := h.hasDirectWrites && !isMapped
	f.runLocked(func() {
		if n := h.node; n.trunk == nil {
			others = slices.DeleteFunc(n.listInodes(), func(inode *node) bool { return inode == h.kernelNode })
			// The next lock must not return before those pages are gone.
			n.hasOutdatedPages = n.hasOutdatedPages || len(others) > 0 && !mayWait
		}
	})
	for _, inode := range others {
		if mayWait {
			f.server.InodeNotify(inode.id, offset, length)
		} else {
			f.server.InodeNotify(inode.id, withoutPages, 0)
			go f.server.InodeNotify(inode.id, offset, length)
		}
	}
}
