package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestOneFurtherGroupIsFormedIfNoneIsWritable(t *testing.T) {
	c := newTestCluster(t)
	c.addNodes(20, 1, 1000)
	c.placeAllocations(200)
	planner, avoided := c.newPlanner(), map[cluster.NodeID]bool{}
	for _, node := range c.nodes[3:16] {
		avoided[node.ID] = true
	}
	planner.AvoidNodes(avoided)
	require.Greater(t, planner.minDownCount, cluster.MemberCount-cluster.WriteQuorum, "setup: a group is writable")
	first, formed, err := planner.PlaceAllocation()
	require.NoError(t, err)
	require.NotNil(t, formed)
	require.Len(t, slices.DeleteFunc(formed.GetNodes(), func(id cluster.NodeID) bool { return avoided[id] }), cluster.WriteQuorum)
	second, _, err := planner.PlaceAllocation()
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestWriteQuorumOutranksTheSpread(t *testing.T) {
	for _, earlierCount := range []int{0, 200} {
		c := newTestCluster(t)
		c.addNodes(20, 10, 1000)
		c.placeAllocations(earlierCount)
		planner, avoided := c.newPlanner(), map[cluster.NodeID]bool{}
		for _, node := range c.nodes[10:] {
			avoided[node.ID] = true
		}
		planner.AvoidNodes(avoided)
		for range 20 {
			id, _, err := planner.PlaceAllocation()
			require.NoError(t, err)
			require.Equal(t, maxDownCount, planner.groups[id].members.countDown())
		}
		require.Len(t, planner.groups, len(c.groups)+1, "only one group has the worse spread")
	}
}
