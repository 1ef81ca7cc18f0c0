package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// nodeBytes makes 4 PB of content fill 600 nodes to 85%.
const nodeBytes = 13e12

// newSkewedCluster has 133 allocations for each node, whose sizes are log-normal with a sigma of 3, up to half of a node's data.
func newSkewedCluster(t *testing.T, nodeCount, domainCount int, meanFill float64) *movingCluster {
	c, random := newMovingCluster(t, nodeCount, domainCount, 133*nodeCount), rand.New(rand.NewPCG(3, 4))
	for index := range c.nodes {
		c.nodes[index].CapacityBytes = nodeBytes
	}
	c.usage = &Usage{SlotBytes: map[cluster.GroupID]int64{}}
	for _, id := range slices.Sorted(maps.Keys(c.groups)) {
		for range c.allocationCounts[id] {
			c.usage.SlotBytes[id] += int64(1e3 * min(math.Exp(3*random.NormFloat64()), 45_000))
		}
	}
	c.scaleToFill(meanFill)
	return c
}

func (c *movingCluster) scaleToFill(meanFill float64) {
	factor := meanFill / c.newPlanner().meanFill
	for id, byteCount := range c.usage.SlotBytes {
		c.usage.SlotBytes[id] = int64(factor * float64(byteCount))
	}
}

// measureFills also returns the bytes that must move for every node to have the mean fill.
func (c *movingCluster) measureFills() (maxFill, surplusBytes float64) {
	planner := c.newPlanner()
	for _, n := range planner.nodes {
		maxFill = max(maxFill, n.getFill(size{}))
		surplusBytes += max(n.getFill(size{})-planner.meanFill, 0) * float64(n.usableBytes)
	}
	return maxFill, surplusBytes
}

// requireBalance rebalances, and checks the fullest node and the moved bytes.
func (c *movingCluster) requireBalance(t *testing.T, maxShare float64) {
	initialFill, surplusBytes := c.measureFills()
	moves, movedBytes := c.rebalance(t), 0.0
	for _, move := range moves {
		movedBytes += float64(c.usage.SlotBytes[move.Group])
	}
	planner, maxPeerCount, maxGroupCount := c.newPlanner(), 0, 0
	for _, n := range planner.nodes {
		maxPeerCount, maxGroupCount = max(maxPeerCount, len(n.peers)), max(maxGroupCount, len(n.groups))
	}
	maxFill, _ := c.measureFills()
	t.Logf("fullest node from %.3f to %.3f times the mean; %d moves of %.2f times the surplus; at most %d peers and %d groups",
		initialFill/planner.meanFill, maxFill/planner.meanFill, len(moves), movedBytes/surplusBytes, maxPeerCount, maxGroupCount)
	require.LessOrEqual(t, maxFill, maxShare*planner.meanFill)
	require.LessOrEqual(t, movedBytes, 1.5*surplusBytes)
	for _, g := range planner.groups {
		require.Zero(t, g.members.countDomainPairs(), "group %d", g.id)
	}
}

func TestSkewedAllocationsFillTheNodesEvenly(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount int }{{40, 10}, {120, 24}, {600, 60}} {
		t.Run(fmt.Sprint(test.nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := newSkewedCluster(t, test.nodeCount, test.domainCount, 0.4)
			c.requireBalance(t, 1.1)
			c.scaleToFill(4e15 * cluster.MemberCount / cluster.DataCount / 600 / nodeBytes)
			c.requireBalance(t, 1.04)
			for index := range test.nodeCount / 4 {
				c.addNode(fmt.Sprint("domain-", index%test.domainCount), nodeBytes)
			}
			c.requireBalance(t, 1.1)
		})
	}
}

func TestRebuildOfAFailureDomainIsSpreadEvenly(t *testing.T) {
	for _, domainCount := range []int{10, 15} {
		c, failed := newSkewedCluster(t, 210, domainCount, 0.3), map[cluster.NodeID]bool{}
		for index := 0; index < len(c.nodes); index += domainCount {
			c.nodes[index].Up, failed[c.nodes[index].ID] = false, true
		}
		planner := c.newPlanner()
		planner.SetFailedNodes(failed)
		require.InEpsilon(t, 0.3*float64(domainCount)/float64(domainCount-1), planner.meanFill, 1e-6)
		var totalBytes int64
		compareSizes := func(a, b cluster.GroupID) int { return cmp.Compare(c.usage.SlotBytes[b], c.usage.SlotBytes[a]) }
		for _, id := range slices.SortedFunc(maps.Keys(c.groups), compareSizes) {
			for slot, member := range c.groups[id].Members {
				if failed[member.Node] {
					_, isFound := planner.PlanReplacement(id, cluster.Slot(slot))
					require.True(t, isFound)
					totalBytes += c.usage.SlotBytes[id]
				}
			}
		}
		meanBytes := float64(totalBytes) / float64(len(c.nodes)-len(failed))
		for _, n := range planner.nodes {
			if len(n.incomingGroups) > 1 {
				require.LessOrEqual(t, float64(n.getIncomingSize().byteCount), 1.5*meanBytes, "node %d", n.ID)
			}
		}
	}
}

func TestNodeWithLittleUsableSpaceGivesUpSlotsAndGetsNone(t *testing.T) {
	c := newSkewedCluster(t, 40, 40, 0.3)
	c.usage.UsableBytes = map[cluster.NodeID]int64{1: nodeBytes / 4}
	c.rebalance(t)
	require.False(t, c.newPlanner().nodesByID[1].isOverloaded)
	c.nodes[1].State = cluster.NodeDraining
	planner := c.newPlanner()
	for _, id := range slices.Sorted(maps.Keys(c.groups)) {
		if slot, isMember := c.groups[id].FindSlot(2); isMember {
			_, isFound := planner.PlanDrain(id, slot)
			require.True(t, isFound)
		}
	}
	require.Zero(t, planner.getExcessFill(planner.nodesByID[1], size{}))
}

func TestAllocationsAvoidAndLeaveTheMembersOfAnOversizedGroup(t *testing.T) {
	c := newSkewedCluster(t, 100, 100, 0.05)
	c.usage.SlotBytes[1] = 0.8 * nodeBytes
	for _, move := range c.rebalance(t) {
		require.NotEqual(t, cluster.GroupID(1), move.Group, "no node has more space for it")
	}
	planner := c.newPlanner()
	for _, member := range planner.groups[1].members {
		require.Len(t, member.groups, 1)
	}
	for range 1000 {
		id, _, err := planner.PlaceAllocation()
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(planner.groups[id].members[:], func(n *node) bool { return n.getFill(size{}) > 0.5 }))
	}
}
