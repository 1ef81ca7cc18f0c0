package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestSpareGroupsAreUsedBeforeTheNextBatch(t *testing.T) {
	var nodes []cluster.Node
	for index := range 400 {
		nodes = append(nodes, cluster.Node{ID: cluster.NodeID(index + 1), FailureDomain: fmt.Sprint(index % 10), CapacityBytes: 1, Up: true})
	}
	var groups []*cluster.Group
	allocationCounts, random, batchCount := map[cluster.GroupID]int{}, rand.New(rand.NewPCG(1, 1)), 0
	for range 243 {
		p := NewPlanner(nodes, groups, func(id cluster.GroupID) int { return allocationCounts[id] }, random)
		id, formed, err := p.PlaceAllocation()
		require.NoError(t, err)
		require.Zero(t, allocationCounts[id])
		if allocationCounts[id]++; formed != nil {
			groups, batchCount = append(append(groups, formed), p.FormSpareGroups()...), batchCount+1
		}
	}
	require.Equal(t, 3, batchCount)
	require.Len(t, groups, 243)
}
