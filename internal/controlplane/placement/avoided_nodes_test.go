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
