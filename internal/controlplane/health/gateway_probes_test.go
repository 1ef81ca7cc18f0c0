package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// newIsolatedMemberScenario has three members that are down. No peer reaches node ID 1.
func newIsolatedMemberScenario(t *testing.T) *statusScenario {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(8, 10)
	s.probeAllNodes(func(from, to cluster.NodeID) api.Probe { return failIf(from == 1 || to == 1) })
	return s
}

func TestProbesOfDifferentGatewaysDoNotAddUpToAQuorum(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(8, 10)
	s.addGateway(true, 2)
	s.addGateway(true, 2)
	s.gatewayProbes = map[string][]api.Probe{"g0": {{Node: 1}}, "g1": {{Node: 2}}}
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health)
}
