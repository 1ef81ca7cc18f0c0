//go:build linux

package mount

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The test is not parallel: it saturates the disk, which would make other tests' writes time out.
func TestConcurrentSavesNeedBoundedMemory(t *testing.T) {
	// memoryLimit is twice the sum of the cached blocks and the unsaved content that the manual states.
	const fileCount, fileSize, savedSize, memoryLimit = 500, 2 << 20, 512 << 10, 768 << 20
	if clustertest.IsRaceEnabled() {
		t.Skip("the race detector multiplies the memory use")
	}
	requireFUSE(t)
	f := &fixture{Fixture: clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")}
	// This excludes garbage that only awaits its collection.
	t.Setenv("GOMEMLIMIT", "512MiB")
	m, content := f.startMount(f.GetName()), makeText("frame", fileSize)
	var files []*os.File
	for index := range fileCount {
		files = append(files, m.openFile(fmt.Sprint(index), os.O_WRONLY|os.O_CREATE))
		writeText(t, files[index], content)
	}
	// A shorter upload takes the same buffers, and less of the nodes' time.
	for _, file := range files {
		require.NoError(t, file.Truncate(savedSize))
	}
	var closes errgroup.Group
	for _, file := range files {
		closes.Go(file.Close)
	}
	require.NoError(t, closes.Wait())

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.command.Process.Pid))
	require.NoError(t, err)
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var peakKibibytes int
	_, err = fmt.Sscan(value, &peakKibibytes)
	require.NoError(t, err)
	t.Logf("the mount took %d MiB", peakKibibytes>>10)
	require.LessOrEqual(t, peakKibibytes<<10, memoryLimit)
	f.RequireFile(fmt.Sprint(fileCount-1), []byte(content[:savedSize]))
}
