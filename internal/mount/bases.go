//go:build linux

package mount

import (
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// This file has the rule of docs/mount.md, "Conflicts". A save may replace only the version that its process has seen, its base.
// A process without one inherits the oldest read of its session. fileSystem.mutex guards all calls.

// unknownBase matches no stored file.
var unknownBase = tree.Stamp{FileID: math.MaxUint64, ContentVersion: math.MaxUint64}

// base is what one process knows of one path.
type base struct {
	holder *baseHolder
	stamp  tree.Stamp
	// origin, unless nil, is the open with which holder began to write a path that it had not read, as it does for a temporary file.
	origin *creation
	// move, unless nil, is the rename with which holder has put the file here. It has neither read it here, nor replaced it at its source.
	move *move
	// version is one of the allocation at which the path had stamp, or 0. It is not logged, because no handle outlives a mount.
	version uint64
	// extendedVersion, unless 0, is the history.File.Version from which only appends of the same user have led to stamp.
	extendedVersion uint64
	// scope selects the processes that inherit the base. A value above 0 limits them to the descendants of holder.lineage[scope-1].
	scope int32
	// lockEpoch is baseTable.lockEpoch at the last read or save. It is not logged.
	lockEpoch uint32
	removal   removal
	// failure, unless 0, means that holder has changed the file, and that no save has stored that change under its name.
	failure syscall.Errno
	// isFailureInherited means that later saves have changed only a part of the file since failure. It refuses only one rename.
	isFailureInherited bool
	// isHint means that holder has only created, moved or begun to change the file. stamp is then no base.
	isHint  bool
	hasRead bool
	// isSaver means that holder itself has put stamp at the path.
	isSaver bool
	// isRedirected means that holder has made that save as a shell does for a command's output. A shell reads through its children.
	isRedirected bool
}

// move is a rename that made a backup, if its process replaces source next.
type move struct {
	source pathKey
	// mayBeTemporary means that the process has written source without a read. It may create that name again for each save.
	mayBeTemporary bool
}

const emptyScope, sessionScope = 0, -1

// removal says that a process of the same user has removed the path since a base was set.
type removal uint8

const (
	notRemoved removal = iota
	removedLaterVersion
	removedSameVersion
	removedByHolder
)

func findBaseOf(bases []base, holder *baseHolder) *base {
	if index := slices.IndexFunc(bases, func(b base) bool { return b.holder == holder }); index >= 0 {
		return &bases[index]
	}
	return nil
}

// takeBaseOf moves the base of holder to the end, so that bases stay in the order of their reads. It adds a hint if there is none.
func takeBaseOf(bases *[]base, holder *baseHolder) *base {
	taken := base{holder: holder, isHint: true}
	if found := findBaseOf(*bases, holder); found != nil {
		taken = *found
	}
	*bases = append(slices.DeleteFunc(*bases, func(b base) bool { return b.holder == holder }), taken)
	return &(*bases)[len(*bases)-1]
}

func (b *base) isInheritedBy(heir *baseHolder) bool {
	switch {
	case b.scope == emptyScope:
		return false
	case heir.descendsFrom(b.holder.Process):
		return true
	default:
		return heir.sharesSession(b.holder) && (b.scope == sessionScope || heir.descendsFrom(b.holder.lineage[b.scope-1]))
	}
}

// selectBase returns nil if saver has no base. A version that is already removed is no base for another removal,
// or a process could not delete a lock file or a job file of the same name again.
func selectBase(bases []base, saver *baseHolder, isRemoval bool) *base {
	if own := findBaseOf(bases, saver); own != nil && !own.isHint {
		if isRemoval && own.removal == removedByHolder {
			return nil
		}
		return own
	}
	for i := range bases {
		if b := &bases[i]; !b.isHint && b.isInheritedBy(saver) && (!isRemoval || b.removal == notRemoved) {
			return b
		}
	}
	return nil
}

// findBase returns zero if any version may be replaced. stored is the last that the mount has found at path.
func (t *baseTable) findBase(path string, saver procfs.Process, stored *tree.Entry) tree.Stamp {
	return t.resolveBase(path, saver, stored, false)
}

// findRemovalBase is findBase for the removal of path.
func (t *baseTable) findRemovalBase(path string, remover procfs.Process, stored *tree.Entry) tree.Stamp {
	return t.resolveBase(path, remover, stored, true)
}

func (t *baseTable) resolveBase(path string, p procfs.Process, stored *tree.Entry, isRemoval bool) tree.Stamp {
	bases, saver := t.getBases(path), t.getHolder(p)
	if selected := selectBase(bases, saver, isRemoval); selected != nil {
		return selected.stamp
	}
	// An evicted base may have been any version since the lowest one, so only a file that is unchanged since then is safe.
	own := findBaseOf(bases, saver)
	minVersion, isEvicted := t.findEviction(evictedKey{process: p})
	if isEvicted = isEvicted && (own == nil || own.isHint && !own.isSaver); !isEvicted {
		minVersion, isEvicted = t.findEviction(evictedKey{process: saver.session, isSession: true})
		isEvicted = isEvicted && !slices.ContainsFunc(bases, func(b base) bool {
			return b.isHint && b.isInheritedBy(saver) || b.isSaver && b.stamp == stored.Stamp && b.holder.UserID == p.UserID
		})
	}
	switch {
	case !isEvicted || !stored.IsStored():
		return tree.Stamp{}
	case stored.FileVersion <= minVersion:
		return stored.Stamp
	default:
		return unknownBase
	}
}

// findOwnBase returns zero if p has neither read nor saved path.
func (t *baseTable) findOwnBase(path string, p procfs.Process) tree.Stamp {
	if own := findBaseOf(t.getBases(path), t.getHolder(p)); own != nil && !own.isHint {
		return own.stamp
	}
	return tree.Stamp{}
}

// isSavedByUser reports whether a process of userID has put saved at path.
func (t *baseTable) isSavedByUser(path string, userID uint32, saved tree.Stamp) bool {
	return slices.ContainsFunc(t.getBases(path), func(b base) bool { return b.isSaver && b.stamp == saved && b.holder.UserID == userID })
}

// findOrigin returns the open with which p, or else another process of its session, began to write stored. It may be nil.
func (t *baseTable) findOrigin(path string, p procfs.Process, stored tree.Stamp) (origin *creation) {
	renamer := t.getHolder(p)
	for _, b := range t.getBases(path) {
		isSameFile := b.stamp == stored || b.isHint && b.stamp.FileID == stored.FileID
		// For a later command, a file that was renamed once has its final name.
		if b.origin != nil && isSameFile && (b.holder == renamer || origin == nil && !b.origin.isMoved && b.holder.sharesSession(renamer)) {
			origin = b.origin
		}
	}
	return origin
}

func (t *baseTable) recordRead(path string, p procfs.Process, seen *tree.Entry) {
	reader := t.getHolderAt(p, seen.Version)
	t.updateBases(path, func(bases []base) []base {
		scope := int32(sessionScope)
		for i := range bases {
			b := &bases[i]
			if b.removal != notRemoved && b.isInheritedBy(reader) {
				b.scope = emptyScope
			}
			if b.isRedirected && !b.hasRead && b.stamp != seen.Stamp && reader.descendsFrom(b.holder.Process) {
				b.isHint = true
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
		if own != nil && own.stamp != seen.Stamp && (t.resistsRead(own) || !own.isHint && own.version > seen.Version) {
			return bases
		}
		if own == nil || own.stamp != seen.Stamp {
			own = takeBaseOf(&bases, reader)
			*own = base{holder: reader, stamp: seen.Stamp}
		}
		own.scope, own.removal, own.isHint, own.hasRead, own.lockEpoch = scope, notRemoved, false, true, t.lockEpoch
		own.move, own.version = nil, max(own.version, seen.Version)
		return bases
	})
}

// recordIndirectRead follows a read of path through a handle that was opened under another name. It only advances a base.
func (t *baseTable) recordIndirectRead(path string, p procfs.Process, seen *tree.Entry) {
	if own := t.findOwnBase(path, p); own != (tree.Stamp{}) && own != seen.Stamp {
		t.recordRead(path, p, seen)
	}
}

// recordChange follows the creation of stored, or a first unsaved change of it, through a handle from opened.
// With isPending, the change counts as failed until its save, so that even a crash of the mount cannot hide its loss.
func (t *baseTable) recordChange(path string, p procfs.Process, stored tree.Stamp, opened *creation, isPending bool) {
	writer := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		own := findBaseOf(bases, writer)
		if own == nil || own.isHint && own.stamp.FileID != stored.FileID {
			own = takeBaseOf(&bases, writer)
			*own = base{holder: writer, stamp: stored, isHint: true}
		}
		if !own.hasRead && (own.origin == nil || own.stamp.FileID != stored.FileID) {
			own.origin = opened
		}
		if own.isHint && own.stamp != stored {
			own.stamp, own.isSaver, own.extendedVersion = stored, false, 0
		}
		if isPending && own.stamp == stored {
			own.failure, own.isFailureInherited = syscall.EIO, false
		}
		return bases
	})
}

// recordFailure follows a failed save by p of its change to stored, or with ESTALE a conflict.
func (t *baseTable) recordFailure(path string, p procfs.Process, stored tree.Stamp, failure syscall.Errno) {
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

// findLostChange returns the error, or 0, with which a change by userID to stored has failed. stored is zero for an absent path.
func (t *baseTable) findLostChange(path string, userID uint32, stored tree.Stamp) syscall.Errno {
	for _, b := range t.getBases(path) {
		isSameFile := b.stamp == stored || stored == tree.Stamp{} && b.stamp.ContentVersion == 0
		if b.failure != 0 && b.failure != syscall.ESTALE && b.holder.UserID == userID && b.isTemporary() && isSameFile {
			return b.failure
		}
	}
	return 0
}

// recordInheritedFailure follows a save by p that lacks a change which was lost with failure, unless that is 0.
func (t *baseTable) recordInheritedFailure(path string, p procfs.Process, failure syscall.Errno) {
	if failure != 0 {
		t.updateOwnBase(path, p, func(own *base) { own.failure, own.isFailureInherited = failure, true })
	}
}

// clearInheritedFailures follows a refused rename of path. A log that has once lost a line must not keep its name for good.
func (t *baseTable) clearInheritedFailures(path string) {
	t.updateBases(path, func(bases []base) []base {
		for i := range bases {
			if bases[i].isFailureInherited {
				bases[i].failure, bases[i].isFailureInherited = 0, false
			}
		}
		return bases
	})
}

// findFailure returns the error, or 0, of the last save of the temporary file stored. A conflict counts only for userID.
// Many programs ignore the error of close, and would rename the file as if it had their content.
func (t *baseTable) findFailure(path string, userID uint32, stored *tree.Entry) syscall.Errno {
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

// recordSave follows the replacement of replaced, which is zero or unpublished if path was absent.
func (t *baseTable) recordSave(path string, p procfs.Process, replaced tree.Stamp, saved *tree.Entry) {
	t.recordReplacement(path, p, replaced, saved, func(own *base) { own.isHint = false })
}

// recordRedirection follows recordSave for output that p has redirected.
func (t *baseTable) recordRedirection(path string, p procfs.Process) {
	t.updateOwnBase(path, p, func(own *base) { own.isRedirected = true })
}

// updateOwnBase does nothing if p has neither a base nor a hint for path.
func (t *baseTable) updateOwnBase(path string, p procfs.Process, update func(own *base)) {
	holder := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		if own := findBaseOf(bases, holder); own != nil {
			update(own)
		}
		return bases
	})
}

// forgetRead undoes recordRead of seen, unless p has another base by now.
func (t *baseTable) forgetRead(path string, p procfs.Process, seen tree.Stamp) {
	holder := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		return slices.DeleteFunc(bases, func(b base) bool { return b.holder == holder && b.stamp == seen && !b.isSaver })
	})
}

