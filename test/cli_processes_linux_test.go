package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var caughtSignalsPattern = regexp.MustCompile(`(?m)^SigCgt:\s*(\w+)`)

func hasSignalHandler(t *testing.T, pid int, number syscall.Signal) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	mask, err := strconv.ParseUint(string(caughtSignalsPattern.FindSubmatch(status)[1]), 16, 64)
	require.NoError(t, err)
	return mask&(1<<(number-1)) != 0
}

// A signal to a pipeline also ends the producer, so put gets the signal and the end of its input at once.
func TestInterruptedPipelineStoresNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	putFile(t, createAllocation(t, c, "film"), "archive", []byte("complete"))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	upload := c.NewCommand("put", "-", "film/archive")
	upload.Stdin = reader
	_, err = writer.WriteString("partial")
	require.NoError(t, errors.Join(err, upload.Start(), reader.Close()))
	require.Eventually(t, func() bool {
		unreadCount, err := unix.IoctlGetInt(int(writer.Fd()), unix.TIOCINQ)
		return err == nil && unreadCount == 0
	}, clustertest.ConvergenceTimeout, 10*time.Millisecond)

	hasHandler := hasSignalHandler(t, upload.Process.Pid, syscall.SIGTERM)
	require.NoError(t, errors.Join(upload.Process.Signal(syscall.SIGTERM), writer.Close()))
	require.Error(t, upload.Wait())
	require.Equal(t, "complete", c.MustRun("get", "film/archive", "-"))
	require.False(t, hasHandler, "a handler for SIGTERM can run after the read of EOF")
}

func TestDownloadLeavesAFileThatIsOpenForWriting(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){"open-writer": func(p *copyPair) {
		// Unlike a descriptor of this process, that of a child is not inherited by the commands of parallel tests.
		writer := exec.Command("sh", "-c", `exec 3>>a 4<b && echo && read line`)
		writer.Dir = p.second
		input, inputErr := writer.StdinPipe()
		output, outputErr := writer.StdoutPipe()
		require.NoError(p, errors.Join(inputErr, outputErr, writer.Start()))
		defer input.Close()
		_, err := output.Read(make([]byte, 1))
		require.NoError(p, err)
		if !localfs.IsOpenForWriting(p.second + "/a") {
			p.Skip("the filesystem does not show writers")
		}
		p.writeFile(p.first, "a", "a1")
		p.writeFile(p.first, "b", "b1")
		p.put(0, p.first)
		// After a refusal, this new change time must not look like an undo.
		require.NoError(p, os.Link(filepath.Join(p.second, "a"), filepath.Join(p.TempDir(), "link")))
		require.Contains(p, p.get(exitConflict, p.second, "--dry-run").Stderr, "open for writing")
		require.Contains(p, p.get(exitConflict, p.second).Stderr, "open for writing")
		require.Equal(p, map[string]string{"a": "a0", "b": "b1", "sub/c": "c0"}, readTree(p.T, p.second))

		_, err = input.Write([]byte("\n"))
		require.NoError(p, errors.Join(err, writer.Wait()))
		p.get(0, p.second)
		require.Equal(p, readTree(p.T, p.first), readTree(p.T, p.second))
	}})
}
