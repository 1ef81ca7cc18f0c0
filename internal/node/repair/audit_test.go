package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// Six peers cannot run a recovery, so they can learn the decision only from the diverged member.
func TestDivergedMemberKeepsVersionCommittedDuringAudit(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	// No audit finishes until member 1 has a record with the diverged digest, and all members have a tail.
	droppedKinds := []wire.Kind{wire.KindFetchDigest}
	c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		return slices.Contains(droppedKinds, request.GetKind())
	}
	divergeReplica(t, c, 1, client.Allocation)
	c.Clock.Advance(5 * time.Second)
	client.Put("other", "earlier")
	c.Clock.Advance(5 * time.Second)
	droppedKinds = append(droppedKinds, wire.KindCommit)
	client.Put("other", "acknowledged")
	client.Kill()
	c.KillNodes(8, 9, 10)
	require.EqualValues(t, 1, c.Inspect(2, client.Allocation).TentativeBatches)

	isAuditing := false
	c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		if !isAuditing && request.GetKind() == wire.KindFetchDigest {
			isAuditing = true
			c.Nodes[1].Node.WithReplica(client.Allocation, func(replica *replica.Replica) { replica.Commit(replica.GetHead()) })
		}
		return false
	}
	c.RestartNodes(1)
	c.RequireConverged(30 * time.Second)
	require.True(t, isAuditing)
	requireFileOnMember(t, c, 1, client.Allocation)
	require.Equal(t, "acknowledged", c.NewClient(client.Allocation).Get("other"))
}

// Without the diverged member, five voting members would remain, which can neither read nor admit the joining one.
func TestJoiningMemberDoesNotCountInAudit(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindPrepare
	}
	c.KillNodes(7, 8, 9, 10)
	c.ReplaceMember(6, 11, memstore.New(memstore.SyncManual))
	c.Clock.Advance(5 * time.Second)
	joining := c.Inspect(11, client.Allocation)
	require.False(t, joining.Voting)
	require.Equal(t, c.Inspect(2, client.Allocation).Committed, joining.Committed)

	divergeReplica(t, c, 3, client.Allocation)
	c.Clock.Advance(10 * time.Second)
	require.NotZero(t, c.RequestCounts[wire.KindFetchDigest])
	require.Zero(t, c.RequestCounts[wire.KindFetchStateTransfer])

	c.DropRequest = nil
	c.RestartNodes(8, 9, 10)
	c.RequireConverged(30 * time.Second)
	requireFileOnMember(t, c, 3, client.Allocation)
}

// Member 10 would answer reads from the copied state, and count toward a majority for it.
func TestStateTransferOfDivergedMemberIsNotInstalled(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	pruneWithoutNode(c, client)
	c.Clock.Advance(time.Second)
	// Member 1 cannot finish an audit, and is the only source of a state transfer.
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return (request.GetKind() == wire.KindFetchDigest && from == c.Nodes[1].Process) ||
			(request.GetKind() == wire.KindFetchStateTransfer && to != 1)
	}
	divergeReplica(t, c, 1, client.Allocation)
	c.RestartNodes(10)
	isCopied := func() bool {
		return c.Inspect(10, client.Allocation).StateDigest == c.Inspect(1, client.Allocation).StateDigest
	}
	require.False(t, c.Clock.AdvanceUntil(2*time.Minute, isCopied))
	require.NotZero(t, c.RequestCounts[wire.KindFetchStateTransfer])

	c.DropRequest = nil
	c.RequireConverged(time.Minute)
	requireFileOnMember(t, c, 10, client.Allocation)
}
