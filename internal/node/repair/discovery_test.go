package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

var allNodes = []cluster.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}

func startCluster(t *testing.T) (*nodetest.Cluster, *nodetest.Client) {
	c := nodetest.NewCluster(t, 1)
	return c, c.NewClient(c.CreateAllocation())
}

// dropKinds loses all requests of the given kinds, so that a test depends on one mechanism.
func dropKinds(c *nodetest.Cluster, kinds ...wire.Kind) {
	c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		for _, kind := range kinds {
			if request.GetKind() == kind {
				return true
			}
		}
		return false
	}
}

func disconnectClients(c *nodetest.Cluster, id cluster.NodeID) {
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return !from.IsNode() && to == id }
}

func TestRestartedNodesRepairManyAllocations(t *testing.T) {
	c, _ := startCluster(t)
	c.KillNodes(8, 9, 10)
	var clients []*nodetest.Client
	for i := range 300 {
		clients = append(clients, c.NewClient(c.CreateAllocation()))
		clients[i].Put("file", fmt.Sprint(i))
	}
	dropKinds(c, wire.KindAnnounce)
	c.RestartNodes(8, 9, 10)
	c.RequireConverged(time.Second)
	c.KillNodes(1, 2, 3, 4)
	for i, client := range clients {
		require.Equal(t, fmt.Sprint(i), client.Get("file"))
	}
}

func TestWholeClusterRestartsAtOnce(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(10)
	client.Put("file", "content")
	c.RestartNodes(allNodes...)
	c.Clock.Advance(50 * time.Millisecond)
	for _, id := range allNodes {
		require.True(t, c.Nodes[id].Node.IsReady())
	}
	c.RequireConverged(10 * time.Second)
	require.Equal(t, "content", c.NewClient(client.Allocation).Get("file"))
}

func TestMemberThatClientCannotReachIsTold(t *testing.T) {
	c, client := startCluster(t)
	disconnectClients(c, 4)
	dropKinds(c, wire.KindCompare)
	for i := range 20 {
		client.Put("file", fmt.Sprint(i))
	}
	c.RequireConverged(time.Second)
	require.LessOrEqual(t, c.RequestCounts[wire.KindAnnounce], 2)
}

func TestHintsOutlastPartition(t *testing.T) {
	c, client := startCluster(t)
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.ID == 4 || to == 4 }
	client.Put("file", "content")
	c.Clock.Advance(time.Hour)
	c.IsDisconnected = nil
	announcementCount := c.RequestCounts[wire.KindAnnounce]
	c.RequireConverged(9 * time.Second)
	require.Greater(t, c.RequestCounts[wire.KindAnnounce], announcementCount)
}

func TestLateAnnouncementLeavesRepairedNodeVerified(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(4)
	client.Put("file", "content")
	c.Clock.Advance(time.Minute)
	c.RestartNodes(4)
	c.RequireConverged(time.Second)
	expected, announcementCount := c.GetStatus(4), c.RequestCounts[wire.KindAnnounce]
	require.False(t, c.Clock.AdvanceUntil(10*time.Second, func() bool { return c.GetStatus(4) != expected }))
	require.Greater(t, c.RequestCounts[wire.KindAnnounce], announcementCount)
}

func TestPausedNodeComparesWhenItResumes(t *testing.T) {
	c, client := startCluster(t)
	c.Nodes[4].Pause()
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return to == 4 }
	client.Put("file", "content")
	c.Clock.Advance(3 * time.Second)
	c.DropRequest = nil
	c.Nodes[4].Resume()
	c.RequireConverged(500 * time.Millisecond)
}

func TestPeriodicComparisonCoversLostHints(t *testing.T) {
	c, client := startCluster(t)
	disconnectClients(c, 4)
	dropKinds(c, wire.KindAnnounce)
	client.Put("file", "content")
	c.RequireConverged(2 * time.Minute)
}

func TestIdleNodesSendFewRequests(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(5 * time.Second)
	clear(c.RequestCounts)
	c.Clock.Advance(10 * time.Minute)
	require.Len(t, c.RequestCounts, 1)
	require.Less(t, c.RequestCounts[wire.KindCompare], len(allNodes)*80)
}

func TestLaggingMembersCompleteQuorum(t *testing.T) {
	c, client := startCluster(t)
	dropKinds(c, wire.KindAnnounce, wire.KindCompare)
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return !from.IsNode() && to >= 8 }
	for i := range 40 {
		client.Put("file", fmt.Sprint(i))
	}
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: "file"}))
	c.IsDisconnected = nil
	c.KillNodes(1, 2, 3)

	second, start := c.NewClient(client.Allocation), c.Clock.GetElapsed()
	second.Put("other", "content")
	require.Less(t, c.Clock.GetElapsed()-start, 10*time.Millisecond, "virtual time")
	require.Empty(t, second.Get("file"))
	c.DropRequest = nil
	c.RestartNodes(1, 2, 3)
	c.RequireConverged(10 * time.Second)
}

func TestUnfoundedCommitCausesBoundedWork(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(10)
	client.Send(1, wire.ClassForeground, &wire.Commit{Allocation: client.Allocation, Decided: history.Head{Version: 1000}})
	c.RequireConverged(time.Minute)
	require.Equal(t, 8, c.RequestCounts[wire.KindFetchHistory])
}

// pruneWithoutNode leaves node 10, which is down, behind the pruned history. Its state transfer has several pages.
func pruneWithoutNode(c *nodetest.Cluster, client *nodetest.Client) {
	client.Put("overwritten", "old")
	c.KillNodes(10)
	client.Put("overwritten", "new")
	for i := range 4 * history.RetainedRecords {
		submission := client.MakePut(fmt.Sprint("file", i), "content")
		submission.Operation.Changes[0].Attributes = []history.Attribute{{Key: "padding", Value: fmt.Sprintf("%10000d", i)}}
		client.RequireApplied(submission)
	}
	for range 4 {
		client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 2 * history.RetainedRecords}))
	}
}

func TestStateTransferReplacesPrunedHistory(t *testing.T) {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	c.RestartNodes(10)
	c.RequireConverged(time.Second)
	require.Greater(t, c.RequestCounts[wire.KindFetchStateTransfer], 2)
	c.KillNodes(1, 2, 3, 4)
	require.Equal(t, "new", client.Get("overwritten"))
}

func TestInterruptedStateTransferEnds(t *testing.T) {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	c.RestartNodes(10)
	require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool { return c.RequestCounts[wire.KindFetchStateTransfer] == 2 }))
	require.Equal(t, wire.StatusNotReady, c.Inspect(10, client.Allocation).Status)
	c.Nodes[10].Store.Sync()
	c.RestartNodes(10)
	c.RequireConverged(time.Second)
}
