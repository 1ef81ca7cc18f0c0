//go:build linux

package mount

import (
	"slices"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// The kernel sends the process ID 0 for all processes outside the mount's PID namespace, so those of one user share one base.
// A read cannot advance that, because the reader may be a viewer beside an outdated editor. It does so only after a conflict,
// or under a lock that was taken since.
//
// A close and a direct write do name their process, by its lock owner. So a close gives that owner a base for what it has read,
// which applies to its saves in place, and to the renames of files that it has saved. An owner is a kernel address, which a later
// process may get. So its base can only add a conflict.

// maxOwnerBases bounds those of one path, because the mount cannot tell which owners have ended.
const maxOwnerBases = 32

// recordHiddenLock follows each grant of l.
func (t *baseTable) recordHiddenLock(l *ownedLock) {
	if _, isKnown := t.hiddenLocks[l]; !isKnown && l.wasExclusive && l.holder.locker.IsHidden() {
		t.lockEpoch++
		t.hiddenLocks[l] = t.lockEpoch
	}
}

// precedesLock reports whether a hidden process of the user of b has taken an exclusive lock since b was set, and holds it.
func (t *baseTable) precedesLock(b *base) bool {
	for l, epoch := range t.hiddenLocks {
		if epoch > b.lockEpoch && l.holder.locker.UserID == b.holder.UserID {
			return true
		}
	}
	return false
}

// resistsRead reports whether own, which may be nil, is a shared base that a read of another version must leave.
func (t *baseTable) resistsRead(own *base) bool {
	return own != nil && own.holder.IsHidden() && !own.isHint && own.stamp != unknownBase && !t.precedesLock(own)
}

// findOtherHiddenBase returns a base other than current that some hidden process of userID has, or zero.
func (t *baseTable) findOtherHiddenBase(path string, userID uint32, current tree.Stamp) tree.Stamp {
	for _, b := range t.getBases(path) {
		if b.holder.IsHidden() && b.holder.UserID == userID && !b.isHint && b.stamp != current {
			return b.stamp
		}
	}
	return tree.Stamp{}
}

// findOwnerBase returns zero if only the shared base applies.
func (t *baseTable) findOwnerBase(path string, owner procfs.Process) tree.Stamp {
	if owner.IsLockOwner() {
		if own := findBaseOf(t.getBases(path), t.getHolder(owner)); own != nil && !t.precedesLock(own) {
			return own.stamp
		}
	}
	return tree.Stamp{}
}

// recordOwnerRead follows a close by owner of a handle that has read seen.
func (t *baseTable) recordOwnerRead(path string, owner procfs.Process, seen tree.Stamp) {
	reader := t.getHolder(owner)
	t.updateBases(path, func(bases []base) []base {
		*takeBaseOf(&bases, reader) = base{holder: reader, stamp: seen, hasRead: true, lockEpoch: t.lockEpoch}
		if index := slices.IndexFunc(bases, func(b base) bool { return b.holder.IsLockOwner() }); len(bases) > maxOwnerBases {
			return slices.Delete(bases, index, index+1)
		}
		return bases
	})
}

// recordHiddenConflict follows a refused change by p, which may have been owner. The next read then gives the shared base.
func (t *baseTable) recordHiddenConflict(path string, p, owner procfs.Process) {
	if !p.IsHidden() {
		return
	}
	shared := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		own := takeBaseOf(&bases, shared)
		own.stamp, own.isHint, own.isSaver = unknownBase, false, false
		return slices.DeleteFunc(bases, func(b base) bool { return owner.IsLockOwner() && b.holder.Process == owner })
	})
}

// recordOwnerClose precedes the save at a close of h by owner, which is zero unless the process is hidden. The caller holds the mutex.
func (h *fileHandle) recordOwnerClose(owner procfs.Process) {
	n := h.node
	if !owner.IsLockOwner() {
		return
	}
	if e := n.edit; e != nil && h.changedEdit == e && !e.lockOwner.IsLockOwner() {
		e.lockOwner = owner
	}
	// The late close of an earlier version must undo neither a reload nor this mount's save by rename.
	isLatest := n.IsAttached() || !n.IsUnlinked && n.volume.bases.findOwnerBase(n.GetPath(), owner) == tree.Stamp{}
	if h.hasRead && h.base == n.Entry.Stamp && isLatest {
		n.volume.bases.recordOwnerRead(n.GetPath(), owner, h.base)
	}
}

// applyOwnerBase precedes a commit of the edit of n, whose writer is known only by now. The caller holds both locks.
func (n *node) applyOwnerBase() {
	e := n.edit
	hasRead := slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.hasRead && h.changedEdit == e })
	if e.isAppend || hasRead || !n.Entry.IsStored() || n.trunk != nil {
		return
	}
	if own := n.volume.bases.findOwnerBase(n.GetPath(), e.lockOwner); own != (tree.Stamp{}) {
		e.isOutdated = e.isOutdated || own != n.Entry.Stamp
	}
}
