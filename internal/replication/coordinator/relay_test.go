package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestCoordinatorRelaysHistoryToMemberWithoutPeers(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	allocation := c.CreateAllocation()
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.IsNode() && from.ID != to }
	c.KillNodes(1, 2, 3)
	for range 2*wire.MaxRelayedBatches + 20 {
		c.NewClient(allocation).Put("missed", "content")
	}
	c.RestartNodes(1, 2, 3)
	c.KillNodes(4)
	c.Clock.Advance(2 * time.Second)
	client := c.NewClient(allocation)
	client.Put("file", "content")
	require.Equal(t, "content", client.Get("file"))
}

func TestRelayCompletesAmongCompetingCoordinators(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	writer := c.NewClient(c.CreateAllocation())
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.ID == 1 && to != 1 }
	c.KillNodes(1)
	writer.Put("missed", "content")
	c.Clock.Advance(2 * time.Second)
	c.RestartNodes(1)
	c.KillNodes(2, 3, 4)
	c.Clock.Advance(2 * time.Second)
	for range 10 {
		client := c.NewClient(writer.Allocation)
		submission := client.MakePut("file", "content")
		submission.PreemptionLimit = 1
		client.Coordinator.Submit(submission, func(history.Result, error) {})
		c.Clock.Advance(300 * time.Millisecond)
	}
	require.NotZero(t, c.Inspect(1, writer.Allocation).Committed.Version)
}

func submitPut(t *testing.T, c *nodetest.Cluster, client *nodetest.Client) (err error) {
	isDone := false
	client.Coordinator.Submit(client.MakePut("file", "content"), func(_ history.Result, cause error) { isDone, err = true, cause })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return err
}

// This client has no router, like one that reaches no gateway: journal/bugs/user-beside-admin-batch.md.
func TestKnownBugUserCannotRelayAdminBatch(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	admin := c.NewClient(c.CreateAllocation())
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.ID == 1 && to != 1 }
	c.KillNodes(1)
	admin.RequireApplied(admin.MakeChange(history.Change{Kind: history.ChangeSettings}))
	c.Clock.Advance(2 * time.Second)
	c.RestartNodes(1)
	c.KillNodes(2, 3, 4)
	c.Clock.Advance(2 * time.Second)
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights = true
	require.Error(t, submitPut(t, c, user), "the bug is fixed, so this test must require success")
	require.NoError(t, submitPut(t, c, admin))
	t.Skip("known bug: without a gateway, a user's write fails if it needs a member that reaches no peer, and has missed an admin's batch")
}

func TestWriteSucceedsIfEachRoundTakesSeconds(t *testing.T) {
	for _, downNodes := range [][]cluster.NodeID{nil, {1, 2, 3}} {
		c := nodetest.NewCluster(t, 1)
		client := c.NewClient(c.CreateAllocation())
		c.KillNodes(downNodes...)
		c.ExtraLatency = 2500 * time.Millisecond
		require.NoError(t, submitPut(t, c, client), "nodes %v are down", downNodes)
	}
}

func TestCoordinatorAdoptsNodesThatItsEpochLacked(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	partial := &fixedDirectory{Directory: client.Environment.Directory, group: *c.Group}
	c.StartNode(11, memstore.New(memstore.SyncManual))
	c.KillNodes(11)
	partial.group.Members[0].Node = 11
	client.Environment.Directory = partial
	client.Put("first", "content")
	client.Environment.Directory = partial.Directory
	prepareCount := c.RequestCounts[wire.KindPrepare]
	client.Put("second", "content")
	require.Equal(t, prepareCount+cluster.MemberCount, c.RequestCounts[wire.KindPrepare])
}

type fixedDirectory struct {
	wire.Directory
	group cluster.Group
}

func (d *fixedDirectory) GetGroup(cluster.GroupID) *cluster.Group { return &d.group }
