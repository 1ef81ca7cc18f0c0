package server

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

func TestAllocationsAndReplacementsAvoidNodesThatNoGatewayReaches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, gateway := c.startNodes(12), c.startGateway()
	// Among equal spares, the planner chooses the lowest ID.
	slices.SortFunc(nodes, func(a, b *testNode) int { return int(a.getID()) - int(b.getID()) })
	unreachable := nodes[0].getID()
	gateway.SetGatewayReport(&api.GatewayReport{Probes: []api.Probe{{Node: unreachable, Error: "connection refused"}}})
	waitUntil(t, func() bool { return c.hasFinding(health.FindingNodeUnreachable) })

	id := c.createAllocation("film").ID.Group
	group := c.fetchGroup(id)
	require.NotContains(t, group.GetNodes(), unreachable)
	removed := nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.getID() == group.Members[0].Node })]
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: removed.name, Force: true}))
	waitUntil(t, func() bool { return c.fetchGroup(id).Members[0].Node != removed.getID() })
	require.NotContains(t, c.fetchGroup(id).GetNodes(), unreachable)
	for index := range 10 {
		require.NotContains(t, c.fetchGroup(c.createAllocation(fmt.Sprint("film-", index)).ID.Group).GetNodes(), unreachable)
	}
}
