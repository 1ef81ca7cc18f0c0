package health

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestUndecidableWriteAmongSixVotersIsUnavailable(t *testing.T) {
	for holderCount, expected := range map[int]api.Health{0: api.HealthDegraded, 4: api.HealthDegraded, 5: api.HealthUnavailable} {
		s := newStatusScenario(t, 1, cluster.MemberCount, 1)
		for _, group := range s.view.Groups {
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
			s.reports.Reports[1].IsLowOnSpace, s.reports.Reports[2].IsLowOnSpace = true, true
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
	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(security.RoleController, 0, "a")
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	config := etcdmember.Config{
		Name: "a", DataDirectory: t.TempDir(), Peers: map[string]string{"a": address}, AdvertiseAddress: "a.invalid:1",
		Logger: slog.New(slog.DiscardHandler),
	}
	config.ApplyDefaults()
	etcdConfig, err := etcdmember.NewEtcdConfig(config, credentials)
	require.NoError(t, err)
	file, err := etcdmember.OpenPositionFile(config.DataDirectory, config.Name)
	require.NoError(t, err)
	port, err := etcdmember.OpenPeerPort(&config, etcdConfig.PeerTLSInfo, file)
	require.NoError(t, err)
	defer port.Close()
	member, err := port.StartMember(t.Context(), etcdConfig)
	require.NoError(t, err)
	defer member.Close()
	waitUntil(t, func() bool { return member.CheckLeader() == nil })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	leader := &Monitor{member: member, Reports: newReportCollector()}
	view := &state.Topology{Nodes: map[cluster.NodeID]*cluster.Node{1: {Up: true}}}
	_, err = leader.CheckGroups(ctx, view, nil, map[cluster.NodeID]*api.ReportRequest{1: {}})
	require.ErrorIs(t, err, api.ErrUnavailable)

	// The status waits for a silent controller after its health check, and the repair status for a silent node.
	port.Config.Peers["silent"] = listenOnLoopback(t).Addr().String()
	leader.peers, leader.mirror, leader.Liveness, leader.GatewayRounds = port, etcdmember.NewMirror(member), newLiveness(),
		newReportCollector()
	leader.mirror.State.Revision = math.MaxInt64
	ctx, cancel = context.WithTimeout(t.Context(), minRoundTimeout/20)
	defer cancel()
	require.ErrorIs(t, getError(leader.gatherStatusInputs(ctx)), api.ErrUnavailable)
	leader.mirror.State.ApplyNode(&cluster.Node{ID: 1, Up: true})
	leader.Overview.RecordHeartbeat(state.Process{Role: security.RoleNode, ID: 1}, &api.MapRequest{})
	require.ErrorIs(t, getError(leader.GetRepairStatus(newShortContext(t))), api.ErrUnavailable)
}
