//go:build linux

package bases

import (
	"syscall"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// RecordFailure follows a failed save by p of its change to stored, or with ESTALE a conflict.
func (t *Table) RecordFailure(path string, p procfs.Process, stored tree.Stamp, failure syscall.Errno) {
	saver := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		if own := findBaseOf(bases, saver); own != nil && (own.stamp == stored || failure == syscall.ESTALE) {
			own.failure, own.isFailureInherited = failure, false
		}
		return bases
	})
}

// isTemporary reports whether the failure of b concerns a file that was written without a read.
func (b *base) isTemporary() bool { return b.origin != nil || b.isFailureInherited }

// FindLostChange returns the error, or 0, with which a change by userID to stored has failed. stored is zero for an absent path.
func (t *Table) FindLostChange(path string, userID uint32, stored tree.Stamp) syscall.Errno {
	for _, b := range t.getBases(path) {
		isSameFile := b.stamp == stored || stored == tree.Stamp{} && b.stamp.ContentVersion == 0
		if b.failure != 0 && b.failure != syscall.ESTALE && b.holder.UserID == userID && b.isTemporary() && isSameFile {
			return b.failure
		}
	}
	return 0
}

// RecordInheritedFailure follows a save by p that lacks a change which was lost with failure, unless that is 0.
func (t *Table) RecordInheritedFailure(path string, p procfs.Process, failure syscall.Errno) {
	if failure != 0 {
		t.updateOwnBase(path, p, func(own *base) { own.failure, own.isFailureInherited = failure, true })
	}
}

// ClearInheritedFailures follows a refused rename of path. A log that has once lost a line must not keep its name for good.
func (t *Table) ClearInheritedFailures(path string) {
	t.updateBases(path, func(bases []base) []base {
		for i := range bases {
			if bases[i].isFailureInherited {
				bases[i].failure, bases[i].isFailureInherited = 0, false
			}
		}
		return bases
	})
}

// FindFailure returns the error, or 0, of the last save of the temporary file stored. A conflict counts only for userID.
// Many programs ignore the error of close, and would rename the file as if it had their content.
func (t *Table) FindFailure(path string, userID uint32, stored *tree.Entry) syscall.Errno {
	for _, b := range t.getBases(path) {
		// After a conflict, the path has another's file.
		isSameFile := b.stamp == stored.Stamp || b.failure == syscall.ESTALE
		isReported := b.holder.UserID == userID || b.failure != syscall.ESTALE
		if b.failure != 0 && isReported && isSameFile && (b.isTemporary() || stored.Size == 0) {
			return b.failure
		}
	}
	return 0
}

// RecordConflict follows a refused change of path by p. Its own base stays, but a later command may repeat the change.
func (t *Table) RecordConflict(path string, p procfs.Process) {
	refused := t.getHolder(p)
	_, isEvicted := t.findEviction(evictedKey{process: refused.session, isSession: true})
	t.updateBases(path, func(bases []base) []base {
		for i := range bases {
			b := &bases[i]
			if b.isInheritedBy(refused) {
				b.scope = emptyScope
			}
			// The repetition of a refused save may begin with a removal.
			b.removal = min(b.removal, removedSameVersion)
		}
		// A hint that is inherited says that the session needs no evicted base of path.
		if own := findBaseOf(bases, refused); isEvicted && (own == nil || own.isHint()) {
			takeBaseOf(&bases, refused).scope = sessionScope
		}
		return bases
	})
}

// RecordRefusedTarget follows a refused rename by p onto path. Libraries then copy the file instead, which must conflict too.
func (t *Table) RecordRefusedTarget(path string, p procfs.Process) {
	refused := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		if own := findBaseOf(bases, refused); own == nil || own.isHint() {
			*takeBaseOf(&bases, refused) = base{holder: refused, state: stateWritten, stamp: unknownBase}
		}
		return bases
	})
}

// RecordRefusedSource follows a refused rename of path by p. Only the process that has written the file is refused again.
func (t *Table) RecordRefusedSource(path string, p procfs.Process) {
	refused := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		for i := range bases {
			b := &bases[i]
			if b.holder != refused && b.holder.sharesSession(refused) {
				b.origin = nil
			}
			if b.holder != refused && b.holder.UserID == p.UserID && b.failure == syscall.ESTALE {
				b.failure = 0
			}
		}
		return bases
	})
}
