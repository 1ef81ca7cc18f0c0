package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// fillAllocation saves files of size until the nodes refuse one, and returns their paths, each of which is its content's seed.
func fillAllocation(t *testing.T, allocation *client.Allocation, size int64) (paths []string) {
	t.Helper()
	const maxFileCount = 10_000
	version, err := allocation.GetVersion(t.Context())
	require.NoError(t, err)
	for index := range maxFileCount {
		path := fmt.Sprint(version, "-", index)
		if _, err := allocation.PutBytes(t.Context(), path, makeContent(path, size), client.PutOptions{}); err != nil {
			require.ErrorIs(t, err, client.ErrNoSpace)
			return paths
		}
		paths = append(paths, path)
	}
	require.FailNow(t, "no write was refused")
	return nil
}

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
	allocation := createAllocation(t, c, "full")
	nodes := getMembers(t, allocation)
	largePaths := fillAllocation(t, allocation, stagedSize)
	fillAllocation(t, allocation, erasure.InlineLimit)
	frontends := newFrontends(t, c, "full")
	for _, frontend := range frontends {
		for _, size := range []int64{inlineSize, stagedSize} {
			err := frontend.put("refused", makeContent("refused", size), false)
			// Compaction may free the space of a refused upload at any time.
			for attempt := 0; err == nil && attempt < 10; attempt++ {
				fillAllocation(t, allocation, erasure.InlineLimit)
				err = frontend.put("refused", makeContent("refused", size), false)
			}
			require.ErrorContains(t, err, "no space", frontend.name)
		}
	}

	c.Kill(nodes...)
	c.Start(nodes...)
	c.WaitReady(nodes...)
	for _, path := range largePaths {
		requireFiles(t, c, "full", map[string][]byte{path: makeContent(path, stagedSize)})
	}
	for _, path := range largePaths {
		_, err := allocation.Delete(t.Context(), path, client.DeleteOptions{})
		require.NoError(t, err)
	}
	afterDeletes(c)
	content := makeContent("resumed", largeFileSize)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, frontends[0].put("resumed", content, false))
	}, clustertest.ConvergenceTimeout, 10*pollInterval)
	requireFiles(t, c, "full", map[string][]byte{"resumed": content})
	c.WaitHealthy()
}
