package space

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// TestFullDisk starts with the default retention of 24 h, so only its shortening can free the deleted files.
func TestFullDisk(t *testing.T) {
	t.Run("NodesShortenTheRetention", func(t *testing.T) {
		checkFullDisk(t, []string{"OSTRAKA_MIN_RETENTION=1s"}, func(*clustertest.Cluster) {})
	})
	t.Run("UserShortensTheRetention", func(t *testing.T) {
		checkFullDisk(t, nil, func(c *clustertest.Cluster) { c.MustRun("allocation", "set", "full", "--retention", "1s") })
	})
}

func checkFullDisk(t *testing.T, environment []string, afterDeletes func(*clustertest.Cluster)) {
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: append(environment, "OSTRAKA_CAPACITY=16MiB")})
	allocation := harness.CreateAllocation(t, c, "full")
	nodes := harness.GetMembers(t, allocation)
	largePaths := harness.FillAllocation(t, allocation, harness.StagedSize)
	harness.FillAllocation(t, allocation, erasure.InlineLimit)
	frontends := harness.NewFrontends(t, c, "full")
	for _, frontend := range frontends {
		for _, size := range []int64{harness.InlineSize, harness.StagedSize} {
			err := frontend.Put("refused", harness.MakeContent("refused", size), false)
			// Compaction may free the space of a refused upload at any time.
			for attempt := 0; err == nil && attempt < 10; attempt++ {
				harness.FillAllocation(t, allocation, erasure.InlineLimit)
				err = frontend.Put("refused", harness.MakeContent("refused", size), false)
			}
			require.ErrorContains(t, err, "no space", frontend.Name)
		}
	}

	c.Kill(nodes...)
	c.Start(nodes...)
	c.WaitReady(nodes...)
	for _, path := range largePaths {
		harness.RequireFiles(t, c, "full", map[string][]byte{path: harness.MakeContent(path, harness.StagedSize)})
	}
	for _, path := range largePaths {
		_, err := allocation.Delete(t.Context(), path, client.DeleteOptions{})
		require.NoError(t, err)
	}
	afterDeletes(c)
	content := harness.MakeContent("resumed", harness.LargeFileSize)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, frontends[0].Put("resumed", content, false))
	}, clustertest.ConvergenceTimeout, 10*harness.PollInterval)
	harness.RequireFiles(t, c, "full", map[string][]byte{"resumed": content})
	c.WaitHealthy()
}
