//go:build linux

package procfs

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Relative is one process of a lineage, which lists a process, its parent, and so on.
type Relative struct{ ID, SessionID int }

// ReadLineage returns nil for a hidden process.
func ReadLineage(processID int) (lineage []Relative) {
	for processID != 0 {
		status := readThreadStatus(uint32(processID))
		outerSessionID, _, _ := strings.Cut(findStatusField(status, "NSsid"), "\t")
		sessionID, _ := strconv.Atoi(outerSessionID)
		lineage = append(lineage, Relative{processID, sessionID})
		processID, _ = strconv.Atoi(findStatusField(status, "PPid"))
	}
	return lineage
}

// HasRelative reports whether lineage includes processID.
func HasRelative(lineage []Relative, processID int) bool {
	return slices.ContainsFunc(lineage, func(found Relative) bool { return found.ID == processID })
}

// ReadAllLineages returns the lineage of each visible process but this one.
func ReadAllLineages() (lineages [][]Relative) {
	names, _ := os.ReadDir("/proc") // Without it, no process can be identified.
	for _, name := range names {
		if processID, err := strconv.Atoi(name.Name()); err == nil && processID != os.Getpid() {
			lineages = append(lineages, ReadLineage(processID))
		}
	}
	return lineages
}

// ReadControlGroup returns a text that is equal for the processes of one control group.
func ReadControlGroup(processID int) string {
	content, _ := os.ReadFile(getProcessPath(processID, "cgroup")) // A process that has ended is in no group.
	return string(content)
}

// OpenInodes caches the inode numbers that each process has open, for the locks of one search.
type OpenInodes map[int]map[uint64]bool

// ReadInodes returns nil if the mount may not inspect the process, and before Linux 5.14.
// It reads fdinfo, because a stat of a descriptor would be a request to this mount.
func (o OpenInodes) ReadInodes(processID int) map[uint64]bool {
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
