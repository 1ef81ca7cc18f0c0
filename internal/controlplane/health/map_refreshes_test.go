package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

func TestMembersThatReachOnlyFollowersCountTowardSaves(t *testing.T) {
	reachingReport := &api.GatewayReport{Probes: []api.Probe{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}}
	addGateway := func(s *statusScenario, report *api.GatewayReport) {
		s.gateways = []*cluster.Gateway{{ID: 1, Name: "g"}}
		s.refreshes = append(s.refreshes,
			etcdmember.MapRefresh{Role: security.RoleGateway, ID: 1, Request: &api.MapRequest{GatewayReport: report}})
	}
	for name, example := range map[string]struct {
		addFault func(*statusScenario, *api.MapRequest)
		expected api.Health
	}{
		"NoFurtherFault":     {func(*statusScenario, *api.MapRequest) {}, api.HealthDegraded},
		"GatewayOfFollower":  {func(s *statusScenario, _ *api.MapRequest) { addGateway(s, reachingReport) }, api.HealthDegraded},
		"PartitionedGateway": {func(s *statusScenario, _ *api.MapRequest) { addGateway(s, &api.GatewayReport{}) }, api.HealthUnavailable},
		"FullDisks":          {func(_ *statusScenario, r *api.MapRequest) { r.IsLowOnSpace = true }, api.HealthUnavailable},
		"HungDisks":          {func(_ *statusScenario, r *api.MapRequest) { r.IsDiskHung = true }, api.HealthUnavailable},
		"Unregistered":       {func(_ *statusScenario, r *api.MapRequest) { r.Incarnation = 0 }, api.HealthUnavailable},
		"DeadAddresses": {func(s *statusScenario, _ *api.MapRequest) {
			for index := range cluster.NodeID(4) {
				s.reports.Reports[index+5].Probes = []api.Probe{{Node: index + 1, Error: "refused"}}
			}
		}, api.HealthUnavailable},
	} {
		s, request := newStatusScenario(t, 1, cluster.MemberCount, 1), &api.MapRequest{Incarnation: 1}
		s.stopNodes(1, 4)
		for index := range uint32(4) {
			s.refreshes = append(s.refreshes, etcdmember.MapRefresh{Role: security.RoleNode, ID: index + 1, Request: request})
		}
		example.addFault(s, request)
		status := s.buildStatus()
		require.Equal(t, example.expected, status.Health, "%s: %v", name, status.Causes)
	}
}

func TestMemberThatStoppedForAHandoverDoesNotCountTowardSaves(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 3)
	require.Equal(t, api.HealthDegraded, s.buildStatus().Health)
	successor := s.addNode("host-0")
	for _, group := range s.view.Groups {
		group.Incoming.Node, group.StopEpoch = successor.ID, group.Epoch
		group.Incoming.Slot, _ = group.FindSlot(4)
	}
	status := s.buildStatus()
	require.Equal(t, 1, countFindings(status)[findingNoQuorum], "%v", status.Causes)
}
