package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestNodeIsProbedWhenItIsNewHasFailedOrIsDue(t *testing.T) {
	nodes := map[cluster.NodeID]*cluster.Node{1: {Up: true}, 2: {Up: true}, 3: {Up: true}, 4: {}}
	schedule, now := probeSchedule{}, time.Now()
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, schedule.takeDueNodes(nodes, nil, now))
	require.Empty(t, schedule.takeDueNodes(nodes, nil, now))

	nodes[1].Address = "127.0.0.1:1"
	previous := []api.Probe{{Node: 2, Error: "refused"}, {Node: 3}, {Node: 4, Error: "refused"}}
	require.ElementsMatch(t, []cluster.NodeID{1, 2}, schedule.takeDueNodes(nodes, previous, now))
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, schedule.takeDueNodes(nodes, nil, now.Add(probeInterval)))
}