// recordCreation follows the creation of an empty file, which gives its creator no base, but advances one that it has.
func (t *baseTable) recordCreation(path string, p procfs.Process, created *tree.Entry) {
	t.recordReplacement(path, p, tree.Stamp{}, created, func(own *base) { own.hasRead, own.origin = false, nil })
}

// recordReplacement also advances the user's other processes that had the replaced version,
// because an application may save through a child process. An outdated one stays outdated.
func (t *baseTable) recordReplacement(path string, p procfs.Process, replaced tree.Stamp, saved *tree.Entry, finish func(own *base)) {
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
		own.isRedirected, own.move = false, nil
		finish(own)
		return bases
	})
	t.recordBackup(path, saver, false)
}

// recordBackup follows a replacement of path. If saver has moved the file away before, that was a backup, which other machines replace
// in their own saves.
func (t *baseTable) recordBackup(path string, saver *baseHolder, isByRename bool) {
	if target, isMoved := t.moveTargets[moveKey{saver, makePathKey(path)}]; isMoved {
		t.updateKey(target, func(bases []base) []base {
			if own := findBaseOf(bases, saver); isByRename || !own.move.mayBeTemporary {
				own.isHint, own.move = true, nil
			}
			return bases
		})
	}
}

// recordAppend advances only the bases that were current, because an append succeeds without its process having seen the file.
func (t *baseTable) recordAppend(path string, p procfs.Process, previous, saved *tree.Entry) {
	saver := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		extendedVersion := findExtendedVersion(bases, p.UserID, previous)
		for i := range bases {
			if b := &bases[i]; b.holder.UserID == p.UserID && b.stamp == previous.Stamp {
				b.stamp, b.version, b.failure, b.extendedVersion = saved.Stamp, saved.Version, 0, extendedVersion
			} else if b.holder == saver && b.isHint {
				b.stamp, b.failure, b.extendedVersion, b.isSaver = saved.Stamp, 0, extendedVersion, false
			}
		}
		return bases
	})
}

