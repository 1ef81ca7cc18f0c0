package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// interruptStateTransferOfTentativeVersion restarts node 10 within a state transfer whose head only node 1 has committed.
// Nodes 1 to 3 are down, so the other six cannot decide that version.
func interruptStateTransferOfTentativeVersion(t *testing.T) (c *nodetest.Cluster, client *nodetest.Client, head history.Head) {
	c, client = startCluster(t)
	client.Put("file", "old")
	c.RequireConverged(time.Second)
	c.KillNodes(10)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindCommit && to != 1
	}
	client.Put("file", "new")
	var state history.State
	require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool {
		c.Nodes[1].Node.WithReplica(client.Allocation, func(replica *replica.Replica) { state = replica.GetHeader().State })
		return state.Head.Version > c.Inspect(4, client.Allocation).Committed.Version
	}))
	c.KillNodes(1, 2, 3)
	c.DropRequest = nil

	c.RestartNodes(10)
	c.Nodes[10].Node.WithReplica(client.Allocation, func(replica *replica.Replica) { require.True(t, replica.BeginStateTransfer(state)) })
	c.Nodes[10].Store.Sync()
	c.RestartNodes(10)
	clear(c.RequestCounts)
	return c, client, state.Head
}

func TestCommitOfInterruptedStateTransferIsRelayed(t *testing.T) {
	c, client, head := interruptStateTransferOfTentativeVersion(t)
	c.RequireConverged(10 * time.Second)
	require.Equal(t, head, c.Inspect(4, client.Allocation).Committed)
	require.Equal(t, "new", client.Get("file"))
}

func TestCommitIsNotRelayedWithoutARefusedStateTransfer(t *testing.T) {
	c, _, _ := interruptStateTransferOfTentativeVersion(t)
	dropKinds(c, wire.KindFetchStateTransfer)
	c.Clock.Advance(10 * time.Minute)
	require.Greater(t, c.RequestCounts[wire.KindFetchStateTransfer], cluster.MemberCount, "the first run has ended")
	require.Zero(t, c.RequestCounts[wire.KindCommit])
}
