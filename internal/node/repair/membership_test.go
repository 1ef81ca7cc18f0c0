package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestIncomingNodeAvoidsAStalledPredecessor(t *testing.T) {
	const slot, predecessor, incoming = 3, 4, 11
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	var sources []cluster.NodeID
	observeFetches(c, func(_, to cluster.NodeID, _ *wire.FetchFragments) { sources = append(sources, to) })
	c.StalledNode = predecessor
	c.StartCopy(cluster.SlotHolder{Node: incoming, Slot: slot})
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
	c.StartCopy(cluster.SlotHolder{Node: incoming, Slot: slot})
	for step := 0; ; step++ {
		require.Less(t, step, 200*writesPerSecond, "the copy has not ended")
		client.Put("file", "content")
		c.Clock.Advance(time.Second / writesPerSecond)
		if c.Nodes[incoming].Node.GetCopyProgress(c.Group.ID).IsReady {
			require.Equal(t, 1, c.GetStatus(incoming).AllocationCount)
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
	observeFetches(c, func(from, to cluster.NodeID, fetch *wire.FetchFragments) {
		if from == incoming {
			fetchCounts[to] += len(fetch.Addresses)
		}
	})

	c.StartCopy(cluster.SlotHolder{Node: incoming, Slot: slot})
	c.Clock.Advance(3 * time.Second)
	require.Equal(t, c.GetStatus(source), c.GetStatus(incoming))
	require.Equal(t, map[cluster.NodeID]int{source: 4}, fetchCounts)
	prepareReply, readReply := &wire.PrepareReply{}, &wire.ReadReply{}
	require.NoError(t, client.CallNode(incoming, &wire.Prepare{Allocation: client.Allocation, Ballot: cluster.Ballot{Epoch: 1}}, prepareReply))
	require.NoError(t, client.CallNode(incoming, &wire.Read{Allocation: client.Allocation, Query: history.Query{}}, readReply))
	require.Equal(t, []wire.Status{wire.StatusNotMember, wire.StatusNotMember}, []wire.Status{prepareReply.Status, readReply.Status})

	// A write between the copy and the handover is copied too.
	client.Put("late", "content")
	fetchCount := c.RequestCounts[wire.KindFetchFragments]
	c.HandOverSlot()
	c.RequireConverged(3 * time.Second)
	require.Equal(t, map[cluster.NodeID]int{source: 4}, fetchCounts)
	require.Equal(t, fetchCount+1, c.RequestCounts[wire.KindFetchFragments])
	client.RequireFragments(slot, blob, content)

	require.True(t, c.Nodes[source].Node.EraseReplica(client.Allocation, slot))
	for key := range kv.ScanRange(c.Nodes[source].Store, []byte{0}, []byte{0xff}) {
		require.Equal(t, kv.SpaceNode, kv.Space(key[0]), "the predecessor has kept key %q", key)
	}
}

func TestFormerMemberKeepsItsFragmentsUntilItIsReleased(t *testing.T) {
	const slot, former = 3, 4
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	c.ReplaceMember(slot, 11, memstore.New(memstore.SyncManual))
	countKeys := func() (count int) {
		for range kv.ScanRange(c.Nodes[former].Store, []byte{0}, []byte{0xff}) {
			count++
		}
		return count
	}
	c.Nodes[former].Node.EraseReplica(client.Allocation, slot)
	require.Positive(t, countKeys())
	c.ChangeGroup(func(group *cluster.Group) { group.Former = nil })
	require.True(t, c.Nodes[former].Node.EraseReplica(client.Allocation, slot))
	require.Zero(t, countKeys())
}

func TestLargeReplicaIsErasedInStepsAndMayReturnBetweenThem(t *testing.T) {
	const slot, former, fileCount = 3, 4, 10_000
	for _, isReturning := range []bool{false, true} {
		c, client := startCluster(t)
		submission := client.MakePut("file", "content")
		for index := range fileCount {
			submission.Operation.Changes = append(submission.Operation.Changes, history.Change{Kind: history.ChangePut, Path: fmt.Sprint(index)})
		}
		client.RequireApplied(submission)
		c.RequireConverged(time.Second)
		c.ReplaceMember(slot, 11, memstore.New(memstore.SyncManual))
		c.RequireConverged(time.Minute)
		c.ChangeGroup(func(group *cluster.Group) { group.Former = nil })
		store := c.Nodes[former].Store
		countFiles := func() (count int) {
			for range kv.ScanPrefix(store, []byte{byte(kv.SpaceFile)}) {
				count++
			}
			return count
		}
		require.False(t, c.Nodes[former].Node.EraseReplica(client.Allocation, slot))
		require.InDelta(t, fileCount/2, countFiles(), fileCount/4)
		if isReturning {
			c.ChangeGroup(func(group *cluster.Group) { group.AdmitMember(cluster.SlotHolder{Node: former, Slot: slot}) })
			c.RequireConverged(time.Minute)
			require.Equal(t, fileCount+1, countFiles())
			continue
		}
		require.False(t, c.Nodes[former].Node.EraseReplica(client.Allocation, slot))
		require.True(t, c.Nodes[former].Node.EraseReplica(client.Allocation, slot))
		require.Zero(t, countFiles())
	}
}
