package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// revertFileRecord overwrites a file, and then restores its earlier record on some nodes. The counts and the state digest stay correct.
func revertFileRecord(c *nodetest.Cluster, client *nodetest.Client, ids ...cluster.NodeID) (key []byte) {
	key = append(kv.MakeKey(kv.SpaceFile, client.Allocation, 0), "reverted"...)
	client.Put("reverted", "old")
	c.RequireConverged(time.Second)
	earlierRecord := c.Nodes[1].Store.Get(key)
	client.Put("reverted", "new")
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 1000}))
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 1000}))
	c.RequireConverged(time.Second)
	for _, id := range ids {
		c.Nodes[id].Store.Write([]kv.Mutation{{Key: key, Value: earlierRecord}})
	}
	return key
}

func TestScrubReplacesReplicaWithDifferentContent(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		t.Run(fmt.Sprint("isBusy=", isBusy), func(t *testing.T) {
			c, client := startCluster(t)
			putFilesWithMetadata(client, 300) // The changed record is then on the second page.
			key := revertFileRecord(c, client, 1)
			var writeNext func()
			writeNext = func() {
				client.Coordinator.Submit(client.MakePut("busy", "content"), func(history.Result, error) {})
				client.AfterFunc(5*time.Millisecond, writeNext)
			}
			if isBusy {
				writeNext()
			}
			runScrub(t, c, 1, 1)
			require.Equal(t, c.Nodes[10].Store.Get(key), c.Nodes[1].Store.Get(key))
		})
	}
}

func TestScrubReplacesNoContentWithoutAWriteQuorum(t *testing.T) {
	c, client := startCluster(t)
	revertFileRecord(c, client, 1)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindFetchPageDigest && to > cluster.WriteQuorum
	}
	runScrub(t, c, 1, 1)
	require.NotZero(t, c.RequestCounts[wire.KindFetchPageDigest])
	require.Zero(t, c.RequestCounts[wire.KindFetchStateTransfer])
}

// The scrub asks the peers in a random order, so some of the passes begin with the two that have the same wrong page.
func TestEachScrubReplacesContentThatThreeMembersHaveWrong(t *testing.T) {
	c, client := startCluster(t)
	key := revertFileRecord(c, client, 2, 3)
	for serial := range uint64(40) {
		c.Nodes[1].Store.Write([]kv.Mutation{{Key: key, Value: c.Nodes[2].Store.Get(key)}})
		require.NotEqual(t, c.Nodes[10].Store.Get(key), c.Nodes[1].Store.Get(key))
		runScrub(t, c, 1, serial+1)
		require.Equal(t, c.Nodes[10].Store.Get(key), c.Nodes[1].Store.Get(key), "pass %d", serial)
	}
}
