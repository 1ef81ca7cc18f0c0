package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// planMovesToNewNodes has groupCount groups of one allocation each on ten nodes, in two failure domains.
func planMovesToNewNodes(groupCount int, failureDomains ...string) []Move {
	var nodes []cluster.Node
	for index, domain := range failureDomains {
		nodes = append(nodes, cluster.Node{ID: cluster.NodeID(index + 11), FailureDomain: domain, CapacityBytes: 1, Up: true})
	}
	var template cluster.Group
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
	require.Len(t, planMovesToNewNodes(5, "rack-0"), 4)
}

func TestOnlyGroupSpreadsToEmptyNodes(t *testing.T) {
	require.Len(t, planMovesToNewNodes(1, "rack-2", "rack-3", "rack-4", "rack-5"), 1)
}
