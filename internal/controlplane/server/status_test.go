package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestStatusNeverOverstates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	require.Equal(t, api.HealthUnavailable, c.getStatus().Health)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	status := c.waitUntilHealthy()
	require.Equal(t, []int{10, 10, 1, 1}, []int{status.NodesUp, status.NodesTotal, status.Allocations, status.MaxMembersPerDomain})

	for _, report := range []api.GroupReport{
		{Digest: 1}, {Allocations: 1}, {Lagging: 1}, {Tentative: 1}, {MissingFragments: 5}, {Unverified: true},
	} {
		nodes[3].setReport(report)
		status := c.getStatus()
		require.NotEqual(t, api.HealthHealthy, status.Health, "%+v", report)
		require.NotEmpty(t, status.Causes)
		nodes[3].setReport(api.GroupReport{})
		c.waitUntilHealthy()
	}

	// The node's heartbeats continue while its report blocks.
	nodes[5].mutex.Lock()
	status = c.getStatus()
	nodes[5].mutex.Unlock()
	require.Contains(t, status.SlowNodes, "node-5")
	require.LessOrEqual(t, status.TolerableLosses, 3)

	for _, node := range nodes[:3] {
		node.Client.Close()
	}
	require.NotEqual(t, api.HealthHealthy, c.getStatus().Health)
	waitUntil(t, func() bool { status = c.getStatus(); return status.NodesUp == 7 })
	require.Equal(t, api.HealthDegraded, status.Health)
	require.Equal(t, []string{"node-0", "node-1", "node-2"}, status.DownNodes)
	c.createAllocation("with-three-down")

	nodes[3].Client.Close()
	status = c.getStatus()
	require.Equal(t, api.HealthUnavailable, status.Health)
	require.Equal(t, 2, status.UnavailableAllocations)
}
