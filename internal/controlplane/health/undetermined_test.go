package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func requireUndetermined(t *testing.T, s *statusScenario) {
	t.Helper()
	status := s.buildStatus()
	require.Equal(t, api.HealthDegraded, status.Health, "%v", status.Causes)
	require.Contains(t, countFindings(status), findingQuorumUndetermined)
	require.Zero(t, status.UnavailableAllocations)
	require.Zero(t, status.TolerableWriteLosses)
	require.Zero(t, status.TolerableLosses)
}

func TestProbeOfAGatewayDecidesWhetherAnIsolatedMemberCounts(t *testing.T) {
	s := newIsolatedMemberScenario(t)
	requireUndetermined(t, s)
	s.addGateway(true, 0)
	setProbe := func(probe api.Probe) { s.gatewayProbes = map[string][]api.Probe{"g0": {probe}} }
	for _, probe := range []api.Probe{{Node: 2}, {Node: 1, Error: "no answer", IsInconclusive: true}} {
		setProbe(probe)
		requireUndetermined(t, s)
	}
	setProbe(api.Probe{Node: 1, Error: "no answer"})
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health)

	setProbe(api.Probe{Node: 1})
	status := s.buildStatus()
	require.Equal(t, api.HealthDegraded, status.Health)
	require.NotContains(t, countFindings(status), findingQuorumUndetermined)
	require.Zero(t, status.TolerableLosses)

	// The reports do not show whether a writer can relay the batches that the member lacks.
	for _, group := range s.view.Groups {
		slot, _ := group.FindSlot(1)
		s.groupReports[slot].Digest = 1
	}
	requireUndetermined(t, s)
}

func TestMembersThatAreCutOffFromTheLeaderMayServe(t *testing.T) {
	reached := []api.Probe{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 4)
	s.addGateway(true, 0)
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health)

	s.gatewayReports["g0"] = api.GatewayReport{Probes: reached[:1]}
	s.gatewayProbes = map[string][]api.Probe{"g0": {{Node: 1, Error: "no answer", IsInconclusive: true}}}
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health, "the requested probe outdates the heartbeat")

	s.gatewayReports["g0"], s.gatewayProbes = api.GatewayReport{Probes: reached}, nil
	requireUndetermined(t, s)

	s.gatewayReports["g0"], s.reports.Reports[5].Probes = api.GatewayReport{}, reached
	requireUndetermined(t, s)
}

func TestIdleGatewayThatIsCutOffFromAQuorumIsNotHealthy(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.addGateway(true, 0)
	s.probeAllNodes(func(_, _ cluster.NodeID) api.Probe { return api.Probe{} })
	var successes []api.Probe
	for id := cluster.NodeID(1); id <= 4; id++ {
		s.gatewayCheck.Probes = append(s.gatewayCheck.Probes, api.Probe{Node: id, Error: "no answer", IsInconclusive: true})
		successes = append(successes, api.Probe{Node: id})
	}
	s.gatewayProbes = map[string][]api.Probe{"g0": successes}
	require.Equal(t, api.HealthHealthy, s.buildStatus().Health, "load also causes a short timeout")

	s.gatewayProbes["g0"] = s.gatewayCheck.Probes
	status := s.buildStatus()
	require.Equal(t, api.HealthDegraded, status.Health)
	require.Equal(t, map[api.FindingKind]int{FindingNodeUnreachable: 4, findingQuorumUndetermined: 1}, countFindings(status))

	s.gatewayProbes, s.gatewayCheck.Probes = nil, []api.Probe{{Node: 1, Error: "refused"}}
	require.Equal(t, map[api.FindingKind]int{FindingNodeUnreachable: 1}, countFindings(s.buildStatus()))
}
