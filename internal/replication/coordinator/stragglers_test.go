package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// writeAboveGaps leaves "repaired" on all nodes, "missed" on 1 to 7, and "later" on 4 to 10. Nodes 1 to 3 are down, and
// do not know that "missed" is decided. No catch-up or relay is possible until the caller resets DropRequest.
func writeAboveGaps(t *testing.T) (*nodetest.Cluster, *nodetest.Client) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	client.Put("repaired", "first")
	c.Clock.Advance(time.Second)
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return from.IsNode() || to >= 8 || (to <= 3 && request.GetKind() == wire.KindCommit)
	}
	client.Put("missed", "second")
	c.Clock.Advance(time.Millisecond)
	client.Kill()
	c.KillNodes(1, 2, 3)
	c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		return from.IsNode() || request.GetKind() == wire.KindRelayHistory
	}
	client = c.NewClient(client.Allocation)
	startedAt := c.Clock.GetElapsed()
	client.Put("later", "third")
	require.Less(t, c.Clock.GetElapsed()-startedAt, 10*time.Millisecond)
	require.EqualValues(t, 1, c.Inspect(10, client.Allocation).Committed.Version)
	return c, client
}

func TestStragglersVoteBeforeTheirCatchUp(t *testing.T) {
	c, client := writeAboveGaps(t)
	require.Equal(t, "third", c.NewClient(client.Allocation).Get("later"))
	vote, read := new(wire.ReadReply), &wire.Read{Allocation: client.Allocation, Query: history.Query{Kind: history.QueryState}}
	client.Call(10, wire.ClassForeground, read, vote, func(err error) { require.NoError(t, err) })
	c.Clock.Advance(time.Millisecond)
	require.EqualValues(t, 3, vote.Committed, "a read quorum may have no other holder of the last write")
	c.DropRequest = nil
	c.Clock.Advance(time.Minute)
	expected, actual := c.Inspect(4, client.Allocation), c.Inspect(10, client.Allocation)
	require.Equal(t, expected.StateDigest, actual.StateDigest)
	require.EqualValues(t, 1, actual.MissingFragments, "only the fragment of the missed write")
}

// The deletion of a lost allocation relies on each holder of a lock to report it.
func TestMemberReportsALockAboveItsGap(t *testing.T) {
	c, client := writeAboveGaps(t)
	inspectStraggler := func() (reply wire.InspectReply) {
		require.NoError(t, client.CallNode(10, &wire.Inspect{Allocation: client.Allocation}, &reply))
		return reply
	}
	require.False(t, inspectStraggler().IsLocked)
	snapshot := &history.Snapshot{Name: "delivery", LockedUntil: c.Clock.GetWallTime().Add(time.Minute).UnixNano()}
	change := history.Change{Kind: history.ChangeCreateSnapshot, Snapshot: snapshot, Version: history.CurrentVersion}
	client.RequireApplied(client.MakeChange(change))
	require.True(t, inspectStraggler().IsLocked, "the batch is tentative")
	client.Put("last", "fourth")
	require.True(t, inspectStraggler().IsLocked, "the batch is decided")
	c.Clock.Advance(time.Minute)
	actual := inspectStraggler()
	require.EqualValues(t, 1, actual.Committed.Version)
	require.False(t, actual.IsLocked, "the lock has expired")
}

func TestSixMembersAssembleTheHistoryFromBothSidesOfAGap(t *testing.T) {
	c, client := writeAboveGaps(t)
	c.Clock.Advance(time.Second)
	client.Kill()
	c.KillNodes(4, 5, 6, 7, 8, 9, 10)
	c.DropRequest = nil
	c.RestartNodes(1, 2, 3, 8, 9, 10)
	c.Clock.Advance(time.Minute)
	for _, node := range []cluster.NodeID{1, 10} {
		require.EqualValues(t, 3, c.Inspect(node, client.Allocation).Committed.Version)
	}
	require.Equal(t, "first", c.NewClient(client.Allocation).Get("repaired"))
}
