package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func computeTailDigest(c *nodetest.Cluster, id cluster.NodeID) uint64 {
	repairer := c.Nodes[id].Node.GetRepairer()
	return repairer.ComputeTailDigest(repairer.TakeBaselines(func(cluster.GroupID) bool { return true })[0])
}

// loseFourMembersDuringWrite leaves nodes 1 to 6, of which holderCount have a tentative write.
func loseFourMembersDuringWrite(t *testing.T, holderCount int) (*nodetest.Cluster, *nodetest.Client) {
	c, client := startCluster(t)
	crashDuringWrite(c, client, holderCount)
	c.KillNodes(allNodes[cluster.DataCount:]...)
	return c, client
}

func TestTailDigestIsConstantWhileRollbacksFail(t *testing.T) {
	c, _ := loseFourMembersDuringWrite(t, cluster.DataCount)
	expected, unverifiedCount := computeTailDigest(c, 1), 0
	require.NotZero(t, expected)
	for range 200 {
		c.Clock.Advance(100 * time.Millisecond)
		for _, id := range allNodes[:cluster.DataCount] {
			require.Equal(t, expected, computeTailDigest(c, id))
			if c.GetStatus(id).IsUnverified {
				unverifiedCount++
			}
		}
	}
	require.NotZero(t, unverifiedCount, "the failed rollbacks schedule comparisons")
}

func TestTailDigestShowsAnAbsentWrite(t *testing.T) {
	c, _ := loseFourMembersDuringWrite(t, cluster.DataCount-1)
	require.NotEqual(t, computeTailDigest(c, 1), computeTailDigest(c, cluster.DataCount))
}

func TestTailDigestOmitsTheEmptyBatchOfAnInterruptedRecovery(t *testing.T) {
	c, client := loseFourMembersDuringWrite(t, cluster.DataCount)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindAccept && to >= cluster.DataCount
	}
	c.ReplaceMember(9, 10, memstore.New(memstore.SyncManual))
	c.Clock.Advance(time.Second)
	require.Greater(t, c.Inspect(1, client.Allocation).TentativeBatches, c.Inspect(cluster.DataCount, client.Allocation).TentativeBatches)
	require.NotZero(t, computeTailDigest(c, 1))
	require.Equal(t, computeTailDigest(c, 1), computeTailDigest(c, cluster.DataCount))
}

func TestJoiningMemberHasNoTailDigest(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	dropKinds(c, wire.KindPrepare)
	c.ReplaceMember(0, 1, memstore.New(memstore.SyncManual))
	for range 20 {
		require.Zero(t, computeTailDigest(c, 1))
		c.Clock.Advance(100 * time.Millisecond)
	}
	c.DropRequest = nil
	c.RequireConverged(time.Minute)
	require.NotZero(t, computeTailDigest(c, 1))
}

func TestUncheckedReplicaHasNoTailDigest(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	upgradeNodes(c, 1)
	require.Zero(t, computeTailDigest(c, 1))
}
