package server

import (
	"testing"
	"time"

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

	setReadTimes := func(nodes []*testNode, readTime time.Duration) {
		for _, node := range nodes {
			node.mutex.Lock()
			node.readTime = readTime
			node.mutex.Unlock()
		}
	}
	setReadTimes(nodes[2:3], 300*time.Millisecond)
	require.Contains(t, c.getStatus().SlowNodes, "node-2")
	// A loaded test machine can make a node slow for other reasons, but not for good.
	setReadTimes(nodes, 300*time.Millisecond)
	waitUntil(t, func() bool { return len(c.getStatus().SlowNodes) == 0 })

	setLossRates := func(nodes []*testNode, rate float64) {
		for _, node := range nodes {
			node.mutex.Lock()
			node.lossRate = &rate
			node.mutex.Unlock()
		}
	}
	// Only four nodes have traffic, from one client with a bad link.
	setLossRates(nodes[:4], 0.05)
	waitUntil(t, func() bool { return len(c.getStatus().SlowNodes) == 0 })
	setLossRates(nodes[1:], 0)
	require.Contains(t, c.getStatus().SlowNodes, "node-0")
	setLossRates(nodes, 0)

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
