package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func (n *testNode) reportUnknownGroup(id cluster.GroupID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unknownGroups = append(n.unknownGroups, id)
}

func (c *testCluster) discardGroup(id cluster.GroupID, nodes ...*testNode) error {
	request := api.DiscardRequest{Group: id}
	for _, node := range nodes {
		request.Nodes = append(request.Nodes, node.name)
	}
	return c.admin.DiscardGroup(c.t.Context(), request)
}

func (c *testCluster) fetchVerdict(node *testNode, id cluster.GroupID) *api.GroupVerdict {
	verdict, err := node.LookUpGroup(c.t.Context(), id)
	require.NoError(c.t, err)
	return verdict
}

func TestOnlyAKnownFateOfAGroupPermitsItsErasure(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	named, other := nodes[0], nodes[1]
	own, unknown := c.createAllocation("film").ID.Group, cluster.GroupID(77)
	permitsErasure := func(node *testNode, id cluster.GroupID) bool {
		return c.fetchVerdict(node, id).PermitsErasure(node.getID())
	}
	entry := api.CatalogEntry{Allocation: api.Allocation{ID: cluster.AllocationID{Group: unknown}}}
	require.NoError(t, named.SubmitCatalog(t.Context(), []api.CatalogEntry{entry}))
	require.False(t, permitsErasure(named, own))
	require.False(t, permitsErasure(named, unknown))
	require.Greater(t, c.createAllocation("later").ID.Group, unknown)

	named.reportUnknownGroup(own)
	require.ErrorContains(t, c.discardGroup(own, named), "has a slot")
	require.False(t, permitsErasure(named, own))
	named.reportUnknownGroup(unknown)
	other.reportUnknownGroup(unknown)
	require.ErrorIs(t, c.discardGroup(unknown), api.ErrInvalidArgument)
	waitUntil(t, func() bool { return c.discardGroup(unknown, named) == nil })
	require.True(t, permitsErasure(named, unknown))
	require.False(t, permitsErasure(other, unknown))
}

func TestDiscardNeedsAReportAndEndsWithTheEpochOrTheProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + 1)
	id := c.createAllocation("film").ID.Group
	members, others := splitMembers(nodes, c.fetchGroup(id))
	former := others[0]
	// A node asks once when it has left a group.
	require.False(t, c.fetchVerdict(former, id).IsDiscarded)
	require.ErrorIs(t, c.discardGroup(id, former), api.ErrInvalidArgument)

	former.reportUnknownGroup(id)
	require.ErrorIs(t, c.discardGroup(id, former, members[0]), api.ErrInvalidArgument)
	require.False(t, c.fetchVerdict(former, id).IsDiscarded)
	for _, restarted := range []*testNode{members[0], former} {
		waitUntil(t, func() bool { return c.discardGroup(id, former) == nil })
		require.True(t, c.fetchVerdict(former, id).IsDiscarded)
		c.restartWithLostState(restarted)
		require.False(t, c.fetchVerdict(former, id).IsDiscarded, restarted.name)
	}
}
