package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestOldDiskThatRegistersInAForcedRecoveryDoesNotVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film, old, peers := c.createAllocation("film"), nodes[0], nodes[1:]
	require.NoError(t, old.Refresh(t.Context()))
	image := old.disk.copyImage()
	c.configs[0].RestoreFrom = c.writeBackup()
	old.advancePosition()
	require.NoError(t, old.FlushPosition(t.Context()))
	c.wipeControllersWithout(nodes)
	require.NoError(t, c.admin.ForceRecovery(t.Context()))

	old.disk = image
	c.restartNodes(old)()
	require.Nil(t, old.GetGroup(film.ID.Group))

	c.restartNodes(peers...)()
	for _, peer := range peers {
		waitUntil(t, func() bool { return peer.GetGroup(film.ID.Group) != nil })
	}
	require.Nil(t, old.GetGroup(film.ID.Group))
	old.Close()
	c.restartNodes(old)()
	require.True(t, old.LostState)
}

// Otherwise the group would be replaced as empty, although its members may have later allocations.
func TestForceOnAVerifiedStateConfirmsNoGroupWithoutItsMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + cluster.DataCount)
	members, others := splitMembers(nodes, c.fetchGroup(c.createAllocation("film").ID.Group))
	c.restartControllersWithout(nodes)
	c.restartNodes(others...)()
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	require.True(t, c.hasFinding(findingUnconfirmedGroup))

	c.restartNodes(members...)()
	waitUntil(t, func() bool { return getError(c.admin.ResolveAllocation(t.Context(), "film")) == nil })
}

// The old state has no group in which the registration could end the node's vote.
func TestEmptyDiskThatRegistersOnAnIncompleteStateDoesNotVoteInALostGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount + cluster.MemberCount)
	stale, members := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	for _, node := range stale {
		node.Close()
	}
	waitUntil(t, func() bool { return c.countNodesUp() == len(members) })
	rollBack := c.copyOnlyController()
	film := c.createAllocation("film")
	rollBack(members...)
	c.restartNodes(stale...)()
	empty := &testNode{name: members[0].name, directory: t.TempDir()}
	c.restartNodes(empty)()

	c.restartNodes(members[1:]...)()
	empty.Close()
	c.restartNodes(empty)()
	group := c.fetchGroup(film.ID.Group)
	slot, _ := group.FindSlot(empty.getID())
	require.Greater(t, group.Members[slot].JoinEpoch, film.ID.CreationEpoch)
}

func TestDiskOfANodeWithoutAGroupIsNotJudgedInARecovery(t *testing.T) {
	s := newStateWithRemovedMember(t, 0)
	s.header.Recovery.IsActive = true
	require.NoError(t, s.checkVerified())
	require.ErrorIs(t, newTransaction(s, nil).checkDiskCanBeJudged(cluster.MemberCount+1), errRecovering)
}

func TestIncompleteStateAdmitsOnlyFourEmptyDisksWithoutAGroup(t *testing.T) {
	s := newState()
	s.header.FormatVersion, s.header.ClusterVersion = formatVersion, wire.MinVersion
	register := func(id cluster.NodeID, incarnation uint64) (err error) {
		node := cluster.Node{ID: id, Build: wire.GetBuild()}
		proof := api.StartupProof{DiskPosition: api.DiskPosition{Incarnation: incarnation}}
		applyTransaction(t, s, func(pending *transaction) {
			_, err = pending.startIncarnation(node, proof, nil)
			pending.putHeader()
		})
		return err
	}
	for id := range cluster.NodeID(maxReplacedCount + 1) {
		require.NoError(t, register(id+1, 1))
	}
	s.header.IsIncomplete = true
	for id := range cluster.NodeID(maxReplacedCount) {
		require.NoError(t, register(id+1, 3))
	}
	require.ErrorIs(t, register(maxReplacedCount+1, 3), api.ErrUnavailable)
}
