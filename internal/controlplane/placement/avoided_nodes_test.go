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

// placeBesideAvoidedDomains returns the members of 100 new allocations. Each failure domain has 10 nodes.
func placeBesideAvoidedDomains(t *testing.T, usableCount, avoidedCount int) (placements []members) {
	c := newTestCluster(t)
	c.addNodes(10*(usableCount+avoidedCount), 10, 1000)
	planner, avoided := c.newPlanner(), map[cluster.NodeID]bool{}
	for _, node := range c.nodes[10*usableCount:] {
		avoided[node.ID] = true
	}
	planner.AvoidNodes(avoided)
	for range 100 {
		id, _, err := planner.PlaceAllocation()
		require.NoError(t, err)
		placements = append(placements, planner.groups[id].members)
	}
	return placements
}

func TestWriteQuorumOutranksASpreadThatProtectsNoData(t *testing.T) {
	for usableCount, avoidedCount := range map[int]int{1: 1, 2: 2, 3: 2} {
		for _, placed := range placeBesideAvoidedDomains(t, usableCount, avoidedCount) {
			require.Equal(t, maxDownCount, placed.countDown(), "usableCount %d", usableCount)
			require.Equal(t, usableCount > 1, placed.survivesDomainLoss(), "usableCount %d", usableCount)
		}
	}
}

func TestKnownBugSpreadOutranksAWriteQuorum(t *testing.T) {
	for _, placed := range placeBesideAvoidedDomains(t, 1, 2) {
		require.True(t, placed.survivesDomainLoss())
		require.Greater(t, placed.countDown(), maxDownCount, "the bug no longer shows: remove the known issue")
	}
	t.Skip("known bug: with one usable failure domain of three, a new allocation refuses saves, although that domain has 10 nodes")
}
