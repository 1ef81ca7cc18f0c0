package harddisks

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/diskcluster"
	"github.com/picoleta/ostraka/test/harness"
)

const (
	frameSize  = 8 << 20
	frameCount = 8
)

func makeFrame(index int) []byte { return harness.MakeContent(fmt.Sprint(index), frameSize) }

func TestDiskWorkOfOperations(t *testing.T) {
	t.Parallel()
	c := diskcluster.Start(t, diskcluster.Options{Options: clustertest.Options{Controllers: 1}, CountsFlash: true})
	allocation := harness.CreateAllocation(t, c.Cluster, "film")

	save := c.MeasureWork(func() { harness.PutFile(t, allocation, "small", []byte("content")) })
	require.GreaterOrEqual(t, save.Flash.SyncCount, int64(cluster.WriteQuorum))

	files := map[string][]byte{"small": []byte("content")}
	for index := range frameCount {
		files[fmt.Sprint(index)] = makeFrame(index)
		harness.PutFile(t, allocation, fmt.Sprint(index), files[fmt.Sprint(index)])
		c.WaitHealthy() // A member that rebuilds the first file last would keep it in its active segment.
	}
	c.WaitForMigration()
	c.EvictCaches()
	open := c.MeasureWork(func() { harness.RequireFiles(t, c.Cluster, "film", map[string][]byte{"0": files["0"]}) }).HardDisks
	t.Logf("open: %+v", open)
	require.GreaterOrEqual(t, open.ReadBytes, int64(frameSize))
	require.GreaterOrEqual(t, open.ReadSeekCount, int64(cluster.DataCount))

	scrub := c.MeasureWork(func() { c.MustRun("scrub", "--wait") }).HardDisks
	t.Logf("scrub: %+v", scrub)
	require.Greater(t, scrub.ReadBytes, int64(frameCount*frameSize/2), "the scrub reads past the page cache")
	require.Less(t, scrub.ReadCount, scrub.ReadBytes>>19, "the scrub reads no single fragments")

	// Each quorum of seven includes a node with a hung disk.
	c.EvictCaches()
	resume := c.HangHardDisks(c.Nodes[:cluster.MemberCount-cluster.DataCount]...)
	var readers sync.WaitGroup
	for index := range frameCount {
		reader, path := c.NewUncachedClient().Allocation("film"), fmt.Sprint(index)
		readers.Go(func() {
			content, _, err := reader.Get(t.Context(), path)
			assert.True(t, err == nil && bytes.Equal(files[path], content), "frame %d: %v", index, err)
		})
	}
	readers.Wait()
	for index := range frameCount {
		for path, content := range map[string][]byte{"new-frame": makeFrame(-index), "new-small": {byte(index)}} {
			files[fmt.Sprint(path, index)] = content
			harness.PutFile(t, allocation, fmt.Sprint(path, index), content)
		}
	}
	harness.RequireFiles(t, c.Cluster, "film", files)
	resume()
	c.WaitForMigration()
}
