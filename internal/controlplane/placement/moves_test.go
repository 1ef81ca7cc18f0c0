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

// movingCluster applies each planned move at once.
type movingCluster struct {
	nodes            []cluster.Node
	groups           map[cluster.GroupID]*cluster.Group
	allocationCounts map[cluster.GroupID]int
	usage            *Usage
}

func newMovingCluster(t *testing.T, nodeCount, domainCount, allocationCount int) *movingCluster {
	c := &movingCluster{groups: map[cluster.GroupID]*cluster.Group{}, allocationCounts: map[cluster.GroupID]int{}}
	for index := range nodeCount {
		c.addNode(fmt.Sprint("domain-", index%domainCount), 100)
	}
	planner := c.newPlanner()
	for range allocationCount {
		id, formed, err := planner.PlaceAllocation()
		require.NoError(t, err)
		if formed != nil {
			c.groups[id] = formed
		}
		c.allocationCounts[id]++
	}
	return c
}

func (c *movingCluster) addNode(domain string, capacity int64) {
	id := cluster.NodeID(len(c.nodes) + 1)
	c.nodes = append(c.nodes, cluster.Node{ID: id, FailureDomain: domain, CapacityBytes: capacity, Up: true})
}

func (c *movingCluster) newPlanner() *Planner {
	planner := NewPlanner(c.nodes, slices.Collect(maps.Values(c.groups)), func(id cluster.GroupID) int {
		return c.allocationCounts[id]
	}, rand.New(rand.NewPCG(1, 2)))
	planner.SetUsage(c.usage)
	return planner
}

func (c *movingCluster) rebalance(t *testing.T) (all []Move) {
	for range 100 {
		moves := c.newPlanner().PlanRebalancing(func(cluster.NodeID) bool { return true })
		if len(moves) == 0 {
			return all
		}
		for _, move := range moves {
			c.groups[move.Group].Members[move.Target.Slot].Node = move.Target.Node
		}
		all = append(all, moves...)
	}
	require.FailNow(t, "rebalancing has not ended after 100 plans")
	return nil
}

func TestNewNodesTakeTheirShareWithMinimalMovement(t *testing.T) {
	for _, test := range []struct {
		nodeCount, domainCount, addedCount int
		addedCapacity                      int64
	}{{10, 1, 1, 100}, {10, 1, 10, 100}, {60, 12, 2, 200}, {60, 12, 2, 50}, {600, 60, 1, 100}, {600, 60, 10, 100}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newMovingCluster(t, test.nodeCount, test.domainCount, 133*test.nodeCount)
			require.Empty(t, c.rebalance(t), "a cluster that has not changed")
			for index := range test.addedCount {
				c.addNode(fmt.Sprint("domain-", index%test.domainCount), test.addedCapacity)
			}
			moves, planner := c.rebalance(t), c.newPlanner()
			addedSlotCount, maxPeerCount := 0, 0
			var shares []float64
			for _, n := range planner.nodes {
				shares, maxPeerCount = append(shares, planner.getLoad(n, size{})/planner.fairLoad), max(maxPeerCount, len(n.peers))
				if int(n.ID) > test.nodeCount {
					addedSlotCount += len(n.groups)
				}
			}
			t.Logf("%d moves, shares %.2f to %.2f, at most %d peers", len(moves), slices.Min(shares), slices.Max(shares), maxPeerCount)
			require.Len(t, moves, addedSlotCount, "each move gives a new node a slot that it keeps")
			require.GreaterOrEqual(t, slices.Min(shares), minShare)
			require.Less(t, slices.Max(shares), 1.2)
			for _, g := range planner.groups {
				require.True(t, test.domainCount < cluster.MemberCount || g.members.countDomainPairs() == 0, "group %d", g.id)
			}
		})
	}
}

func TestNewDomainImprovesTheSpread(t *testing.T) {
	c := newMovingCluster(t, 30, 3, 4000)
	for range 10 {
		c.addNode("new", 100)
	}
	c.rebalance(t)
	for _, g := range c.newPlanner().groups {
		for _, member := range g.members {
			require.LessOrEqual(t, g.countInDomain(member, cluster.MemberCount), 3, "group %d", g.id)
		}
	}
}

func TestReplacementKeepsDomainsDistinctAndSkipsIneligibleNodes(t *testing.T) {
	c := newMovingCluster(t, 60, 12, 8000)
	c.nodes[0].State, c.nodes[1].State, c.nodes[2].Up = cluster.NodeRemoved, cluster.NodeDraining, false
	planner := c.newPlanner()
	for _, id := range slices.Sorted(maps.Keys(c.groups)) {
		if slot, isMember := c.groups[id].FindSlot(1); isMember {
			target, isFound := planner.PlanReplacement(id, slot)
			require.True(t, isFound)
			require.Greater(t, target, cluster.NodeID(3))
			require.Zero(t, planner.groups[id].members.countDomainPairs())
		}
	}
}

func TestReplacementThatFitsNowhereWaitsForASecondFailure(t *testing.T) {
	c := newMovingCluster(t, 30, 15, 4000)
	id := slices.Min(slices.Collect(maps.Keys(c.groups)))
	c.usage = &Usage{SlotBytes: map[cluster.GroupID]int64{id: c.nodes[0].CapacityBytes}}
	for slot, isExpected := range []bool{false, true} {
		c.nodes[c.groups[id].Members[slot].Node-1].Up = false
		_, isFound := c.newPlanner().PlanReplacement(id, 0)
		require.Equal(t, isExpected, isFound)
	}
}
