package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestOneAllocationFillsAClusterThroughDataGroups(t *testing.T) {
	const nodeCount, capacityBytes, stepBytes = 100, 1 << 40, 1 << 36
	var nodes []cluster.Node
	for index := range nodeCount {
		nodes = append(nodes, cluster.Node{
			ID: cluster.NodeID(index + 1), FailureDomain: fmt.Sprint(index), CapacityBytes: capacityBytes, Up: true, State: cluster.NodeActive,
		})
	}
	p := NewPlanner(nodes, nil, nil, rand.New(rand.NewPCG(1, 1)))
	primary, _, err := p.PlaceAllocation()
	require.NoError(t, err)
	isUsed, slotBytes := map[cluster.GroupID]bool{}, map[cluster.GroupID]int64{}
	for maxFill := 0.0; maxFill < 1; {
		selected, weightSum := p.SelectDataGroups(primary, isUsed), int64(0)
		require.Len(t, selected, dataGroupCount)
		for _, group := range selected {
			isUsed[group.ID], weightSum = true, weightSum+int64(group.Weight)
		}
		for _, group := range selected {
			slotBytes[group.ID] += stepBytes * int64(group.Weight) / weightSum
		}
		p.SetUsage(&Usage{SlotBytes: slotBytes})
		for _, group := range selected {
			maxFill = max(maxFill, p.groups[group.ID].members.getMaxFill())
		}
	}
	t.Logf("without any move of a slot, the first node is full at a mean fill of %.2f, with %d data groups", p.meanFill, len(isUsed))
	require.False(t, isUsed[primary])
	require.Greater(t, p.meanFill, 0.85)
}
