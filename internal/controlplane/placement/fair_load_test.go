package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacedNodesDoNotLowerTheShareOfANewNode(t *testing.T) {
	const nodeCount, allocationCount = 20, 3000
	c := newMovingCluster(t, nodeCount, 1, allocationCount)
	for range 4 {
		c.addNode("domain-0", 100)
		c.nodes[len(c.nodes)-1].Up = false
	}
	c.addNode("domain-0", 100)
	c.rebalance(t)
	added := c.newPlanner().nodesByID[c.nodes[len(c.nodes)-1].ID]
	require.GreaterOrEqual(t, float64(added.allocationCount), minShare*10*allocationCount/(nodeCount+1))
}
