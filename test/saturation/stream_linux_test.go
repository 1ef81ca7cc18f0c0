package saturation

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// The test is not parallel: it saturates the disk, which would make other tests' writes time out.
func TestStreamNeedsBoundedMemory(t *testing.T) {
	const memoryLimit = 256 << 20
	if clustertest.IsRaceEnabled() {
		t.Skip("the race detector multiplies the memory use")
	}
	size := int64(2 * memoryLimit)
	if harness.IsLongRun() {
		size = 10 << 30
	}
	c := clustertest.Start(t, clustertest.Options{})
	c.MustRun("allocation", "create", "film")
	sent, received := crc32.NewIEEE(), crc32.NewIEEE()

	put := c.NewCommand("put", "-", "film/stream")
	put.Stdin = io.TeeReader(harness.NewContentReader("stream", size), sent)
	require.Less(t, measurePeakMemory(t, put), memoryLimit)

	get := c.NewCommand("get", "film/stream", "-")
	get.Stdout = received
	require.Less(t, measurePeakMemory(t, get), memoryLimit)
	require.Equal(t, sent.Sum32(), received.Sum32())
}

// measurePeakMemory runs command and returns its highest resident size in bytes.
// It samples VmHWM, because the Maxrss of a child includes the memory of the process that started it.
func measurePeakMemory(t testing.TB, command *exec.Cmd) (peak int) {
	command.Stderr = t.Output()
	startTime := time.Now()
	require.NoError(t, command.Start())
	exited := make(chan error)
	go func() { exited <- command.Wait() }()
	for {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid)) // It vanishes at the exit.
		if _, value, found := strings.Cut(string(status), "VmHWM:"); found {
			var kibibytes int
			_, err := fmt.Sscan(value, &kibibytes)
			require.NoError(t, err)
			peak = max(peak, kibibytes<<10)
		}
		select {
		case err := <-exited:
			require.NoError(t, err)
			require.Positive(t, peak)
			t.Logf("%s took %v and %d MiB", command.Args[1], time.Since(startTime), peak>>20)
			return peak
		case <-time.After(harness.PollInterval):
		}
	}
}
