//go:build linux

package procfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// InterruptingSignals omits those that programs get routinely, such as SIGCHLD, and SIGURG in Go. A fatal signal shows as SIGKILL.
	InterruptingSignals = 1<<(unix.SIGKILL-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGHUP-1) | 1<<(unix.SIGQUIT-1)
	// LockInterruptingSignals adds the timeout of flock -w. Other programs, such as git, get it each second from a progress timer.
	LockInterruptingSignals = InterruptingSignals | 1<<(unix.SIGALRM-1)
)

// HasInterruptingSignal is also true if the thread cannot be inspected.
func HasInterruptingSignal(threadID uint32, signals uint64) bool {
	status := readThreadStatus(threadID)
	for _, field := range []string{"SigPnd", "ShdPnd"} {
		if pending, err := strconv.ParseUint(findStatusField(status, field), 16, 64); err != nil || pending&signals != 0 {
			return true
		}
	}
	return false
}

// IsExiting reports whether a thread has dropped its table of descriptors, which the kernel then closes one by one.
// It is false if the thread cannot be inspected.
func IsExiting(threadID uint32) bool {
	return threadID != 0 && findStatusField(readThreadStatus(threadID), "FDSize") == "0"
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

func getProcessPath(processID int, name string) string {
	return filepath.Join("/proc", strconv.Itoa(processID), name)
}
