//go:build linux

package procfs

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHiddenThreadIsIdentified(t *testing.T) {
	threadID := unix.Gettid()
	described, status := describeHiddenThread(threadID), readThreadStatus(uint32(threadID))
	if described == "" {
		t.Skip("the kernel is older than Linux 6.13")
	}
	for _, field := range []string{"Tgid", "PPid", "NSsid"} {
		require.Equal(t, strings.Fields(findStatusField(status, field))[0], findStatusField(described, field), field)
	}
}

func TestThreadsShareTheirProcessButNotTheirState(t *testing.T) {
	var table ThreadTable[int]
	tasks, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	require.Greater(t, len(tasks), 1)
	for _, task := range tasks {
		threadID, err := strconv.ParseUint(task.Name(), 10, 32)
		require.NoError(t, err)
		require.Equal(t, IdentifyProcess(os.Getpid(), 7), table.FindProcess(uint32(threadID), 7))
		table.UpdateThread(uint32(threadID), func(callCount *int) {
			require.Zero(t, *callCount)
			*callCount++
		})
	}
	require.True(t, table.FindProcess(0, 7).IsHidden())
}

func TestLineageAndLivenessOfAChild(t *testing.T) {
	command := exec.Command("sh", "-c", "echo; read -r line")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	child := IdentifyProcess(command.Process.Pid, 0)
	require.True(t, child.IsRunning() && child.IsShell())
	require.False(t, IdentifyProcess(os.Getpid(), 0).IsShell())
	require.Equal(t, ReadLineage(os.Getpid()), ReadLineage(child.ID)[1:])

	require.NoError(t, input.Close())
	require.Error(t, command.Wait(), "read fails at the end of its input")
	require.False(t, child.IsRunning() || child.MayBeRunning())
}
