package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

// newOutageScenario has four stopped nodes, which the heartbeats of two gateways still show as reached.
func newOutageScenario(t *testing.T) (s *statusScenario, successes, failures []api.Probe) {
	s = newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 4)
	for id := cluster.NodeID(1); id <= 4; id++ {
		successes = append(successes, api.Probe{Node: id})
		failures = append(failures, api.Probe{Node: id, Error: "no answer", IsInconclusive: true})
	}
	for _, name := range []string{"g0", "g1"} {
		s.addGateway(true, 0)
		s.gatewayReports[name] = api.GatewayReport{Probes: successes}
	}
	return s, successes, failures
}

func requireOnlyRequestedSuccessesCount(t *testing.T, s *statusScenario, successes, failures []api.Probe) {
	t.Helper()
	for name, requestedProbes := range map[string]map[string][]api.Probe{
		"both gateways fail":  {"g0": failures, "g1": failures},
		"one gateway stopped": {"g0": failures, "g1": nil},
		"both stopped":        {"g0": nil, "g1": nil},
	} {
		s.gatewayProbes = requestedProbes
		require.Equal(t, api.HealthUnavailable, s.buildStatus().Health, name)
	}
	s.gatewayProbes = map[string][]api.Probe{"g0": nil, "g1": successes}
	require.Equal(t, api.HealthDegraded, s.buildStatus().Health)
}

func TestHeartbeatOfAStoppedGatewayHidesNoOutage(t *testing.T) {
	s, successes, failures := newOutageScenario(t)
	requireOnlyRequestedSuccessesCount(t, s, successes, failures)
}

func TestEarlierCallToAFollowerHidesNoOutage(t *testing.T) {
	s, successes, failures := newOutageScenario(t)
	s.refreshes = []etcdmember.MapRefresh{{Role: security.RoleNode, ID: 1, Request: &api.MapRequest{Incarnation: 1}}}
	requireOnlyRequestedSuccessesCount(t, s, successes, failures)
}
