package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// startTenure returns a busy allocation's former home, and the successor that has just displaced it.
func startTenure(t *testing.T) (c *nodetest.Cluster, former, successor *testHome) {
	c, client := startCluster(t)
	for range 12 {
		c.NewClient(client.Allocation).Put("file", "content")
	}
	former, successor = newTestHome(c, client.Allocation, 2), newTestHome(c, client.Allocation, 1)
	former.Put("file", "content")
	_, err := successor.submitPut(t, c, former.home)
	require.NoError(t, err)
	require.True(t, successor.Coordinator.IsBusy())
	return c, former, successor
}

func TestDisplacementCountsOnlyAfterTheTenure(t *testing.T) {
	c, former, successor := startTenure(t)
	startedAt := c.Clock.GetElapsed()
	for {
		named, err := former.submitPut(t, c, successor.home)
		if err == nil {
			break
		}
		require.ErrorIs(t, err, wire.ErrContended)
		require.Equal(t, successor.home, named)
		require.Less(t, c.Clock.GetElapsed()-startedAt, 3*time.Second)
		c.Clock.Advance(100 * time.Millisecond)
		successor.Put("file", "later")
	}
	require.Greater(t, c.Clock.GetElapsed()-startedAt, 2*time.Second)
}

func TestSilenceEndsTheTenure(t *testing.T) {
	c, former, successor := startTenure(t)
	c.Clock.Advance(260 * time.Millisecond)
	_, err := former.submitPut(t, c, successor.home)
	require.NoError(t, err)
}
