//go:build linux

package mount

import (
	"cmp"
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// Two users' overwrites of one file must not mix, but the kernel cannot give an open handle another inode.
// So one user's handles move to a branch: a node that the kernel does not know. Only handles with direct I/O can, because the
// pages stay with the kernel's node. Whoever opens a file beside another user's writable handle gets such a handle.

// getHandleNode returns the node that serves h, which may change while its lock is not held.
func (f *fileSystem) getHandleNode(h *fileHandle) *node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return h.node
}

// acquireHandleNode returns the node that serves h, with its lock held.
func (f *fileSystem) acquireHandleNode(ctx context.Context, h *fileHandle) (*node, error) {
	for {
		n := f.getHandleNode(h)
		if err := n.acquireLock(ctx); err != nil {
			return nil, err
		}
		if f.getHandleNode(h) == n {
			return n, nil
		}
		n.releaseLock()
	}
}

// getUserNode returns the node that serves the requests of userID for nodeID. Calls such as fstat and fchmod name no handle.
func (f *fileSystem) getUserNode(nodeID uint64, userID uint32) *node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	n := asNode(f.tree.FindNode(nodeID))
	if n == nil {
		return nil
	}
	isJoined := func(h *fileHandle) bool { return h.kernelNode == n }
	if len(n.handles) == 0 && n.joinedNode != nil && slices.ContainsFunc(n.joinedNode.handles, isJoined) {
		return n.joinedNode
	}
	isOwnWriter := func(h *fileHandle) bool { return h.isWritable && h.opener.UserID == userID }
	for _, branch := range slices.Backward(n.branches) {
		if slices.ContainsFunc(branch.handles, isOwnWriter) && !slices.ContainsFunc(n.handles, isOwnWriter) {
			return branch
		}
	}
	return n
}

func (n *node) getKernelNode() *node { return cmp.Or(n.trunk, n) }

// canBranch reports whether all handles of n belong to its own inode. The caller holds the mutex.
func (n *node) canBranch() bool { return n.trunk == nil && len(n.listInodes()) == 1 }

// hasChangesIn reports whether e may contain bytes that h has written. The caller holds the mutex.
func (h *fileHandle) hasChangesIn(e *edit) bool { return h.changedEdit == e && !h.hasPendingTruncation }

// separateUsers precedes a change through h to a node with another user's edit. Afterwards the node of h has no edit.
// It returns false if neither user can move. The caller holds both locks of the node, and then also holds that of a new node of h.
func (f *fileSystem) separateUsers(h *fileHandle) (isSeparated bool) {
	n, e := h.node, h.node.edit
	var own, others []*fileHandle
	for _, open := range n.handles {
		switch isOwn := open.opener.UserID == h.opener.UserID; {
		case isOwn && open.hasChangesIn(e):
			return false
		case isOwn && open.isWritable:
			own = append(own, open)
		case open.hasChangesIn(e), open.isWritable && open.opener.UserID == e.owner.opener.UserID:
			others = append(others, open)
		}
	}
	usesPages := func(open *fileHandle) bool { return !open.hasDirectWrites }
	switch {
	case !n.canBranch():
		return false
	case !slices.ContainsFunc(own, usesPages):
		f.addBranch(n, own).tryAcquireLock()
	case !slices.ContainsFunc(others, usesPages) && len(e.fence.ListFencingLocks()) == 0:
		// An edit under a lock stays, because the unlock finds it by its node.
		branch := f.addBranch(n, others)
		if branch.edit, branch.writerLockedIDs, n.edit = e, n.writerLockedIDs, nil; branch.isEditAbandoned() {
			go f.finishEdit(branch)
		}
	default:
		return false
	}
	// Whichever save is first, the name then has that version.
	n.DetachFromParent()
	return true
}

// hasOtherAppender reports whether a process other than opener has n open with O_APPEND. The caller holds the mutex.
func (n *node) hasOtherAppender(opener procfs.Process) bool {
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.isAppend && h.opener != opener })
}

// wouldDivertAppends reports whether an overwrite through h is certain to conflict, and can spare another process's appends that.
// They would share its edit, and follow the node into the conflict copy. The caller holds both locks.
func (h *fileHandle) wouldDivertAppends() bool {
	n := h.node
	hasOnlyOthersAppends := n.edit == nil || n.edit.IsOnlyAppend() && h.changedEdit != n.edit
	return n.canBranch() && h.hasDirectWrites && n.hasOtherAppender(h.opener) && hasOnlyOthersAppends &&
		h.base != n.Entry.Stamp && n.volume.bases.FindOwnBase(n.GetPath(), h.opener) != n.Entry.Stamp
}

// addBranch moves handles from trunk to a new node with the same stored version. The caller holds both locks of trunk.
func (f *fileSystem) addBranch(trunk *node, handles []*fileHandle) *node {
	branch := f.addNode(trunk.volume, nil, "", trunk.Entry)
	branch.Parent, branch.Name, branch.creation, branch.failure = trunk.Parent, trunk.Name, trunk.creation, trunk.failure
	branch.trunk, branch.handles, trunk.branches = trunk, handles, append(trunk.branches, branch)
	// The kernel takes the size of its one inode from the writes to either node.
	trunk.hasAdoptedVersion, trunk.hasOutdatedSize, trunk.shownSize = true, true, unknownSize
	for _, h := range handles {
		h.node = branch
	}
	trunk.Parent.UpdateDetachedFiles(branch.Node)
	trunk.handles = slices.DeleteFunc(trunk.handles, func(h *fileHandle) bool { return h.node == branch })
	return branch
}

// removeUnusedBranch does nothing unless n is a branch with neither a handle nor an edit. The caller holds the mutex.
func (f *fileSystem) removeUnusedBranch(n *node) {
	if n.trunk != nil && len(n.handles) == 0 && n.edit == nil {
		n.trunk.branches = slices.DeleteFunc(n.trunk.branches, func(branch *node) bool { return branch == n })
		n.RemoveReferences(0)
	}
}

// takeEmptyEdit precedes a change through h to an edit that other users have at most truncated, as a shell does for sudo.
// Their close must not publish a part of this user's save, and their own save must still begin empty. The caller holds both locks.
func (h *fileHandle) takeEmptyEdit() {
	e := h.node.edit
	if e.owner != nil && e.owner.opener.UserID != h.opener.UserID {
		clear(e.Writers)
	}
	for _, other := range h.node.handles {
		if other.opener.UserID != h.opener.UserID && other.changedEdit == e {
			other.hasPendingTruncation = true
		}
	}
}
