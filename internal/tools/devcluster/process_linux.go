package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// Indexes into the fields of /proc/PID/stat that follow the command name (proc_pid_stat(5)).
const (
	stateIndex       = 0
	threadCountIndex = 17
	startTimeIndex   = 19
)

var sharedPendingSignals = regexp.MustCompile(`(?m)^ShdPnd:\s*([0-9a-f]+)$`)

// readBootID qualifies a start time, which the kernel counts from boot.
var readBootID = sync.OnceValues(func() ([]byte, error) {
	return os.ReadFile("/proc/sys/kernel/random/boot_id")
})

func readProcessState(pid int) (processState, error) {
	bootID, err := readBootID()
	if err != nil {
		return processState{}, err
	}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processState{}, err
	}
	// The command name may itself contain spaces and parentheses.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= startTimeIndex {
		return processState{}, fmt.Errorf("/proc/%d/stat has only %d fields", pid, len(fields))
	}
	return processState{
		startTime: string(bytes.TrimSpace(bootID)) + "/" + fields[startTimeIndex],
		killed:    isKillPending(pid),
		// The main thread becomes a zombie while other threads may still hold the files.
		exited: fields[stateIndex] == "Z" && fields[threadCountIndex] == "1",
	}, nil
}

func isKillPending(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return true // The process was reaped meanwhile.
	}
	match := sharedPendingSignals.FindSubmatch(status)
	if match == nil {
		return false
	}
	mask, err := strconv.ParseUint(string(match[1]), 16, 64)
	return err == nil && mask&(1<<(syscall.SIGKILL-1)) != 0
}
