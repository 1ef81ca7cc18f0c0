package devcluster

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startSleeper starts a child that is not reaped before the test ends.
func startSleeper(t *testing.T) Process {
	command := exec.Command("sleep", "600")
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	state, err := readProcessState(command.Process.Pid)
	require.NoError(t, err)
	return Process{Name: "sleeper", PID: command.Process.Pid, StartTime: state.startTime}
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	current := startSleeper(t)
	earlier := Process{Name: "earlier", PID: current.PID, StartTime: "another start time"}

	require.False(t, earlier.IsRunning())
	require.NoError(t, earlier.Signal(syscall.SIGKILL))
	require.NoError(t, StopProcesses([]Process{earlier}))
	require.Equal(t, processState{startTime: current.StartTime}, current.getState())
}

func TestProcessThatNeverStartedIsNotRunning(t *testing.T) {
	require.False(t, (&Process{Name: "node-0"}).IsRunning())
}

func TestKilledProcessIsRecognizedAtOnce(t *testing.T) {
	process := startSleeper(t)
	require.NoError(t, process.Signal(syscall.SIGKILL))

	state := process.getState()
	require.True(t, state.killed || state.exited)
	require.NoError(t, process.WaitForExit(t.Context()))
}

func TestPausedProcessIsStopped(t *testing.T) {
	process := startSleeper(t)
	require.NoError(t, process.Signal(syscall.SIGSTOP))
	require.True(t, process.IsRunning())

	require.NoError(t, StopProcesses([]Process{process}))
	require.False(t, process.IsRunning())
}
