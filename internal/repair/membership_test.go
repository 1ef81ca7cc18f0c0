package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/kv/memstore"
	"github.com/picoleta/ostraka/internal/node/nodetest"
	"github.com/picoleta/ostraka/internal/protocol"
)

func startCopy(c *nodetest.Cluster, incoming cluster.SlotHolder) {
	copying := *c.Group
	copying.Incoming = incoming
	c.Group = &copying
	c.StartNode(incoming.Node, memstore.New(memstore.SyncManual))
}

func TestIncomingNodeAvoidsAStalledPredecessor(t *testing.T) {
	const slot, predecessor, incoming = 3, 4, 11
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	var sources []cluster.NodeID
	observeFetches(c, func(_, to cluster.NodeID, _ *protocol.FetchFragments) { sources = append(sources, to) })
	c.StalledNode = predecessor
	startCopy(c, cluster.SlotHolder{Node: incoming, Slot: slot})
	c.Clock.Advance(3 * time.Second)
	require.Equal(t, c.GetStatus(predecessor), c.GetStatus(incoming))
	require.Len(t, sources, cluster.DataCount)
	require.NotContains(t, sources, cluster.NodeID(predecessor))
}

func TestCopyEndsAlthoughWritesAreFaster(t *testing.T) {
	const slot, incoming, initialCount, writesPerSecond = 3, 11, 2000, 100
	c, client := startCluster(t)
	for range initialCount {
		client.Put("file", "content")
	}
	c.RequireConverged(time.Second)
	// This share copies about half as many fragments as are written.
	c.RepairOptions.FixedShare = 0.003
	startCopy(c, cluster.SlotHolder{Node: incoming, Slot: slot})
	for step := 0; ; step++ {
		require.Less(t, step, 200*writesPerSecond, "the copy has not ended")
		client.Put("file", "content")
		c.Clock.Advance(time.Second / writesPerSecond)
		if status := c.GetStatus(incoming); !status.IsUnverified && status.LaggingCount+status.MissingFragmentCount == 0 {
			require.Equal(t, 1, status.AllocationCount)
			return
		}
	}
}

func TestIncomingNodeCopiesEachFragmentOnceAndDoesNotVote(t *testing.T) {
	const slot, source, incoming = 3, 4, 11
	c, client := startCluster(t)
	client.Put("small", "content")
	content := makeContent(3 * erasure.StripeSize)
	blob := client.PutStaged("large", content, cluster.AllSlots)
	c.RequireConverged(time.Second)
	fetchCounts := map[cluster.NodeID]int{}
	observeFetches(c, func(from, to cluster.NodeID, fetch *protocol.FetchFragments) {
		if from == incoming {
			fetchCounts[to] += len(fetch.Addresses)
		}
	})

	startCopy(c, cluster.SlotHolder{Node: incoming, Slot: slot})
	c.Clock.Advance(3 * time.Second)
	require.Equal(t, c.GetStatus(source), c.GetStatus(incoming))
	require.Equal(t, map[cluster.NodeID]int{source: 4}, fetchCounts)
	prepareReply, readReply := &protocol.PrepareReply{}, &protocol.ReadReply{}
	require.NoError(t, client.CallNode(incoming, &protocol.Prepare{Allocation: client.Allocation, Ballot: cluster.Ballot{Epoch: 1}}, prepareReply))
	require.NoError(t, client.CallNode(incoming, &protocol.Read{Allocation: client.Allocation, Query: history.Query{}}, readReply))
	require.Equal(t, []protocol.Status{protocol.StatusNotMember, protocol.StatusNotMember}, []protocol.Status{prepareReply.Status, readReply.Status})

	// A write between the copy and the new epoch is copied from the former member.
	client.Put("late", "content")
	moved := *c.Group
	moved.Incoming = cluster.SlotHolder{}
	c.Group = &moved
	c.ReplaceMember(slot, incoming, c.Nodes[incoming].Store)
	c.RequireConverged(3 * time.Second)
	require.Equal(t, map[cluster.NodeID]int{source: 5}, fetchCounts)
	client.RequireFragments(slot, blob, content)

	former, store := c.Nodes[source].Node, c.Nodes[source].Store
	countKeys := func() (count int) {
		for range kv.ScanRange(store, []byte{0}, []byte{0xff}) {
			count++
		}
		return count
	}
	former.EraseReplica(client.Allocation, slot)
	require.Positive(t, countKeys(), "a former member keeps its fragments")
	settled := *c.Group
	settled.Former = nil
	c.Group = &settled
	require.True(t, former.EraseReplica(client.Allocation, slot))
	require.Zero(t, countKeys())
}
