//go:build linux

package mount

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// A file that was opened before and after another mount's save has two inodes in the kernel. A lock gives both the same version,
// and then joins their handles in one node, so that each reads what the others write. Each inode keeps its own pages.
// A write must not wait for the pages of another inode while it holds one of its own, so the later handle has direct I/O.

const invalidationTimeout = 5 * time.Second

// hasEarlierHandle reports whether opener has another version of the file n open. The caller holds the mutex.
func (n *node) hasEarlierHandle(opener procfs.Process) bool {
	isOwn := func(h *fileHandle) bool { return h.opener == opener }
	isOwnAndJoined := func(h *fileHandle) bool { return isOwn(h) && h.kernelNode != n }
	return slices.ContainsFunc(n.handles, isOwnAndJoined) || slices.ContainsFunc(n.Parent.DetachedFiles, func(earlier *tree.Node) bool {
		return earlier != n.Node && earlier.Entry.FileID == n.Entry.FileID && slices.ContainsFunc(asNode(earlier).handles, isOwn)
	})
}

// joinLockedNodes follows the open of h, which may be under a lock on another node of its file. The caller holds the mutex.
func (f *fileSystem) joinLockedNodes(h *fileHandle) {
	for l := range h.node.volume.locks.ListLocks() {
		if l.IsHeld() && l.Key.FileID == h.node.Entry.FileID && l.Handle != nil && l.Holder.IsCaller(h.opener) {
			f.joinNodes(f.listLockedNodes(h.node, l))
		}
	}
}

// joinNodes moves the handles of nodes to the latest one, unless they differ or are in use. The caller holds the mutex.
func (f *fileSystem) joinNodes(nodes []*node) {
	target := slices.MaxFunc(nodes, func(a, b *node) int { return int(a.ID - b.ID) })
	acquireIdleNode := func(n *node) bool {
		isPlain := n.edit == nil && n.failure == nil && n.trunk == nil && len(n.branches) == 0 && !n.IsUnlinked && len(n.handles) > 0
		return isPlain && n.Entry.Stamp == target.Entry.Stamp && n.tryAcquireLock()
	}
	if len(nodes) == 1 || target.HasShownID() || !f.supportsDirectIO() || !acquireIdleNode(target) {
		return
	}
	defer target.releaseLock()
	for _, n := range nodes {
		if n == target || n.IsAttached() || !acquireIdleNode(n) {
			continue
		}
		for _, h := range n.handles {
			// The kernel may forget the inode of target before such a handle ends.
			if h.kernelNode != n {
				n.RemoveReferences(1)
			}
			target.LookupCount++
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

// listOtherInodes returns those of the node of h through which h does not write. The caller holds the mutex.
func (h *fileHandle) listOtherInodes() []*node {
	if h.node.trunk != nil {
		return nil
	}
	return slices.DeleteFunc(h.node.listInodes(), func(inode *node) bool { return inode == h.kernelNode })
}

// mayWaitFor reports whether a change through h can wait for the pages of inode. A cached write holds one of its own, so those wait
// in the order of the IDs. An invalidation waits for a mapped write, which therefore waits for none.
func (c *modification) mayWaitFor(h *fileHandle, inode *node) bool {
	return !c.isMapped() && (h.hasDirectWrites || h.kernelNode.ID < inode.ID)
}

// collectOtherPages precedes a change through h. A changed page of another inode's mapping would later overwrite it.
// The caller holds no lock.
func (f *fileSystem) collectOtherPages(h *fileHandle, change *modification) {
	var others []*node
	f.runLocked(func() { others = h.listOtherInodes() })
	for _, inode := range others {
		if change.mayWaitFor(h, inode) {
			f.runInvalidation(func() { f.server.InodeNotify(inode.ID, change.offset, change.length) })
		}
	}
}

// runInvalidation waits for at most invalidationTimeout. The kernel writes no page of an inode during its truncation,
// so the truncations of two inodes can wait for each other.
func (f *fileSystem) runInvalidation(invalidate func()) {
	ctx, cancel := context.WithTimeout(f.lifetime, invalidationTimeout)
	defer cancel()
	_ = runInBackground(ctx, func() error { invalidate(); return nil }) // It continues after the timeout.
}

// recordExtension follows a change to the draft of the node of h, before the edit has its size. The caller holds the lock of that node.
func (f *fileSystem) recordExtension(ctx context.Context, h *fileHandle, change *modification) {
	e, hasOtherInodes := h.node.edit, false
	if e.Draft.GetSize() <= e.Size {
		return
	}
	if f.runLocked(func() { hasOtherInodes = len(h.listOtherInodes()) > 0 }); hasOtherInodes {
		// The change has succeeded. After a failed read, the other inodes get the size with their next attributes.
		if lastByte, offset := make([]byte, 1), e.Draft.GetSize()-1; e.Draft.ReadAt(ctx, lastByte, offset) == nil {
			change.lastByte, change.lastOffset = lastByte, offset
		}
	}
}

// shareChange follows a change through h. It drops its range, or without one all pages, from the other inodes of its node.
// The caller holds no lock.
func (f *fileSystem) shareChange(h *fileHandle, change *modification) {
	var others []*node
	f.runLocked(func() {
		others = h.listOtherInodes()
		for _, inode := range others {
			inode.unsharedChanges = append(inode.unsharedChanges, change)
			// The next lock must not return before those pages are gone.
			h.node.hasOutdatedPages = h.node.hasOutdatedPages || !change.mayWaitFor(h, inode)
			if change.lastByte != nil && !change.mayWaitFor(h, inode) {
				inode.hasMissedExtension = true
				h.node.adoptionCount++
			}
		}
	})
	for _, inode := range others {
		invalidate := func() {
			f.server.InodeNotify(inode.ID, change.offset, change.length)
			f.runLocked(func() {
				inode.unsharedChanges = slices.DeleteFunc(inode.unsharedChanges, func(other *modification) bool { return other == change })
			})
		}
		if change.mayWaitFor(h, inode) {
			f.runInvalidation(func() {
				// A page fault, a writeback and sendfile end at the kernel's size without asking. See updateKernel.
				if change.lastByte != nil {
					f.server.InodeNotifyStoreCache(inode.ID, change.lastOffset, change.lastByte)
				}
				invalidate()
			})
		} else {
			f.server.InodeNotify(inode.ID, withoutPages, 0)
			go invalidate()
		}
	}
}

// undoesOtherChange reports whether c is a mapped write of pages that lack a change through another inode. The caller holds the mutex.
func (c *modification) undoesOtherChange(h *fileHandle) bool {
	return c.isMapped() && slices.ContainsFunc(h.kernelNode.unsharedChanges, func(other *modification) bool {
		return other.offset < c.offset+c.length && c.offset < other.offset+other.length
	})
}
