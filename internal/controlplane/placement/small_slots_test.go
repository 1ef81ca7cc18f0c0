package placement

import (
	"cmp"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

var rackNodeCount = flag.Int("rack-nodes", 8, "nodes in each of the 15 racks of TestLostRackOfSpreadAllocationsIsRebuiltEvenly")

// growingAllocation has the placement "auto". Its sizes are those of one slot.
type growingAllocation struct {
	primary            cluster.GroupID
	size, primaryBytes float64
	isUsed             map[cluster.GroupID]bool
}

func (a *growingAllocation) addBytes(planner *Planner, slotBytes map[cluster.GroupID]int64, byteCount float64) {
	const spreadingThreshold = 0.02 * nodeBytes
	addToGroup := func(id cluster.GroupID, added float64) {
		slotBytes[id] += int64(added)
		planner.groups[id].addSize(size{byteCount: int64(added)})
	}
	primaryBytes := min(byteCount, spreadingThreshold-a.primaryBytes)
	a.primaryBytes += primaryBytes
	if addToGroup(a.primary, primaryBytes); primaryBytes == byteCount {
		return
	}
	selected, weightSum := planner.SelectDataGroups(a.primary, a.isUsed), 0.0
	for _, group := range selected {
		a.isUsed[group.ID], weightSum = true, weightSum+float64(group.Weight)
	}
	for _, group := range selected {
		addToGroup(group.ID, (byteCount-primaryBytes)*float64(group.Weight)/weightSum)
	}
}

// growSpreadAllocations fills the cluster in steps, with the sizes of newSkewedCluster.
func (c *movingCluster) growSpreadAllocations(t *testing.T, meanFill float64) {
	const stepCount = 40
	var allocations []*growingAllocation
	random, totalSize := rand.New(rand.NewPCG(3, 4)), 0.0
	for _, id := range slices.Sorted(maps.Keys(c.groups)) {
		for range c.allocationCounts[id] {
			added := &growingAllocation{primary: id, size: min(math.Exp(3*random.NormFloat64()), 45_000), isUsed: map[cluster.GroupID]bool{}}
			allocations, totalSize = append(allocations, added), totalSize+added.size
		}
	}
	stepBytes := meanFill * nodeBytes * float64(len(c.nodes)) / cluster.MemberCount / stepCount
	c.usage = &Usage{SlotBytes: map[cluster.GroupID]int64{}}
	for range stepCount {
		planner, slotBytes := c.newPlanner(), maps.Clone(c.usage.SlotBytes)
		planner.seeds = nil
		for _, allocation := range allocations {
			allocation.addBytes(planner, slotBytes, stepBytes*allocation.size/totalSize)
		}
		c.usage = &Usage{SlotBytes: slotBytes}
		c.rebalance(t)
	}
	allocations = slices.DeleteFunc(allocations, func(a *growingAllocation) bool { return len(a.isUsed) == 0 })
	dataGroupSum := 0
	for _, allocation := range allocations {
		dataGroupSum += len(allocation.isUsed)
	}
	t.Logf("%d allocations have a mean of %.1f data groups", len(allocations), float64(dataGroupSum)/float64(len(allocations)))
}

func TestLostRackOfSpreadAllocationsIsRebuiltEvenly(t *testing.T) {
	const rackCount = 15
	c := newMovingCluster(t, rackCount**rackNodeCount, rackCount, 133*rackCount**rackNodeCount)
	for index := range c.nodes {
		c.nodes[index].CapacityBytes = nodeBytes
	}
	c.growSpreadAllocations(t, 0.855)
	compareSizes := func(a, b cluster.GroupID) int {
		return cmp.Or(cmp.Compare(c.usage.SlotBytes[b], c.usage.SlotBytes[a]), cmp.Compare(a, b))
	}
	for rack := range 3 {
		isFailed := map[cluster.NodeID]bool{}
		for index := range c.nodes {
			c.nodes[index].Up, isFailed[c.nodes[index].ID] = index%rackCount != rack, index%rackCount == rack
		}
		planner := c.newPlanner()
		planner.SetFailedNodes(isFailed)
		for _, id := range slices.SortedFunc(maps.Keys(c.groups), compareSizes) {
			for slot, member := range c.groups[id].Members {
				if isFailed[member.Node] {
					_, isFound := planner.PlanReplacement(id, cluster.Slot(slot))
					require.True(t, isFound)
				}
			}
		}
		var totalBytes, maxBytes int64
		var maxFill float64
		for _, n := range planner.nodes {
			incomingBytes := n.getIncomingSize().byteCount
			totalBytes, maxBytes, maxFill = totalBytes+incomingBytes, max(maxBytes, incomingBytes), max(maxFill, n.getFill(size{}))
		}
		imbalance := float64(maxBytes) * float64(len(c.nodes)-*rackNodeCount) / float64(totalBytes)
		t.Logf("the busiest target receives %.2f times the mean, and the fullest node reaches %.2f", imbalance, maxFill)
		assert.Less(t, imbalance, 2.0)
		assert.Less(t, maxFill, 1.0)
	}
}
