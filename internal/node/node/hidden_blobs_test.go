package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestReaderFetchesNoGuessableBlobFromBeforeItsGrant(t *testing.T) {
	c, admin := startCluster(t)
	// PutStaged numbers its blobs as release 0.1.0 did.
	blob := admin.PutStaged("file", []byte("secret"), cluster.AllSlots)
	isServed := func(oldestVersion uint64) bool {
		c.Clock.Advance(10 * time.Millisecond)
		user := c.NewClient(admin.Allocation)
		user.LacksAdminRights, user.OldestVersion = true, oldestVersion
		request := &wire.FetchFragments{Allocation: admin.Allocation, Addresses: []wire.FragmentAddress{{Blob: blob.ID}}}
		reply := &wire.FetchFragmentsReply{}
		require.NoError(t, user.CallNode(1, request, reply))
		return len(reply.Fragments) == 1 && len(reply.Fragments[0]) > 0
	}
	applyChange := func(change history.Change) uint64 {
		submission := admin.MakeChange(change)
		submission.ConfirmedEpoch = c.Group.Epoch
		admin.RequireApplied(submission)
		return admin.Coordinator.GetKnownVersion()
	}
	renamedVersion := applyChange(history.Change{Kind: history.ChangeRename, Source: "file", Path: "renamed"})
	require.True(t, isServed(renamedVersion), "a current file has the blob")
	applyChange(history.Change{Kind: history.ChangePrune, Version: renamedVersion})
	require.True(t, isServed(renamedVersion), "the prune of the source leaves that file")

	deletedVersion := applyChange(history.Change{Kind: history.ChangeDelete, Path: "renamed"})
	require.False(t, isServed(deletedVersion))
	require.True(t, isServed(deletedVersion-1))
	require.True(t, isServed(0))

	c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindCommit
	}
	applyChange(history.Change{Kind: history.ChangeRestore, Path: "renamed", Version: renamedVersion})
	require.True(t, isServed(deletedVersion), "a tentative restore may be acknowledged")
}
