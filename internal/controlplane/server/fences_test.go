package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestFencesAreAppliedOnceTheGroupIsHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + cluster.DataCount)
	group := c.fetchGroup(c.createAllocation("film").ID.Group)
	members, others := splitMembers(nodes, group)
	moved, removed := members[0], members[9]
	// A replacement would also raise the start epoch of the removed member's slot.
	for _, spare := range others {
		require.NoError(t, c.admin.DrainNode(t.Context(), api.DrainRequest{Name: spare.name}))
	}
	c.restartControllersWithout(nodes)
	moved.address = "moved.invalid:1"
	c.restartNodes(slices.Concat(members[1:5], others[:2])...)()
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: removed.name, Force: true}))
	c.restartNodes(moved)()
	require.Equal(t, group.Epoch, c.fetchGroup(group.ID).Epoch)

	c.restartNodes(members[5])()
	movedSlot, _ := group.FindSlot(moved.getID())
	removedSlot, _ := group.FindSlot(removed.getID())
	waitUntil(t, func() bool { return c.fetchGroup(group.ID).Epoch > group.Epoch })
	fenced := c.fetchGroup(group.ID)
	require.Greater(t, fenced.Members[movedSlot].HandoverEpoch, group.Epoch)
	require.Equal(t, cluster.SlotSet(1<<removedSlot), fenced.Joining)
}

func TestRecoveryFencesANodeThatWasRemovedWithoutItsGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	film, members := c.restoreBeforeFirstGroup()
	c.declareLost(members[0])
	c.restartNodes(members[1:]...)()
	require.Equal(t, 1, c.fetchGroup(film.ID.Group).Joining.Count())
}
