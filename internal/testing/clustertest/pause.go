package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inactiveThreadState matches a thread that is stopped, traced or has exited.
var inactiveThreadState = regexp.MustCompile(`\) [TtZX] `)

// Pause sends SIGSTOP to the named processes, and returns once they have stopped.
func (c *Cluster) Pause(names ...string) {
	c.t.Helper()
	c.signalProcesses(names, syscall.SIGSTOP)
	for _, name := range names {
		waitUntilStopped(c.t, c.GetProcess(name).PID)
	}
}

// waitUntilStopped follows a SIGSTOP. Until the kernel schedules the thread that takes the signal, the others can serve requests.
func waitUntilStopped(t testing.TB, pid int) {
	t.Helper()
	for deadline := time.Now().Add(ConvergenceTimeout); hasActiveThread(pid); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "process %d has not stopped", pid)
	}
}

func hasActiveThread(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid)) // the pattern is valid
	return slices.ContainsFunc(paths, func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && !inactiveThreadState.Match(stat)
	})
}
