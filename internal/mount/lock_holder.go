//go:build linux

package mount

import (
	"slices"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// lockHolder identifies the processes that a lock fences. It is immutable once an ownedLock has it.
//
// A lock of flock belongs to an open file, which descendants inherit, as the command of flock(1) does.
// The kernel tells neither who has that file open, nor who the parent of an orphan was.
type lockHolder struct {
	// locker made the request, through a handle of opener.
	locker, opener procfs.Process
	// lineage is that of locker, or nil for a lock that no descendant inherits. The fields below apply only with it.
	lineage      []procfs.Relative
	controlGroup string
	inode        uint64
}

func makeLockHolder(locker, opener procfs.Process, isInherited bool) *lockHolder {
	holder := &lockHolder{locker: locker, opener: opener}
	if isInherited {
		holder.lineage, holder.controlGroup = procfs.ReadLineage(locker.ID), procfs.ReadControlGroup(locker.ID)
	}
	return holder
}

func (h *lockHolder) isCaller(p procfs.Process) bool { return h.locker == p || h.opener == p }

// isAncestorOf reports whether the locker or the opener is in lineage.
func (h *lockHolder) isAncestorOf(lineage []procfs.Relative) bool {
	// The ID of a process that has ended may be another's.
	isInLineage := func(p procfs.Process) bool {
		return procfs.HasRelative(lineage, p.ID) && procfs.FindInstance(p.ID) == p.Instance
	}
	return h.lineage != nil && (isInLineage(h.locker) || isInLineage(h.opener))
}

// mayHaveOrphan reports whether lineage may have descended from the holder until a process between them ended.
// The kernel then gave that process's child to init or to a subreaper, which is an ancestor of the locker too.
func (h *lockHolder) mayHaveOrphan(lineage []procfs.Relative, inodes procfs.OpenInodes) bool {
	index := slices.IndexFunc(lineage, func(found procfs.Relative) bool { return procfs.HasRelative(h.lineage, found.ID) })
	if index < 1 {
		return false
	}
	switch orphan, parent := lineage[index-1], lineage[index]; {
	case parent.ID != 1 && parent.SessionID == orphan.SessionID:
		return false
	case orphan.SessionID == h.lineage[0].SessionID:
		return true
	case inodes.ReadInodes(orphan.ID) != nil:
		return inodes[orphan.ID][h.inode]
	default:
		return procfs.ReadControlGroup(orphan.ID) == h.controlGroup
	}
}
