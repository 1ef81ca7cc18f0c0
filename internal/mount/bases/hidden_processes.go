//go:build linux

package bases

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

// hiddenLock is an exclusive lock that a hidden process of userID has taken when Table.lockEpoch became epoch.
type hiddenLock struct{ epoch, userID uint32 }

// RecordExclusiveLock follows each grant of an exclusive lock to locker. lockID is any value that identifies the lock.
func (t *Table) RecordExclusiveLock(lockID any, locker procfs.Process) {
	if _, isKnown := t.hiddenLocks[lockID]; !isKnown && locker.IsHidden() {
		t.lockEpoch++
		t.hiddenLocks[lockID] = hiddenLock{t.lockEpoch, locker.UserID}
	}
}

// RecordUnlock follows the end of a lock.
func (t *Table) RecordUnlock(lockID any) { delete(t.hiddenLocks, lockID) }

// precedesLock reports whether a hidden process of the user of b has taken an exclusive lock since b was set, and holds it.
func (t *Table) precedesLock(b *base) bool {
	for _, l := range t.hiddenLocks {
		if l.epoch > b.lockEpoch && l.userID == b.holder.UserID {
			return true
		}
	}
	return false
}

// resistsRead reports whether own, which may be nil, is a shared base that a read of another version must leave.
func (t *Table) resistsRead(own *base) bool {
	return own != nil && own.holder.IsHidden() && !own.isHint() && own.stamp != unknownBase && !t.precedesLock(own)
}

// FindOtherHiddenBase returns a base other than current that some hidden process of userID has, or zero.
func (t *Table) FindOtherHiddenBase(path string, userID uint32, current tree.Stamp) tree.Stamp {
	for _, b := range t.getBases(path) {
		if b.holder.IsHidden() && b.holder.UserID == userID && !b.isHint() && b.stamp != current {
			return b.stamp
		}
	}
	return tree.Stamp{}
}

// FindOwnerBase returns zero if only the shared base applies.
func (t *Table) FindOwnerBase(path string, owner procfs.Process) tree.Stamp {
	if owner.IsLockOwner() {
		if own := findBaseOf(t.getBases(path), t.getHolder(owner)); own != nil && !t.precedesLock(own) {
			return own.stamp
		}
	}
	return tree.Stamp{}
}

// RecordOwnerRead follows a close by owner of a handle that has read seen.
func (t *Table) RecordOwnerRead(path string, owner procfs.Process, seen tree.Stamp) {
	reader := t.getHolder(owner)
	t.updateBases(path, func(bases []base) []base {
		*takeBaseOf(&bases, reader) = base{holder: reader, stamp: seen, state: stateRead, lockEpoch: t.lockEpoch}
		if index := slices.IndexFunc(bases, func(b base) bool { return b.holder.IsLockOwner() }); len(bases) > maxOwnerBases {
			return slices.Delete(bases, index, index+1)
		}
		return bases
	})
}

// RecordHiddenConflict follows a refused change by p, which may have been owner. The next read then gives the shared base.
func (t *Table) RecordHiddenConflict(path string, p, owner procfs.Process) {
	if !p.IsHidden() {
		return
	}
	shared := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		own := takeBaseOf(&bases, shared)
		own.applyEvent(eventSave)
		own.stamp, own.isSaver = unknownBase, false
		return slices.DeleteFunc(bases, func(b base) bool { return owner.IsLockOwner() && b.holder.Process == owner })
	})
}
