//go:build linux

package bases

import "github.com/picoleta/ostraka/internal/mount/procfs"

// system is all that the rules know of processes. Tests replace it.
type system interface {
	findLineage(procfs.Process) []procfs.Relative
	identifyProcess(processID int, userID uint32) procfs.Process
	isRunning(procfs.Process) bool
	mayBeRunning(procfs.Process) bool
}

// hostSystem asks the kernel. Its value finds a lineage.
type hostSystem func(procfs.Process) []procfs.Relative

func (s hostSystem) findLineage(p procfs.Process) []procfs.Relative { return s(p) }

func (hostSystem) identifyProcess(processID int, userID uint32) procfs.Process {
	return procfs.IdentifyProcess(processID, userID)
}

func (hostSystem) isRunning(p procfs.Process) bool { return p.IsRunning() }

func (hostSystem) mayBeRunning(p procfs.Process) bool { return p.MayBeRunning() }
