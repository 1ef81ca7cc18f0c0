package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// crashDuringWrite overwrites "old" with "new" through a client that dies after holderCount fragment writes.
func crashDuringWrite(c *nodetest.Cluster, client *nodetest.Client, holderCount int) {
	client.Put("file", "old")
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return int(to) > holderCount }
	client.Coordinator.Submit(client.MakePut("file", "new"), func(history.Result, error) {})
	client.Kill()
	c.DropRequest = nil
	c.Clock.Advance(time.Millisecond)
}

func TestAbandonedTailIsCompletedOrRolledBack(t *testing.T) {
	for holderCount := 1; holderCount <= cluster.MemberCount; holderCount++ {
		t.Run(fmt.Sprint(holderCount), func(t *testing.T) {
			c, client := startCluster(t)
			crashDuringWrite(c, client, holderCount)
			clear(c.RequestCounts)
			c.RequireConverged(6 * time.Second)
			require.Equal(t, cluster.MemberCount, c.RequestCounts[wire.KindPrepare], "one recovery serves all members")

			reader := c.NewClient(client.Allocation)
			lastBatch := reader.Read(history.Query{Kind: history.QueryLog, Descending: true, Limit: 1}).Answer.Log[0]
			if holderCount < cluster.DataCount {
				require.Equal(t, "old", reader.Get("file"))
				require.Len(t, lastBatch.Batch.Undone, 1)
			} else {
				require.Equal(t, "new", reader.Get("file"))
				require.Empty(t, lastBatch.Batch.Undone)
			}
		})
	}
}

func TestTailIsResolvedWithThreeMembersPaused(t *testing.T) {
	c, client := startCluster(t)
	crashDuringWrite(c, client, 1)
	for _, id := range allNodes[7:] {
		c.Nodes[id].Pause()
	}
	c.RequireConverged(10 * time.Second)
}

func TestTailIsFoundAtStartAndAwaitsQuorum(t *testing.T) {
	for holderCount := 1; holderCount <= cluster.WriteQuorum; holderCount++ {
		c, client := startCluster(t)
		crashDuringWrite(c, client, holderCount)
		c.KillNodes(allNodes...)
		c.RestartNodes(allNodes[:cluster.WriteQuorum-1]...)
		c.Clock.Advance(time.Minute)
		require.Equal(t, 1, c.GetStatus(1).TentativeCount, "%d holders", holderCount)
		c.RestartNodes(allNodes[cluster.WriteQuorum-1])
		c.RequireConverged(10 * time.Second)
	}
}

func TestLostCommitIsCopiedWithoutRecovery(t *testing.T) {
	c, client := startCluster(t)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindCommit && to != 1
	}
	client.Put("file", "content")
	clear(c.RequestCounts)
	c.RequireConverged(6 * time.Second)
	require.Zero(t, c.RequestCounts[wire.KindPrepare])
}

func TestBusyWriterIsNeverPreempted(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "first")
	clear(c.RequestCounts)
	// Each Accept carries the previous Commit, so the members always have a tail.
	dropKinds(c, wire.KindCommit)
	for i := range 100 {
		client.Put("file", fmt.Sprint(i))
		c.Clock.Advance(200 * time.Millisecond)
	}
	require.Zero(t, c.RequestCounts[wire.KindPrepare])
}

func TestReaderWithoutWriteGrantGetsTailResolved(t *testing.T) {
	c, client := startCluster(t)
	crashDuringWrite(c, client, 7)
	reader, start := c.NewClient(client.Allocation), c.Clock.GetElapsed()
	reader.Grants[wire.AccessWrite] = false
	require.Equal(t, "new", reader.Get("file"))
	require.Less(t, c.Clock.GetElapsed()-start, time.Second, "virtual time")
}

func TestEmptyDisksAreAdmittedToEveryAllocation(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	for range 20 {
		c.CreateAllocation()
	}
	c.Clock.Advance(time.Second)
	for slot := range cluster.Slot(4) {
		c.ReplaceMember(slot, allNodes[slot], memstore.New(memstore.SyncManual))
	}
	require.False(t, c.Inspect(1, client.Allocation).Voting)
	require.True(t, c.GetStatus(1).IsUnverified)
	c.RequireConverged(3 * time.Second)
	c.KillNodes(7, 8, 9, 10)
	require.Equal(t, "content", client.Get("file"))
}

func TestOldDiskIsAdmittedOnce(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.Clock.Advance(time.Second)
	image := c.Nodes[1].Store.Clone()
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: "file"}))
	c.ReplaceMember(0, 1, image)
	require.False(t, c.Inspect(1, client.Allocation).Voting)
	c.RequireConverged(3 * time.Second)
	require.Empty(t, client.Get("file"))

	clear(c.RequestCounts)
	c.RestartNodes(1)
	c.RequireConverged(3 * time.Second)
	require.Zero(t, c.RequestCounts[wire.KindPrepare])
}

func TestAdmissionsDoNotYieldToTheirOwnCatchUps(t *testing.T) {
	const allocationCount = 1000
	c, _ := startCluster(t)
	for range allocationCount {
		c.CreateAllocation()
	}
	c.ReplaceMember(0, 1, memstore.New(memstore.SyncManual))
	// One admission for each yield of 10 ms would take 10 s.
	c.RequireConverged(2 * time.Second)
}
