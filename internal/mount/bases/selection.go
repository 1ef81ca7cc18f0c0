//go:build linux

package bases

import (
	"slices"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// selectBase returns nil if saver has no base. A version that is already removed is no base for another removal,
// or a process could not delete a lock file or a job file of the same name again.
func selectBase(bases []base, saver *baseHolder, isRemoval bool) *base {
	if own := findBaseOf(bases, saver); own != nil && !own.isHint() {
		if isRemoval && own.removal == removedByHolder {
			return nil
		}
		return own
	}
	for i := range bases {
		if b := &bases[i]; !b.isHint() && b.isInheritedBy(saver) && (!isRemoval || b.removal == notRemoved) {
			return b
		}
	}
	return nil
}

// FindBase returns zero if any version may be replaced. stored is the last that the mount has found at path.
func (t *Table) FindBase(path string, saver procfs.Process, stored *tree.Entry) tree.Stamp {
	return t.resolveBase(path, saver, stored, false)
}

// FindRemovalBase is FindBase for the removal of path.
func (t *Table) FindRemovalBase(path string, remover procfs.Process, stored *tree.Entry) tree.Stamp {
	return t.resolveBase(path, remover, stored, true)
}

func (t *Table) resolveBase(path string, p procfs.Process, stored *tree.Entry, isRemoval bool) tree.Stamp {
	bases, saver := t.getBases(path), t.getHolder(p)
	if selected := selectBase(bases, saver, isRemoval); selected != nil {
		return selected.stamp
	}
	// An evicted base may have been any version since the lowest one, so only a file that is unchanged since then is safe.
	own := findBaseOf(bases, saver)
	minVersion, isEvicted := t.findEviction(evictedKey{process: p})
	if isEvicted = isEvicted && (own == nil || own.isHint() && !own.isSaver); !isEvicted {
		minVersion, isEvicted = t.findEviction(evictedKey{process: saver.session, isSession: true})
		isEvicted = isEvicted && !slices.ContainsFunc(bases, func(b base) bool {
			return b.isHint() && b.isInheritedBy(saver) || b.isSaver && b.stamp == stored.Stamp && b.holder.UserID == p.UserID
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

// FindOwnBase returns zero if p has neither read nor saved path.
func (t *Table) FindOwnBase(path string, p procfs.Process) tree.Stamp {
	if own := findBaseOf(t.getBases(path), t.getHolder(p)); own != nil && !own.isHint() {
		return own.stamp
	}
	return tree.Stamp{}
}

// IsSavedByUser reports whether a process of userID has put saved at path.
func (t *Table) IsSavedByUser(path string, userID uint32, saved tree.Stamp) bool {
	return slices.ContainsFunc(t.getBases(path), func(b base) bool { return b.isSaver && b.stamp == saved && b.holder.UserID == userID })
}

// FindOrigin returns the open with which p, or else another process of its session, began to write stored. It may be nil.
func (t *Table) FindOrigin(path string, p procfs.Process, stored tree.Stamp) (origin *Origin) {
	renamer := t.getHolder(p)
	for _, b := range t.getBases(path) {
		isSameFile := b.stamp == stored || b.isHint() && b.stamp.FileID == stored.FileID
		// For a later command, a file that was renamed once has its final name.
		if b.origin != nil && isSameFile && (b.holder == renamer || origin == nil && !b.origin.IsMoved && b.holder.sharesSession(renamer)) {
			origin = b.origin
		}
	}
	return origin
}

func findExtendedVersion(bases []base, userID uint32, stored *tree.Entry) uint64 {
	for _, b := range bases {
		if b.extendedVersion != 0 && b.stamp == stored.Stamp && b.holder.UserID == userID {
			return b.extendedVersion
		}
	}
	return stored.FileVersion
}

// FindChangeVersion returns the last history.File.Version of stored that is no append by userID, or a later one.
func (t *Table) FindChangeVersion(path string, userID uint32, stored *tree.Entry) uint64 {
	return findExtendedVersion(t.getBases(path), userID, stored)
}

// FindDeletion returns what p has deleted at path without having seen it, or nil.
func (t *Table) FindDeletion(path string, p procfs.Process) *tree.Entry {
	return t.getHolder(p).findDeleted(makePathKey(path))
}
