//go:build linux

package mount

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// threadTimeout is how long a thread ID is taken to name the same thread. The kernel reuses one only after all others.
	threadTimeout = time.Second
	// threadRetention is how long the table keeps an idle thread.
	threadRetention = 2 * time.Minute
	// interruptingSignals omits those that programs get routinely, such as SIGCHLD, and SIGURG in Go. A fatal signal shows as SIGKILL.
	interruptingSignals = 1<<(unix.SIGKILL-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGHUP-1) | 1<<(unix.SIGQUIT-1)
	// lockInterruptingSignals adds the timeout of flock -w. Other programs, such as git, get it each second from a progress timer.
	lockInterruptingSignals = interruptingSignals | 1<<(unix.SIGALRM-1)
)

// process identifies the sender of a request.
type process struct {
	id int
	// instance tells processes with the same ID apart. Before Linux 6.9 it is equal for all.
	instance uint64
	userID   uint32
}

func (p process) isRunning() bool { return p.instance != 0 && findInstance(p.id) == p.instance }

// shellPattern matches the first argument of a shell. That of a login shell begins with a dash.
var shellPattern = regexp.MustCompile(`(^-?|/)((a|r?ba|t?c|da|fi|hu|[lmo]?k|pdk|po|ya|z)?sh|busybox)[-.\d]*$`)

// isShell is false if /proc hides p. It reads the command line, because a script gives its own name to its process.
// The caller holds no lock, for the reason that findLineage gives.
func (p process) isShell() bool {
	commandLine, _ := os.ReadFile(getProcessPath(p.id, "cmdline")) // Without it, p gets the stricter rule.
	return shellPattern.MatchString(unix.ByteSliceToString(commandLine))
}

// findInstance returns 0 if the process does not exist. The start time in /proc/ID/stat is no alternative:
// a read of that file waits for an exec, which may be waiting for this mount to flush a file.
func findInstance(processID int) uint64 {
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return 0
	}
	var status unix.Stat_t
	_, _ = unix.Fstat(descriptor, &status), unix.Close(descriptor) // Neither fails on a valid descriptor.
	return status.Ino
}

// thread is what the mount remembers between the requests of one thread.
type thread struct {
	process            process
	usedAt, resolvedAt time.Time
	reopening          reopening
	lastLookup         resolvedName
	// refusedOpcode, unless 0, is that of a call with a conflict, whose repetition has not arrived yet.
	refusedOpcode uint32
	// callCount is the number of requests that cannot be a part of a write.
	callCount uint64
	// statNodeIDs are the cached names that have had an exact stat since firstStatAt.
	statNodeIDs  []uint64
	repeatedStat reopening
	firstStatAt  time.Time
	// lineage is set in the first thread of a process, which then had lineageInstance.
	lineage         []relative
	lineageInstance uint64
}

// threadTable is safe for concurrent use.
type threadTable struct {
	mutex   sync.Mutex
	threads map[uint32]*thread
	sweptAt time.Time
}

func (t *threadTable) updateThread(threadID uint32, update func(*thread)) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.sweptAt) > threadRetention {
		maps.DeleteFunc(t.threads, func(_ uint32, idle *thread) bool { return now.Sub(idle.usedAt) > threadRetention })
		t.sweptAt = now
	}
	found := t.threads[threadID]
	if found == nil {
		found = new(thread)
		t.threads[threadID] = found
	}
	found.usedAt = now
	update(found)
}

func (t *threadTable) getCallCount(threadID uint32) (callCount uint64) {
	t.updateThread(threadID, func(sender *thread) { callCount = sender.callCount })
	return callCount
}

// findProcess returns the process of a request's thread. All processes outside the mount's PID namespace have ID 0.
func (t *threadTable) findProcess(header *fuse.InHeader) (found process) {
	var isCurrent bool
	t.updateThread(header.Pid, func(sender *thread) { found, isCurrent = sender.process, time.Since(sender.resolvedAt) < threadTimeout })
	if !isCurrent {
		found.id, _ = strconv.Atoi(findStatusField(readThreadStatus(header.Pid), "Tgid"))
		found.instance = findInstance(found.id)
		t.findLineage(found)
		t.updateThread(header.Pid, func(sender *thread) { sender.process, sender.resolvedAt = found, time.Now() })
	}
	found.userID = header.Uid
	return found
}

// findLineage reads the lineage of p once. findProcess does that before the mutex of the file system is taken:
// whoever reads the status of an exiting process may have to end its mappings, and then waits for this mount to take their pages.
func (t *threadTable) findLineage(p process) (lineage []relative) {
	t.updateThread(uint32(p.id), func(first *thread) {
		if first.lineageInstance == p.instance {
			lineage = first.lineage
		}
	})
	if lineage == nil {
		lineage = readLineage(p.id)
		t.updateThread(uint32(p.id), func(first *thread) { first.lineage, first.lineageInstance = lineage, p.instance })
	}
	return lineage
}

// hasInterruptingSignal is also true if the thread cannot be inspected.
func hasInterruptingSignal(threadID uint32, signals uint64) bool {
	status := readThreadStatus(threadID)
	for _, field := range []string{"SigPnd", "ShdPnd"} {
		if pending, err := strconv.ParseUint(findStatusField(status, field), 16, 64); err != nil || pending&signals != 0 {
			return true
		}
	}
	return false
}

// readThreadStatus returns an empty string if the thread is not visible.
func readThreadStatus(threadID uint32) string {
	status, err := os.ReadFile("/proc/" + strconv.Itoa(int(threadID)) + "/status")
	if err != nil && threadID != 0 {
		return describeHiddenThread(int(threadID))
	}
	return string(status)
}

// describeHiddenThread returns the fields of a status that identify a thread which /proc hides, as with hidepid. It needs Linux 6.13.
func describeHiddenThread(threadID int) string {
	const threadFlag = unix.O_EXCL // PIDFD_THREAD
	descriptor, err := unix.PidfdOpen(threadID, threadFlag)
	if err != nil {
		return ""
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_PID}
	infoErr := unix.IoctlPidfdInfo(descriptor, &info)
	sessionID, err := unix.Getsid(threadID)
	if errors.Join(infoErr, err, unix.Close(descriptor)) != nil {
		return ""
	}
	return fmt.Sprintf("\nTgid:\t%d\nPPid:\t%d\nNSsid:\t%d\n", info.Tgid, info.Ppid, sessionID)
}

func findStatusField(status, name string) string {
	_, remainder, _ := strings.Cut(status, "\n"+name+":\t")
	value, _, _ := strings.Cut(remainder, "\n")
	return value
}

// readProcessSpace identifies the boot and the PID namespace in which process IDs are valid.
func readProcessSpace() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without these, the instances still tell most processes apart.
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return string(bootID) + namespace
}
