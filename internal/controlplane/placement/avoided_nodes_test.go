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

func TestKnownBugSpreadOutranksAWriteQuorum(t *testing.T) {
	c := newTestCluster(t)
	c.addNodes(20, 10, 1000)
	planner, avoided := c.newPlanner(), map[cluster.NodeID]bool{}
	for _, node := range c.nodes[10:] {
		avoided[node.ID] = true
	}
	planner.AvoidNodes(avoided)
	id, _, err := planner.PlaceAllocation()
	require.NoError(t, err)
	require.Equal(t, 5, planner.groups[id].members.countDown(), "the bug no longer shows: remove the known issue")
	t.Skip("known bug: a new allocation gets 5 unusable members of one failure domain, although the other has 10 usable nodes")
}
