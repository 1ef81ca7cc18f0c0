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

func TestIsolatedMemberCountsOnlyIfAGatewayHasJustReachedIt(t *testing.T) {
	for probe, expected := range map[api.Probe]api.Health{
		{Node: 1}: api.HealthDegraded,
		{Node: 2}: api.HealthUnavailable,
		{Node: 1, Error: "no answer", IsInconclusive: true}: api.HealthUnavailable,
	} {
		s := newIsolatedMemberScenario(t)
		s.addGateway(true, 0)
		s.gatewayProbes = map[string][]api.Probe{"g0": {probe}}
		status := s.buildStatus()
		require.Equal(t, expected, status.Health, "%+v", probe)
		require.Zero(t, status.TolerableLosses)
	}
}

func TestProbesOfDifferentGatewaysDoNotAddUpToAQuorum(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(8, 10)
	s.addGateway(true, 2)
	s.addGateway(true, 2)
	s.gatewayProbes = map[string][]api.Probe{"g0": {{Node: 1}}, "g1": {{Node: 2}}}
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health)
}

// The reports show neither whether a writer could relay the missing batches, nor whether Go clients reach the member.
func TestKnownBugIsolatedMemberDoesNotCountIfItLagsOrNoGatewayExists(t *testing.T) {
	const fixedMessage = "the bug is fixed: expect HealthDegraded, and update the README"
	s := newIsolatedMemberScenario(t)
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health, fixedMessage)

	s.addGateway(true, 0)
	s.gatewayProbes = map[string][]api.Probe{"g0": {{Node: 1}}}
	for _, group := range s.view.Groups {
		slot, _ := group.FindSlot(1)
		s.groupReports[slot].Digest = 1
	}
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health, fixedMessage)
	t.Skip("known bug: a member that no peer reaches counts toward saves only if it is current, and a gateway reaches it")
}
