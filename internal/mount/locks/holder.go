//go:build linux

package locks

import (
	"slices"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// Holder identifies the processes that a lock fences. It is immutable once an Lock has it.
//
// A lock of flock belongs to an open file, which descendants inherit, as the command of flock(1) does.
// The kernel tells neither who has that file open, nor who the parent of an orphan was.
type Holder struct {
	// Locker made the request, through a handle of opener.
	Locker, Opener procfs.Process
	// lineage is that of locker, or nil for a lock that no descendant inherits. The fields below apply only with it.
	lineage      []procfs.Relative
	controlGroup string
	Inode        uint64
}

// NewHolder reads /proc if isInherited, so the caller holds no mutex.
func NewHolder(locker, opener procfs.Process, isInherited bool) *Holder {
	holder := &Holder{Locker: locker, Opener: opener}
	if isInherited {
		holder.lineage, holder.controlGroup = procfs.ReadLineage(locker.ID), procfs.ReadControlGroup(locker.ID)
	}
	return holder
}

// IsCaller reports whether p has requested the lock, or has opened its file.
func (h *Holder) IsCaller(p procfs.Process) bool { return h.Locker == p || h.Opener == p }

// isAncestorOf reports whether the locker or the opener is in lineage.
func (h *Holder) isAncestorOf(lineage []procfs.Relative) bool {
	// The ID of a process that has ended may be another's.
	isInLineage := func(p procfs.Process) bool {
		return procfs.HasRelative(lineage, p.ID) && procfs.FindInstance(p.ID) == p.Instance
	}
	return h.lineage != nil && (isInLineage(h.Locker) || isInLineage(h.Opener))
}

// mayHaveOrphan reports whether lineage may have descended from the holder until a process between them ended.
// The kernel then gave that process's child to init or to a subreaper, which is an ancestor of the locker too.
func (h *Holder) mayHaveOrphan(lineage []procfs.Relative, inodes procfs.OpenInodes) bool {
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
		return inodes[orphan.ID][h.Inode]
	default:
		return procfs.ReadControlGroup(orphan.ID) == h.controlGroup
	}
}

// listProcesses returns the running processes that h includes.
func (h *Holder) listProcesses(lineages [][]procfs.Relative, inodes procfs.OpenInodes) []procfs.Process {
	processes := []procfs.Process{h.Locker, h.Opener}
	for _, lineage := range lineages {
		if h.isAncestorOf(lineage) || h.mayHaveOrphan(lineage, inodes) {
			processes = append(processes, procfs.IdentifyProcess(lineage[0].ID, 0))
		}
	}
	return slices.DeleteFunc(processes, func(p procfs.Process) bool { return !p.IsRunning() })
}
