package placement

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// spreadOwner follows the plans for an allocation in group 1.
type spreadOwner struct {
	*movingCluster
	request history.PlanRequest
	isUsed  map[cluster.GroupID]bool
	isFull  map[cluster.NodeID]bool
}

func newSpreadOwner(c *movingCluster) *spreadOwner {
	request := history.PlanRequest{Owner: cluster.AllocationID{Group: 1}}
	return &spreadOwner{c, request, map[cluster.GroupID]bool{}, map[cluster.NodeID]bool{}}
}

func (o *spreadOwner) makePlan() ([]DataGroup, history.Plan) {
	selected, plan := o.newPlanner().PlanSpreading(&o.request, o.isUsed, o.isFull)
	for _, group := range selected {
		if group.Formed != nil {
			o.groups[group.ID] = group.Formed
		}
		if !o.isUsed[group.ID] {
			o.isUsed[group.ID] = true
			o.allocationCounts[group.ID]++
		}
	}
	return selected, plan
}

func (o *spreadOwner) addLocalBytes(byteCount int64) {
	o.request.LocalBytes += byteCount
	o.usage.SlotBytes[1] += byteCount / cluster.DataCount
}

// saveSmallFiles adds files that stay in the own group while it has room, and performs the relocations of one plan.
func (o *spreadOwner) saveSmallFiles(byteCount int64) {
	selected, plan := o.makePlan()
	remoteBytes, weightSum := plan.OutgoingBytes, int64(0)
	if plan.IsShortOfRoom {
		remoteBytes += byteCount
	}
	o.addLocalBytes(byteCount - remoteBytes)
	o.request.RemoteBytes += remoteBytes
	for _, group := range selected {
		weightSum += int64(group.Weight)
	}
	for _, group := range selected {
		o.usage.SlotBytes[group.ID] += remoteBytes / cluster.DataCount * int64(group.Weight) / weightSum
	}
}

func TestOneAllocationFillsAClusterThroughDataGroups(t *testing.T) {
	o := newSpreadOwner(newSkewedCluster(t, 100, 10, 0))
	for maxFill := 0.0; maxFill < 1; maxFill, _ = o.measureFills() {
		o.saveSmallFiles(nodeBytes / 4)
	}
	meanFill := o.newPlanner().meanFill
	t.Logf("without any move of a slot, the first node is full at a mean fill of %.2f, with %d data groups", meanFill, len(o.isUsed))
	require.False(t, o.isUsed[1])
	require.Greater(t, meanFill, 0.85)
}

func TestStudioWithAPetabyteAllocationStaysBalanced(t *testing.T) {
	t.Parallel()
	const nodeCount, domainCount, stepCount, plansPerStep = 600, 15, 5, 20
	o := newSpreadOwner(newSkewedCluster(t, nodeCount, domainCount, 3e15/stepCount*cluster.MemberCount/cluster.DataCount/nodeCount/nodeBytes))
	growth := maps.Clone(o.usage.SlotBytes)
	clear(o.usage.SlotBytes)
	for range stepCount {
		for range plansPerStep {
			for id, byteCount := range growth {
				o.usage.SlotBytes[id] += byteCount / plansPerStep
			}
			o.saveSmallFiles(1e15 / stepCount / plansPerStep)
		}
		o.rebalance(t)
	}
	maxFill, _ := o.measureFills()
	meanFill := o.newPlanner().meanFill
	t.Logf("mean fill %.3f, fullest node %.3f, %d data groups, %.0f TB in the own group",
		meanFill, maxFill, len(o.isUsed), float64(o.request.LocalBytes)/1e12)
	require.InDelta(t, 0.855, meanFill, 0.001)
	require.LessOrEqual(t, maxFill, 1.04*meanFill)
	for index := range nodeCount / 4 {
		o.addNode(fmt.Sprint("domain-", index%domainCount), nodeBytes)
	}
	o.saveSmallFiles(0)
	o.requireBalance(t, 1.1)
}

func TestOrdinaryAllocationSpreadsOnlyForLoadOrFullMembers(t *testing.T) {
	o := newSpreadOwner(newSkewedCluster(t, 40, 10, 0))
	countGroups := func() int {
		selected, plan := o.makePlan()
		require.Zero(t, plan.OutgoingBytes)
		require.Equal(t, len(o.isFull) >= minFullCount, plan.IsShortOfRoom)
		return len(selected)
	}
	o.addLocalBytes(50e9)
	for slot, expected := range []int{0, minDataGroupCount} {
		o.isFull[o.groups[1].Members[slot].Node] = true
		require.Equal(t, expected, countGroups())
	}
	clear(o.isFull)
	require.Zero(t, countGroups())
	o.request.IsBusy = true
	require.Equal(t, 2*minDataGroupCount, countGroups())
}

func TestContentReturnsOnlyAsFarAsItFits(t *testing.T) {
	o := newSpreadOwner(newSkewedCluster(t, 40, 10, 0))
	o.request.Placement, o.request.RemoteBytes = history.PlacementSingle, 1e15
	selected, plan := o.makePlan()
	require.Empty(t, selected)
	require.InEpsilon(t, 0.4*cluster.DataCount*nodeBytes, plan.ReturningBytes, 0.01)
}
