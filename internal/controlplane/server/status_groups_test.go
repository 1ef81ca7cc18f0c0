package server

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestUndecidableWriteAmongSixVotersIsUnavailable(t *testing.T) {
	for holderCount, expected := range map[int]api.Health{0: api.HealthDegraded, 4: api.HealthDegraded, 5: api.HealthUnavailable} {
		s := newStatusScenario(t, 1, cluster.MemberCount, 1)
		for _, group := range s.view.groups {
			s.stopNodes(group.Members[9].Node, group.Members[9].Node)
			for slot := cluster.Slot(6); slot < 9; slot++ {
				group.Joining.Add(slot)
				s.groupReports[slot].Joining = 1
			}
		}
		for slot := range holderCount {
			s.groupReports[slot].Tentative = 1
		}
		require.Equal(t, expected, s.buildStatus().Health, "%d holders", holderCount)
	}
}

func TestWorstDomainCountsUnreachableAndFullNodes(t *testing.T) {
	for name, addFault := range map[string]func(*statusScenario){
		"Unreachable": func(s *statusScenario) {
			s.probeAllNodes(func(_, to cluster.NodeID) api.Probe { return failIf(to <= 2) })
		},
		"Full": func(s *statusScenario) {
			s.reports.reports[1].IsLowOnSpace, s.reports.reports[2].IsLowOnSpace = true, true
		},
	} {
		s := newStatusScenario(t, 5, 2, 1)
		require.Zero(t, s.buildStatus().WorstDomain)
		addFault(s)
		require.Equal(t, api.DomainCost{Name: "host-1", UnwritableAllocations: 1}, s.buildStatus().WorstDomain, name)
	}
}

func TestOnlyFragmentsOfLostEarlierVersionsLeaveTheClusterHealthy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.createAllocation("film")
	setMissingCount := func(missingCount int) {
		for _, node := range nodes {
			node.setReport(api.GroupReport{
				MissingFragments: missingCount, ExpiringFragments: 2, Active: api.Versions{1: 7}, Expiring: api.Versions{1: 7},
			})
		}
	}
	setMissingCount(2)
	c.waitUntilHealthy()
	setMissingCount(3)
	waitUntil(t, func() bool { return c.getStatus().Health == api.HealthDegraded && c.hasFinding(findingRepairPending) })
}

func TestCanceledSurveyIsAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stops[0]()
	port, etcdConfig := c.openStoppedPeerPort(c.configs[0])
	defer port.close()
	member, err := port.startMember(t.Context(), etcdConfig)
	require.NoError(t, err)
	defer member.close()
	waitUntil(t, func() bool { return member.checkLeader() == nil })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	leader := &controller{member: member, reports: newReportCollector()}
	view := &topology{nodes: map[cluster.NodeID]*cluster.Node{1: {Up: true}}}
	_, err = leader.surveyGroups(ctx, view, nil, map[cluster.NodeID]*api.ReportRequest{1: {}})
	require.ErrorIs(t, err, api.ErrUnavailable)

	// The status waits for a silent controller after its survey, and the repair status for a silent node.
	port.config.Peers["silent"] = listenOnLoopback(t).Addr().String()
	leader.peers, leader.mirror, leader.liveness, leader.gatewayRounds = port, newMirror(member), newLiveness(), newReportCollector()
	leader.mirror.state.revision = math.MaxInt64
	ctx, cancel = context.WithTimeout(t.Context(), minRoundTimeout/20)
	defer cancel()
	require.ErrorIs(t, getError(leader.gatherStatusInputs(ctx)), api.ErrUnavailable)
	leader.mirror.state.applyNode(&cluster.Node{ID: 1, Up: true})
	leader.overview.recordHeartbeat(process{security.RoleNode, 1}, &api.MapRequest{})
	require.ErrorIs(t, getError(leader.getRepairStatus(newShortContext(t), caller{}, nil)), api.ErrUnavailable)
}