// findExtendedVersion returns the last history.File.Version of stored that is no append by userID, or a later one.
func findExtendedVersion(bases []base, userID uint32, stored *tree.Entry) uint64 {
	for _, b := range bases {
		if b.extendedVersion != 0 && b.stamp == stored.Stamp && b.holder.UserID == userID {
			return b.extendedVersion
		}
	}
	return stored.FileVersion
}

// recordRename follows the rename of moved from sourcePath. The renamer has seen it at targetPath only if it had at sourcePath.
func (t *baseTable) recordRename(sourcePath, targetPath string, p procfs.Process, replaced tree.Stamp, moved *tree.Entry) {
	origin := t.findOrigin(sourcePath, p, moved.Stamp)
	isTemporary := origin != nil && !origin.isMoved
	// The target may be another temporary name, as with rsync --delay-updates.
	if origin != nil {
		origin = &creation{startedAt: origin.startedAt, minVersion: origin.minVersion, isMoved: true}
	}
	isSeen := isTemporary || t.findOwnBase(sourcePath, p) == moved.Stamp
	t.recordRemoval(sourcePath, p, moved.Stamp)
	t.recordReplacement(targetPath, p, replaced, moved, func(own *base) {
		if own.isHint, own.origin = own.isHint && !isSeen, origin; !own.hasRead && !own.isHint {
			own.move = &move{makePathKey(sourcePath), isTemporary}
		}
	})
	t.recordBackup(targetPath, t.getHolder(p), true)
}

