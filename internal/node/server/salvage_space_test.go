package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// A foreign store, which counts toward the capacity, takes the space that the rebuild needs.
func TestNodeWithoutSpaceDeletesTheIndexOfItsEarlierStore(t *testing.T) {
	t.Parallel()
	const name, capacity = "node-1", 32 << 20
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}})
	connection := c.NewClient()
	_, err := connection.CreateAllocation(t.Context(), "film")
	require.NoError(t, err)
	_, err = connection.Allocation("film").PutBytes(t.Context(), "file", []byte("content"), client.PutOptions{})
	require.NoError(t, err)
	c.WaitHealthy()
	c.Kill(name)
	directory := c.GetProcess(name).DataDirectory
	foreignPath := filepath.Join(directory, "store.foreign-earlier")
	require.NoError(t, os.Mkdir(foreignPath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(foreignPath, "content"), nil, 0o600))
	require.NoError(t, os.Truncate(filepath.Join(foreignPath, "content"), capacity))
	require.NoError(t, os.Remove(filepath.Join(directory, "store", "FORMAT")))
	c.MustRun("repair", "pause")
	c.Start(name)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Equal(collect, 1, countDirectories(collect, c, name, "store.unusable-*/segments"))
		require.Zero(collect, countDirectories(collect, c, name, "store.unusable-*/index"))
	}, clustertest.ConvergenceTimeout, 100*time.Millisecond)
}
