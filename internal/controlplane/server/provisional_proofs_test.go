package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
