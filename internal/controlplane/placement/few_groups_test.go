package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// planMovesToEleventhNode has groupCount groups of one allocation each on ten nodes, in two failure domains.
func planMovesToEleventhNode(groupCount int, failureDomain string) []Move {
	nodes, template := []cluster.Node{{ID: 11, FailureDomain: failureDomain, CapacityBytes: 1, Up: true}}, cluster.Group{}
	for slot := range template.Members {
		node := cluster.Node{ID: cluster.NodeID(slot + 1), FailureDomain: fmt.Sprint("rack-", slot%2), CapacityBytes: 1, Up: true}
		nodes, template.Members[slot].Node = append(nodes, node), node.ID
	}
	groups := make([]*cluster.Group, groupCount)
	for index := range groups {
		template.ID++
		groups[index] = new(template)
	}
	planner := NewPlanner(nodes, groups, func(cluster.GroupID) int { return 1 }, rand.New(rand.NewPCG(1, 2)))
	return planner.PlanRebalancing(func(cluster.NodeID) bool { return true })
}

func TestNewNodeTakesSlotsOfFewGroups(t *testing.T) {
	require.Len(t, planMovesToEleventhNode(5, "rack-0"), 4)
}

func TestOnlyGroupSpreadsToEmptyNodes(t *testing.T) {
	require.Len(t, planMovesToEleventhNode(1, "rack-2"), 1)
}
