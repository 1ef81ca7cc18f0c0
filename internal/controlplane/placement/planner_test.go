package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// testCluster keeps what a controller would store, and makes a new Planner for each call.
type testCluster struct {
	t                *testing.T
	random           *rand.Rand
	nodes            []cluster.Node
	groups           []*cluster.Group
	allocationCounts map[cluster.GroupID]int
}

func newTestCluster(t *testing.T) *testCluster {
	return &testCluster{t: t, random: rand.New(rand.NewPCG(1, 2)), allocationCounts: map[cluster.GroupID]int{}}
}

func (c *testCluster) addNodes(count, nodesPerDomain int, capacityBytes int64) {
	for range count {
		index := len(c.nodes)
		c.nodes = append(c.nodes, cluster.Node{
			ID: cluster.NodeID(index + 1), FailureDomain: fmt.Sprint(index / nodesPerDomain), CapacityBytes: capacityBytes, Up: true,
		})
	}
}

func (c *testCluster) newPlanner() *Planner {
	return NewPlanner(c.nodes, c.groups, func(id cluster.GroupID) int { return c.allocationCounts[id] }, c.random)
}

func (c *testCluster) placeAllocations(count int) (placed []*cluster.Group) {
	planner := c.newPlanner()
	for range count {
		id, formed, err := planner.PlaceAllocation()
		require.NoError(c.t, err)
		if formed != nil {
			c.groups = append(c.groups, formed)
		}
		c.allocationCounts[id]++
		placed = append(placed, c.groups[id-1])
	}
	return placed
}

type valueRange struct{ minimum, maximum int }

type summary struct{ groups, peers, allocations, dataPercent valueRange }

func (c *testCluster) summarize() summary {
	nodes := c.newPlanner().nodes
	getRange := func(getValue func(*node) int) valueRange {
		var values []int
		for _, n := range nodes {
			values = append(values, getValue(n))
		}
		return valueRange{slices.Min(values), slices.Max(values)}
	}
	result := summary{
		groups:      getRange(func(n *node) int { return len(n.groups) }),
		peers:       getRange(func(n *node) int { return len(n.peers) }),
		allocations: getRange(func(n *node) int { return n.allocationCount }),
		dataPercent: getRange(func(n *node) int { return 100 * n.dataSlotCount / max(len(n.groups), 1) }),
	}
	memberSets := map[string]bool{}
	for _, group := range c.groups {
		memberSets[fmt.Sprint(slices.Sorted(slices.Values(group.GetNodes())))] = true
	}
	c.t.Logf("%d nodes, %d groups, %d member sets: %+v", len(nodes), len(c.groups), len(memberSets), result)
	return result
}

func (c *testCluster) requireMembersPerDomain(groups []*cluster.Group, expectedMaximum int) {
	for _, group := range groups {
		require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(group.GetNodes()))), cluster.MemberCount)
		memberCounts := map[string]int{}
		for _, id := range group.GetNodes() {
			memberCounts[c.nodes[id-1].FailureDomain]++
		}
		require.Equal(c.t, expectedMaximum, slices.Max(slices.Collect(maps.Values(memberCounts))))
	}
}

func TestPlacementIsBalancedAndBounded(t *testing.T) {
	for _, test := range []struct{ nodeCount, nodesPerDomain, membersPerDomain int }{
		{10, 10, 10}, {11, 1, 1}, {30, 30, 10}, {30, 10, 4}, {60, 12, 2}, {64, 1, 1}, {107, 1, 1}, {600, 10, 1},
	} {
		t.Run(fmt.Sprintf("%d nodes with %d in each domain", test.nodeCount, test.nodesPerDomain), func(t *testing.T) {
			c := newTestCluster(t)
			c.addNodes(test.nodeCount, test.nodesPerDomain, 1000)
			c.placeAllocations(test.nodeCount * 133)
			result := c.summarize()
			c.requireMembersPerDomain(c.groups, test.membersPerDomain)
			require.LessOrEqual(t, result.peers.maximum, 60)
			require.GreaterOrEqual(t, result.groups.minimum, 18)
			require.LessOrEqual(t, result.groups.maximum, 30)
			require.InDelta(t, 1330, result.allocations.minimum, 200)
			require.InDelta(t, 1330, result.allocations.maximum, 200)
			require.InDelta(t, 60, result.dataPercent.minimum, 7)
			require.InDelta(t, 60, result.dataPercent.maximum, 7)
		})
	}
}

func TestGradualRegistrationUsesEveryNode(t *testing.T) {
	// While there are fewer than ten domains, every group needs a node of the first, which costs those nodes more peers.
	for _, test := range []struct{ step, nodesPerDomain, maxPeerCount int }{{1, 1, 60}, {10, 10, 72}, {50, 1000, 60}} {
		t.Run(fmt.Sprintf("%d nodes at a time", test.step), func(t *testing.T) {
			c := newTestCluster(t)
			c.addNodes(10, test.nodesPerDomain, 1000)
			for len(c.nodes) < 200 {
				c.placeAllocations(100 * test.step)
				c.addNodes(test.step, test.nodesPerDomain, 1000)
			}
			c.placeAllocations(20000)
			result := c.summarize()
			require.Positive(t, result.allocations.minimum)
			require.LessOrEqual(t, result.groups.maximum, 64)
			require.LessOrEqual(t, result.peers.maximum, test.maxPeerCount)
		})
	}
}

func TestPlacementIsWeightedByCapacity(t *testing.T) {
	c := newTestCluster(t)
	c.addNodes(50, 1, 1000)
	c.addNodes(50, 1, 2000)
	c.placeAllocations(15000)
	c.summarize()
	for _, n := range c.newPlanner().nodes {
		require.InEpsilon(t, n.CapacityBytes, n.allocationCount, 0.2)
	}
}

func TestNewAllocationsAvoidDownNodes(t *testing.T) {
	c := newTestCluster(t)
	c.addNodes(40, 1, 1000)
	c.placeAllocations(20)
	c.nodes[4].Up, c.nodes[17].Up = false, false
	for _, group := range c.placeAllocations(500) {
		require.NotContains(t, group.GetNodes(), c.nodes[4].ID)
		require.NotContains(t, group.GetNodes(), c.nodes[17].ID)
	}
}

func TestPlacementWorksWithThreeOfTenDown(t *testing.T) {
	c := newTestCluster(t)
	c.addNodes(10, 1, 1000)
	c.nodes[0].Up, c.nodes[1].Up, c.nodes[2].Up = false, false, false
	c.requireMembersPerDomain(c.placeAllocations(100), 1)
}

func TestPlacementNeedsTenNodes(t *testing.T) {
	c := newTestCluster(t)
	c.addNodes(9, 1, 1000)
	_, _, err := c.newPlanner().PlaceAllocation()
	require.ErrorIs(t, err, ErrTooFewNodes)
}
