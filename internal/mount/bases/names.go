//go:build linux

package bases

import (
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// RecordRename follows the rename of moved from sourcePath. The renamer has seen it at targetPath only if it had at sourcePath.
func (t *Table) RecordRename(sourcePath, targetPath string, p procfs.Process, replaced tree.Stamp, moved *tree.Entry) {
	origin := t.FindOrigin(sourcePath, p, moved.Stamp)
	isTemporary := origin != nil && !origin.IsMoved
	// The target may be another temporary name, as with rsync --delay-updates.
	if origin != nil {
		origin = &Origin{StartedAt: origin.StartedAt, MinVersion: origin.MinVersion, IsMoved: true}
	}
	renamed := eventBlindRename
	if isTemporary || t.FindOwnBase(sourcePath, p) == moved.Stamp {
		renamed = eventRename
	}
	t.recordRemoval(sourcePath, p, moved.Stamp)
	t.recordReplacement(targetPath, p, replaced, moved, func(own *base) {
		own.applyEvent(renamed)
		if own.origin = origin; own.state == stateMoved {
			own.move = &move{makePathKey(sourcePath), isTemporary}
		}
	})
	t.recordBackup(targetPath, t.getHolder(p), true)
}

// recordBackup follows a replacement of path. If saver has moved the file away before, that was a backup, which other machines replace
// in their own saves.
func (t *Table) recordBackup(path string, saver *baseHolder, isByRename bool) {
	if target, isMoved := t.moveTargets[moveKey{saver, makePathKey(path)}]; isMoved {
		t.updateKey(target, func(bases []base) []base {
			if own := findBaseOf(bases, saver); isByRename || !own.move.mayBeTemporary {
				own.applyEvent(eventSourceReplaced)
			}
			return bases
		})
	}
}

// RecordDeletion follows the unlink of removed by p, at version of the allocation.
func (t *Table) RecordDeletion(path string, p procfs.Process, removed *tree.Entry, version uint64) {
	// A process that has seen the file deletes it knowingly, and its user's own change is no overlap.
	isOwn := t.IsSavedByUser(path, p.UserID, removed.Stamp) || t.FindChangeVersion(path, p.UserID, removed) != removed.FileVersion
	var unseen *tree.Entry
	if !isOwn && t.FindBase(path, p, removed) == (tree.Stamp{}) && !p.IsHidden() {
		unseen = new(*removed)
		unseen.Content, unseen.Attributes, unseen.Version = nil, nil, version-1
	}
	t.getHolder(p).setDeleted(makePathKey(path), unseen)
	t.recordRemoval(path, p, removed.Stamp)
}

// ForgetDeletion follows a change by p that has given path a file again.
func (t *Table) ForgetDeletion(path string, p procfs.Process) {
	t.getHolder(p).setDeleted(makePathKey(path), nil)
}

// recordRemoval follows the removal of the file at path. The bases of readers remain, because the removal may be the first step of a save.
// Those of a file that the remover or its parents have only written end, because other machines may use the same temporary name.
func (t *Table) recordRemoval(path string, p procfs.Process, removed tree.Stamp) {
	remover := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		bases = markRemoved(bases, p, removed)
		return slices.DeleteFunc(bases, func(b base) bool {
			return !b.hasRead() && b.removal != notRemoved &&
				(b.isHint() || remover.descendsFrom(b.holder.Process) || !t.system.mayBeRunning(b.holder.Process))
		})
	})
}

func markRemoved(bases []base, remover procfs.Process, removed tree.Stamp) []base {
	for i := range bases {
		switch b := &bases[i]; {
		case b.holder.Process == remover:
			b.removal = removedByHolder
		case b.holder.UserID != remover.UserID:
		case b.stamp == removed:
			b.removal = removedSameVersion
		default:
			b.removal = removedLaterVersion
		}
	}
	return bases
}

// RenamePrefix follows the rename of a directory. A program may follow its files, or keep their old paths, so it has bases at both.
// As for one file, the rename counts for the other processes of its user: as a removal at source, and as a save at target.
// It reports whether bases at source need RecordMovedVersion.
func (t *Table) RenamePrefix(source, target string, p procfs.Process) (hasUnknownVersions bool) {
	renamer := t.getHolder(p)
	// No version is known for a file that the user has not saved. Only a reader can still get a base for it.
	t.updateDirectories(target, func(key pathKey, bases []base) []base {
		moved := t.directories[source+key.directory[len(target):]][key.nameHash]
		index := slices.IndexFunc(moved, func(b base) bool { return b.isSaver && b.removal == notRemoved && b.holder.UserID == p.UserID })
		for i := range bases {
			if b := &bases[i]; index >= 0 && b.removal >= removedSameVersion && b.holder.UserID == p.UserID {
				*b = base{holder: b.holder, stamp: moved[index].stamp, state: b.state}
				b.applyEvent(eventDirectoryRename)
			}
		}
		return slices.DeleteFunc(bases, func(b base) bool {
			return b.removal != notRemoved && (b.holder == renamer || !b.hasRead() || !t.system.mayBeRunning(b.holder.Process))
		})
	})
	t.updateDirectories(source, func(key pathKey, bases []base) []base {
		key.directory = target + key.directory[len(source):]
		t.updateKey(key, func(existing []base) []base {
			for _, moved := range bases {
				if moved.move != nil && strings.HasPrefix(moved.move.source.directory, source) {
					moved.move = new(*moved.move)
					moved.move.source.directory = target + moved.move.source.directory[len(source):]
				}
				if moved.removal == notRemoved || findBaseOf(existing, moved.holder) == nil {
					*takeBaseOf(&existing, moved.holder) = moved
				}
			}
			return existing
		})
		for i := range bases {
			b := &bases[i]
			if b.applyEvent(eventDirectoryRename); b.holder.UserID == p.UserID && b.removal == notRemoved {
				b.removal = removedLaterVersion
			}
		}
		bases = slices.DeleteFunc(bases, func(b base) bool { return !b.hasRead() && (b.isHint() || !t.system.mayBeRunning(b.holder.Process)) })
		hasUnknownVersions = hasUnknownVersions || slices.ContainsFunc(bases, func(b base) bool { return b.holder.UserID == p.UserID })
		return bases
	})
	return hasUnknownVersions
}

// RecordMovedVersion follows RenamePrefix, for a file that had moved at sourcePath. It is as if userID had removed that version.
func (t *Table) RecordMovedVersion(sourcePath string, userID uint32, moved tree.Stamp) {
	t.updateBases(sourcePath, func(bases []base) []base {
		for i := range bases {
			if b := &bases[i]; b.holder.UserID == userID && b.stamp == moved && b.removal == removedLaterVersion {
				b.removal = removedSameVersion
			}
		}
		return bases
	})
}
