package test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
