package health

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestHeartbeatOfAStoppedGatewayHidesNoOutage(t *testing.T) {
	node := &cluster.Node{ID: 1}
	success, failure := []api.Probe{{Node: node.ID}}, []api.Probe{{Node: node.ID, Error: "timeout"}}
	mayServe := func(requestedProbes map[string][]api.Probe) bool {
		inputs := &StatusInputs{
			Evidence: &Check{First: &Round{}}, Reachability: &Reachability{requestedProbes: requestedProbes},
			gatewayReports: map[string]api.GatewayReport{"first": {Probes: success}, "second": {Probes: success}},
		}
		return slices.ContainsFunc(inputs.getClientViews(), func(view clientView) bool { return inputs.mayServe(view, node) })
	}
	require.False(t, mayServe(map[string][]api.Probe{"first": failure}))
	require.True(t, mayServe(map[string][]api.Probe{"first": failure, "second": success}))
	require.True(t, mayServe(nil), "no gateway has contradicted the heartbeats")
}

func TestEarlierCallToAFollowerDoesNotRefuteAFailedProbe(t *testing.T) {
	r := newReachability(nil, &Round{}, map[string]api.GatewayReport{"first": {Probes: []api.Probe{{Node: 1}}}})
	r.addRequestedProbes(map[string][]api.Probe{"first": {{Node: 1, Error: "timeout"}}}, map[cluster.NodeID]*api.MapRequest{1: {}})
	require.True(t, r.IsCutOffFromGateways(1))
}

func TestEarlierCallToAFollowerLeavesNoQuorumUndetermined(t *testing.T) {
	node, success := &cluster.Node{ID: 1}, []api.Probe{{Node: 1}}
	mayServe := func(requestedProbe api.Probe) bool {
		inputs := &StatusInputs{
			Evidence: &Check{First: &Round{}}, nodesOfFollowers: map[cluster.NodeID]*api.MapRequest{node.ID: {}},
			gatewayReports: map[string]api.GatewayReport{"first": {Probes: success}, "stopped": {Probes: success}},
		}
		inputs.Reachability = newReachability(nil, &Round{}, inputs.gatewayReports)
		inputs.Reachability.addRequestedProbes(map[string][]api.Probe{"first": {requestedProbe}}, inputs.nodesOfFollowers)
		return slices.ContainsFunc(inputs.getClientViews(), func(view clientView) bool { return inputs.mayServe(view, node) })
	}
	require.True(t, mayServe(success[0]))
	require.False(t, mayServe(api.Probe{Node: node.ID, Error: "no answer", IsInconclusive: true}))
}
