package health

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestOnlyRepairingNodesAreAwaited(t *testing.T) {
	var repairing repairingNodes
	nodes := map[cluster.NodeID]*cluster.Node{
		1: {Up: true}, 2: {Up: true}, 3: {Up: true}, 4: {Up: true}, 5: {Up: true}, 6: {State: cluster.NodeRemoved},
	}
	for _, id := range []cluster.NodeID{1, 2, 3, 4, 6} {
		repairing.AddNode(id)
	}
	requests, isAnyDown := repairing.makeRequests(nodes)
	require.Equal(t, []cluster.NodeID{1, 2, 3, 4}, slices.Sorted(maps.Keys(requests)))
	require.False(t, isAnyDown)

	// Node 4 misses the round.
	repairing.observeRound(&Round{requests: requests, Reports: map[cluster.NodeID]TimedReport{
		1: {NodeReport: &api.NodeReport{}},
		2: {NodeReport: &api.NodeReport{Groups: []api.GroupReport{{Unverified: true}}}},
		3: {NodeReport: &api.NodeReport{Repair: api.RepairReport{RepairBacklog: api.RepairBacklog{MissingFragments: 1}}}},
	}})
	nodes[5].Up = false
	requests, isAnyDown = repairing.makeRequests(nodes)
	require.Equal(t, []cluster.NodeID{2, 3, 4}, slices.Sorted(maps.Keys(requests)))
	require.True(t, isAnyDown)
}
