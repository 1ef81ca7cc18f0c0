//go:build linux

package bases

import (
	"slices"
	"syscall"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// RecordRead follows a read of seen by p, which opened it as path.
func (t *Table) RecordRead(path string, p procfs.Process, seen *tree.Entry) {
	reader := t.getHolderAt(p, seen.Version)
	t.updateBases(path, func(bases []base) []base {
		scope := int32(sessionScope)
		for i := range bases {
			b := &bases[i]
			if b.removal != notRemoved && b.isInheritedBy(reader) {
				b.scope = emptyScope
			}
			if b.stamp != seen.Stamp && reader.descendsFrom(b.holder.Process) {
				b.applyEvent(eventChildRead)
			}
			// The session now knows that the path has another's file.
			if b.failure == syscall.ESTALE && b.holder.sharesSession(reader) {
				b.failure = 0
			}
			// A command that reads its own output back, as Git does with a commit's message, must not restrict later commands.
			if index := reader.findCommonAncestor(b.holder); b.isSaver && b.stamp == seen.Stamp && index >= 0 {
				scope = int32(index + 1)
			}
		}
		own := findBaseOf(bases, reader)
		// The first read through a descriptor may come after the process has read or saved a later version.
		if own != nil && own.stamp != seen.Stamp && (t.resistsRead(own) || !own.isHint() && own.version > seen.Version) {
			return bases
		}
		if own == nil || own.stamp != seen.Stamp {
			own = takeBaseOf(&bases, reader)
			*own = base{holder: reader, stamp: seen.Stamp}
		}
		own.applyEvent(eventRead)
		own.scope, own.removal, own.lockEpoch, own.version = scope, notRemoved, t.lockEpoch, max(own.version, seen.Version)
		return bases
	})
}

// RecordIndirectRead follows a read of path through a handle that was opened under another name. It only advances a base.
func (t *Table) RecordIndirectRead(path string, p procfs.Process, seen *tree.Entry) {
	if own := t.FindOwnBase(path, p); own != (tree.Stamp{}) && own != seen.Stamp {
		t.RecordRead(path, p, seen)
	}
}

// RecordChange follows the creation of stored, or a first unsaved change of it, through a handle from opened.
// With isPending, the change counts as failed until its save, so that even a crash of the mount cannot hide its loss.
func (t *Table) RecordChange(path string, p procfs.Process, stored tree.Stamp, opened *Origin, isPending bool) {
	writer := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		own := findBaseOf(bases, writer)
		if own == nil || own.isHint() && own.stamp.FileID != stored.FileID {
			own = takeBaseOf(&bases, writer)
			*own = base{holder: writer, stamp: stored}
		}
		if !own.hasRead() && (own.origin == nil || own.stamp.FileID != stored.FileID) {
			own.origin = opened
		}
		if own.isHint() && own.stamp != stored {
			own.stamp, own.isSaver, own.extendedVersion = stored, false, 0
		}
		if isPending && own.stamp == stored {
			own.failure, own.isFailureInherited = syscall.EIO, false
		}
		return bases
	})
}

// RecordSave follows the replacement of replaced, which is zero or unpublished if path was absent.
func (t *Table) RecordSave(path string, p procfs.Process, replaced tree.Stamp, saved *tree.Entry) {
	t.recordReplacement(path, p, replaced, saved, func(own *base) { own.applyEvent(eventSave) })
}

// RecordRedirection follows RecordSave for output that p has redirected.
func (t *Table) RecordRedirection(path string, p procfs.Process) {
	t.updateOwnBase(path, p, func(own *base) { own.applyEvent(eventRedirection) })
}

// updateOwnBase does nothing if p has neither a base nor a hint for path.
func (t *Table) updateOwnBase(path string, p procfs.Process, update func(own *base)) {
	holder := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		if own := findBaseOf(bases, holder); own != nil {
			update(own)
		}
		return bases
	})
}

// ForgetRead undoes RecordRead of seen, unless p has another base by now.
func (t *Table) ForgetRead(path string, p procfs.Process, seen tree.Stamp) {
	holder := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		return slices.DeleteFunc(bases, func(b base) bool { return b.holder == holder && b.stamp == seen && !b.isSaver })
	})
}

// RecordCreation follows the creation of an empty file, which gives its creator no base, but advances one that it has.
func (t *Table) RecordCreation(path string, p procfs.Process, created *tree.Entry) {
	t.recordReplacement(path, p, tree.Stamp{}, created, func(own *base) {
		own.applyEvent(eventCreation)
		own.origin = nil
	})
}

// recordReplacement also advances the user's other processes that had the replaced version,
// because an application may save through a child process. An outdated one stays outdated.
func (t *Table) recordReplacement(path string, p procfs.Process, replaced tree.Stamp, saved *tree.Entry, finish func(own *base)) {
	saver := t.getHolderAt(p, saved.Version)
	t.updateBases(path, func(bases []base) []base {
		var previous tree.Stamp
		if selected := selectBase(bases, saver, false); selected != nil {
			previous = selected.stamp
		}
		own := takeBaseOf(&bases, saver)
		for i := range bases {
			b := &bases[i]
			isCurrent := b.stamp == replaced || replaced.ContentVersion == 0 && b.removal >= removedSameVersion
			b.isSaver, b.failure, b.extendedVersion = b == own, 0, 0
			if b == own || isCurrent && b.holder.UserID == p.UserID {
				b.stamp, b.version, b.scope, b.removal, b.lockEpoch = saved.Stamp, saved.Version, emptyScope, notRemoved, t.lockEpoch
			} else if b.origin = nil; b.stamp == previous && b.isInheritedBy(saver) {
				b.scope = emptyScope
			}
		}
		finish(own)
		return bases
	})
	t.recordBackup(path, saver, false)
}

// RecordAppend advances only the bases that were current, because an append succeeds without its process having seen the file.
func (t *Table) RecordAppend(path string, p procfs.Process, previous, saved *tree.Entry) {
	saver := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		extendedVersion := findExtendedVersion(bases, p.UserID, previous)
		for i := range bases {
			if b := &bases[i]; b.holder.UserID == p.UserID && b.stamp == previous.Stamp {
				b.stamp, b.version, b.failure, b.extendedVersion = saved.Stamp, saved.Version, 0, extendedVersion
			} else if b.holder == saver && b.isHint() {
				b.stamp, b.failure, b.extendedVersion, b.isSaver = saved.Stamp, 0, extendedVersion, false
			}
		}
		return bases
	})
}
