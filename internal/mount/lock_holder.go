//go:build linux

package mount

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// lockHolder identifies the processes that a lock fences. It is immutable once an ownedLock has it.
//
// A lock of flock belongs to an open file, which descendants inherit, as the command of flock(1) does.
// The kernel tells neither who has that file open, nor who the parent of an orphan was.
type lockHolder struct {
	// locker made the request, through a handle of opener.
	locker, opener process
	// lineage is that of locker, or nil for a lock that no descendant inherits. The fields below apply only with it.
	lineage      []relative
	controlGroup string
	inode        uint64
}

// relative is one process of a lineage, which lists a process, its parent, and so on.
type relative struct{ ID, SessionID int }

func readLineage(processID int) (lineage []relative) {
	for processID != 0 {
		status := readThreadStatus(uint32(processID))
		outerSessionID, _, _ := strings.Cut(findStatusField(status, "NSsid"), "\t")
		sessionID, _ := strconv.Atoi(outerSessionID)
		lineage = append(lineage, relative{processID, sessionID})
		processID, _ = strconv.Atoi(findStatusField(status, "PPid"))
	}
	return lineage
}

func hasRelative(lineage []relative, processID int) bool {
	return slices.ContainsFunc(lineage, func(found relative) bool { return found.ID == processID })
}

func getProcessPath(processID int, name string) string {
	return filepath.Join("/proc", strconv.Itoa(processID), name)
}

func readControlGroup(processID int) string {
	content, _ := os.ReadFile(getProcessPath(processID, "cgroup")) // A process that has ended is in no group.
	return string(content)
}

func makeLockHolder(locker, opener process, isInherited bool) *lockHolder {
	holder := &lockHolder{locker: locker, opener: opener}
	if isInherited {
		holder.lineage, holder.controlGroup = readLineage(locker.id), readControlGroup(locker.id)
	}
	return holder
}

func (h *lockHolder) isCaller(p process) bool { return h.locker == p || h.opener == p }

// isAncestorOf reports whether the locker or the opener is in lineage.
func (h *lockHolder) isAncestorOf(lineage []relative) bool {
	// The ID of a process that has ended may be another's.
	isInLineage := func(p process) bool { return hasRelative(lineage, p.id) && findInstance(p.id) == p.instance }
	return h.lineage != nil && (isInLineage(h.locker) || isInLineage(h.opener))
}

// mayHaveOrphan reports whether lineage may have descended from the holder until a process between them ended.
// The kernel then gave that process's child to init or to a subreaper, which is an ancestor of the locker too.
func (h *lockHolder) mayHaveOrphan(lineage []relative, inodes openInodes) bool {
	index := slices.IndexFunc(lineage, func(found relative) bool { return hasRelative(h.lineage, found.ID) })
	if index < 1 {
		return false
	}
	switch orphan, parent := lineage[index-1], lineage[index]; {
	case parent.ID != 1 && parent.SessionID == orphan.SessionID:
		return false
	case orphan.SessionID == h.lineage[0].SessionID:
		return true
	case inodes.readInodes(orphan.ID) != nil:
		return inodes[orphan.ID][h.inode]
	default:
		return readControlGroup(orphan.ID) == h.controlGroup
	}
}

// openInodes caches the inode numbers that each process has open, for the locks of one search.
type openInodes map[int]map[uint64]bool

// readInodes returns nil if the mount may not inspect the process, and before Linux 5.14.
// It reads fdinfo, because a stat of a descriptor would be a request to this mount.
func (o openInodes) readInodes(processID int) map[uint64]bool {
	if inodes, isRead := o[processID]; isRead {
		return inodes
	}
	directory, inodes := getProcessPath(processID, "fdinfo"), map[uint64]bool{}
	descriptors, _ := os.ReadDir(directory)
	for _, descriptor := range descriptors {
		description, _ := os.ReadFile(filepath.Join(directory, descriptor.Name())) // It may have been closed since.
		if inode, err := strconv.ParseUint(findStatusField(string(description), "ino"), 10, 64); err == nil {
			inodes[inode] = true
		}
	}
	if o[processID] = nil; len(inodes) > 0 {
		o[processID] = inodes
	}
	return o[processID]
}
