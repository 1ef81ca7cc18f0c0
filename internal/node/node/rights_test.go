package node_test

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

func TestMemberHidesWhatPrecedesTheGrant(t *testing.T) {
	c, admin := startCluster(t)
	admin.Put("file", "secret")
	secretVersion := admin.Read(fileQuery).Answer.File.Version
	admin.Put("file", "public")
	c.RequireConverged(time.Minute)
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights, user.OldestVersion = true, secretVersion+1

	require.Equal(t, "public", user.Get("file"))
	pastQuery := history.Query{Kind: history.QueryFile, Path: "file", AtVersion: true, Version: secretVersion}
	require.Equal(t, history.StatusVersionNotGranted, user.Read(pastQuery).Answer.Status)
	require.Empty(t, user.Read(history.Query{Kind: history.QueryLog}).Answer.Log)
	var batches wire.FetchHistoryReply
	require.NoError(t, user.CallNode(1, &wire.FetchHistory{Allocation: admin.Allocation, After: secretVersion - 1}, &batches))
	require.Empty(t, batches.Batches)

	// For a later grant, this member is a straggler whose current file may have been deleted since.
	user.OldestVersion++
	var reply wire.ReadReply
	require.NoError(t, user.CallNode(1, &wire.Read{
		Allocation: admin.Allocation, Query: fileQuery, WithAnswer: true, WithFragment: true,
	}, &reply))
	require.Equal(t, wire.StatusOK, reply.Status)
	require.Empty(t, reply.Answer)
	require.Empty(t, reply.Fragment)
}

// Node 1 has missed only the commit of the grant's version, and can learn of it only from the user.
func TestUserWritesWithAnIsolatedSeventhMemberWhoseTailPrecedesTheGrant(t *testing.T) {
	c, admin := startCluster(t)
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		isVote := request.GetKind() == wire.KindAccept || request.GetKind() == wire.KindPrepare
		return from == c.Nodes[1].Process || (to == 1 && !isVote)
	}
	admin.Put("earlier", "content")
	c.Clock.Advance(100 * time.Millisecond)
	c.Nodes[1].Node.WithReplica(admin.Allocation, func(locked *replica.Replica) {
		require.Equal(t, []uint64{0, 1}, []uint64{locked.GetCommitted().Version, locked.GetHead().Version})
	})
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights, user.OldestVersion = true, 1
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, _ wire.Request) bool {
		return from == c.Nodes[1].Process || (to == 1 && from != user.Process)
	}
	c.KillNodes(8, 9, 10)
	user.Put("file", "content")
}

// The user's recovery must keep a prune that six members hold, and may not deliver it to a seventh.
func TestUserWritesAfterAnUndecidedPrune(t *testing.T) {
	c, admin := startCluster(t)
	accept, _ := makeAccept(admin, history.Head{}, history.Change{Kind: history.ChangePrune})
	for id := range cluster.NodeID(cluster.DataCount) {
		var reply wire.AcceptReply
		require.NoError(t, admin.CallNode(id+1, accept, &reply))
		require.Equal(t, wire.StatusOK, reply.Status)
	}
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights = true
	start := c.Clock.GetElapsed()
	user.Put("file", "content")
	require.Less(t, c.Clock.GetElapsed()-start, time.Second)
}