// recordConflict follows a refused change of path by p. Its own base stays, but a later command may repeat the change.
func (t *baseTable) recordConflict(path string, p procfs.Process) {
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
		if own := findBaseOf(bases, refused); isEvicted && (own == nil || own.isHint) {
			takeBaseOf(&bases, refused).scope = sessionScope
		}
		return bases
	})
}

// recordRefusedTarget follows a refused rename by p onto path. Libraries then copy the file instead, which must conflict too.
func (t *baseTable) recordRefusedTarget(path string, p procfs.Process) {
	refused := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		if own := findBaseOf(bases, refused); own == nil || own.isHint {
			*takeBaseOf(&bases, refused) = base{holder: refused, stamp: unknownBase}
		}
		return bases
	})
}

// recordRefusedSource follows a refused rename of path by p. Only the process that has written the file is refused again.
func (t *baseTable) recordRefusedSource(path string, p procfs.Process) {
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

// recordRemoval follows the removal of the file at path. The bases of readers remain, because the removal may be the first step of a save.
// Those of a file that the remover or its parents have only written end, because other machines may use the same temporary name.
func (t *baseTable) recordRemoval(path string, p procfs.Process, removed tree.Stamp) {
	remover := t.getHolder(p)
	t.updateBases(path, func(bases []base) []base {
		bases = markRemoved(bases, p, removed)
		return slices.DeleteFunc(bases, func(b base) bool {
			return !b.hasRead && b.removal != notRemoved && (b.isHint || remover.descendsFrom(b.holder.Process) || !b.holder.MayBeRunning())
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

// renamePrefix follows the rename of a directory. A program may follow its files, or keep their old paths, so it has bases at both.
// As for one file, the rename counts for the other processes of its user: as a removal at source, and as a save at target.
// It reports whether bases at source need recordMovedVersion.
func (t *baseTable) renamePrefix(source, target string, p procfs.Process) (hasUnknownVersions bool) {
	renamer := t.getHolder(p)
	// No version is known for a file that the user has not saved. Only a reader can still get a base for it.
	t.updateDirectories(target, func(key pathKey, bases []base) []base {
		moved := t.directories[source+key.directory[len(target):]][key.nameHash]
		index := slices.IndexFunc(moved, func(b base) bool { return b.isSaver && b.removal == notRemoved && b.holder.UserID == p.UserID })
		for i := range bases {
			if b := &bases[i]; index >= 0 && b.removal >= removedSameVersion && b.holder.UserID == p.UserID {
				*b = base{holder: b.holder, stamp: moved[index].stamp, isHint: b.isHint, hasRead: b.hasRead}
			}
		}
		return slices.DeleteFunc(bases, func(b base) bool {
			return b.removal != notRemoved && (b.holder == renamer || !b.hasRead || !b.holder.MayBeRunning())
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
			if b.move = nil; b.holder.UserID == p.UserID && b.removal == notRemoved {
				b.removal = removedLaterVersion
			}
		}
		bases = slices.DeleteFunc(bases, func(b base) bool { return !b.hasRead && (b.isHint || !b.holder.MayBeRunning()) })
		hasUnknownVersions = hasUnknownVersions || slices.ContainsFunc(bases, func(b base) bool { return b.holder.UserID == p.UserID })
		return bases
	})
	return hasUnknownVersions
}

// recordMovedVersion follows renamePrefix, for a file that had moved at sourcePath. It is as if userID had removed that version.
func (t *baseTable) recordMovedVersion(sourcePath string, userID uint32, moved tree.Stamp) {
	t.updateBases(sourcePath, func(bases []base) []base {
		for i := range bases {
			if b := &bases[i]; b.holder.UserID == userID && b.stamp == moved && b.removal == removedLaterVersion {
				b.removal = removedSameVersion
			}
		}
		return bases
	})
}
