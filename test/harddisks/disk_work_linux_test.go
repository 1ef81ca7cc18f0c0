package harddisks

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/diskcluster"
	"github.com/picoleta/ostraka/test/harness"
)

const frameSize = 8 << 20

func TestDiskWorkOfOperations(t *testing.T) {
	t.Parallel()
	c := diskcluster.Start(t, diskcluster.Options{Options: clustertest.Options{Controllers: 1}, CountsFlash: true})
	allocation := harness.CreateAllocation(t, c.Cluster, "film")

	save := c.MeasureWork(func() { harness.PutFile(t, allocation, "small", []byte("content")) })
	require.GreaterOrEqual(t, save.Flash.SyncCount, int64(cluster.WriteQuorum))

	for index := range 6 {
		harness.PutFile(t, allocation, fmt.Sprint(index), harness.MakeContent(fmt.Sprint(index), frameSize))
		c.WaitHealthy() // A member that rebuilds the first file last would keep it in its active segment.
	}
	c.WaitForMigration()
	c.EvictCaches()
	open := c.MeasureWork(func() {
		harness.RequireFiles(t, c.Cluster, "film", map[string][]byte{"0": harness.MakeContent("0", frameSize)})
	})
	t.Logf("save: %+v; open: %+v", save.Flash, open.HardDisks)
	require.GreaterOrEqual(t, open.HardDisks.ReadBytes, int64(frameSize))
	require.GreaterOrEqual(t, open.HardDisks.ReadSeekCount, int64(cluster.DataCount))
}
