//go:build linux

package procfs

import (
	"errors"
	"os"
	"regexp"

	"golang.org/x/sys/unix"
)

// Process identifies the sender of a request. All processes outside the mount's PID namespace have ID 0.
type Process struct {
	ID int
	// Instance tells processes with the same ID apart. Before Linux 6.9 it is equal for all.
	Instance uint64
	UserID   uint32
}

// IdentifyProcess returns the process that has processID now.
func IdentifyProcess(processID int, userID uint32) Process {
	return Process{ID: processID, Instance: FindInstance(processID), UserID: userID}
}

// IsHidden reports whether p is outside the mount's PID namespace.
func (p Process) IsHidden() bool { return p.ID == 0 }

// IsLockOwner reports whether p is a result of WithLockOwner.
func (p Process) IsLockOwner() bool { return p.IsHidden() && p.Instance != 0 }

// WithLockOwner returns the zero process unless p is hidden and lockOwner is known.
func (p Process) WithLockOwner(lockOwner uint64) Process {
	if !p.IsHidden() || lockOwner == 0 {
		return Process{}
	}
	return Process{Instance: lockOwner, UserID: p.UserID}
}

// IsRunning is false for a process that the mount cannot identify.
func (p Process) IsRunning() bool { return p.Instance != 0 && FindInstance(p.ID) == p.Instance }

// MayBeRunning is IsRunning, except that it is true for a process that the mount cannot identify.
func (p Process) MayBeRunning() bool {
	if p.Instance == 0 || p.IsHidden() {
		return p.IsHidden() || !errors.Is(unix.Kill(p.ID, 0), unix.ESRCH)
	}
	return p.IsRunning()
}

// shellPattern matches the first argument of a shell. That of a login shell begins with a dash.
var shellPattern = regexp.MustCompile(`(^-?|/)((a|r?ba|t?c|da|fi|hu|[lmo]?k|pdk|po|ya|z)?sh|busybox)[-.\d]*$`)

// IsShell is false if /proc hides p. It reads the command line, because a script gives its own name to its process.
// The caller holds no lock, for the reason that FindLineage gives.
func (p Process) IsShell() bool {
	commandLine, _ := os.ReadFile(getProcessPath(p.ID, "cmdline")) // Without it, p gets the stricter rule.
	return shellPattern.MatchString(unix.ByteSliceToString(commandLine))
}

// FindInstance returns 0 if the process does not exist. The start time in /proc/ID/stat is no alternative:
// a read of that file waits for an exec, which may be waiting for this mount to flush a file.
func FindInstance(processID int) uint64 {
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return 0
	}
	var status unix.Stat_t
	_, _ = unix.Fstat(descriptor, &status), unix.Close(descriptor) // Neither fails on a valid descriptor.
	return status.Ino
}

// ReadProcessSpace identifies the boot and the PID namespace in which process IDs are valid.
func ReadProcessSpace() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without these, the instances still tell most processes apart.
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return string(bootID) + namespace
}
