package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestRemovalEndsTheVoteOfANodeWithoutAReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	groupID := c.createAllocation("film").ID.Group
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: nodes[0].name, Force: true}))
	waitUntil(t, func() bool {
		group := nodes[1].GetGroup(groupID)
		return group != nil && group.Epoch == 2 && group.GetSlotsJoinedBy(1).Count() == 9
	})
}

func TestNodeWithHeartbeatsAndWithoutReportsIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	slow := c.startNodes(10)[0]
	c.createAllocation("film")
	c.waitUntilHealthy()
	slow.mutex.Lock() // This blocks its reports.
	defer slow.mutex.Unlock()
	require.ErrorContains(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: slow.name}), "is running")
}
