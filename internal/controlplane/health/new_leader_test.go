package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// newLeaderOfAge returns a monitor that has led for age, and has had no heartbeat from its gateway.
func newLeaderOfAge(age time.Duration) *Monitor {
	m := &Monitor{mirror: etcdmember.NewMirror(nil), Liveness: newLiveness(), GatewayRounds: newReportCollector()}
	m.mirror.State.Gateways[1] = &cluster.Gateway{ID: 1, Name: "gateway-0", Up: true}
	m.Liveness.RecordCheck(time.Now())
	for range age / MonitorInterval {
		time.Sleep(MonitorInterval)
		m.Liveness.RecordCheck(time.Now())
	}
	return m
}

func TestNewLeaderChecksAGatewayThatCallsJustAfterTheFailoverPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newLeaderOfAge(FailoverPeriod)
		time.AfterFunc(500*time.Millisecond, func() {
			m.Overview.RecordHeartbeat(state.Process{Role: security.RoleGateway, ID: 1}, &api.MapRequest{GatewayReport: &api.GatewayReport{}})
		})
		require.NoError(t, m.WaitForFailover(t.Context()))
		require.Contains(t, m.checkGateways(t.Context()).requests, cluster.NodeID(1))
	})
}

func TestSilentGatewayDelaysOnlyTheChecksOfANewLeader(t *testing.T) {
	for age, expectedDelay := range map[time.Duration]time.Duration{FailoverPeriod: time.Second, FailoverPeriod + time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			m := newLeaderOfAge(age)
			startTime := time.Now()
			require.Empty(t, m.checkGateways(t.Context()).requests)
			require.Equal(t, expectedDelay, time.Since(startTime))
		})
	}
}

// See journal/bugs/open-reelected-leader-reports-nodes-down.md.
func TestKnownBugReelectedLeaderCountsHeartbeatsOfItsEarlierTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newLeaderOfAge(FailoverPeriod)
		clear(m.mirror.State.Gateways)
		m.mirror.State.Nodes[1] = &cluster.Node{ID: 1, Up: true}
		require.True(t, etcdmember.ReadState(m.mirror, m.HasUnreportedProcesses))
		m.Overview.RecordHeartbeat(state.Process{Role: security.RoleNode, ID: 1}, &api.MapRequest{})

		time.Sleep(MaxMonitorGap + MonitorInterval)
		m.Liveness.RecordCheck(time.Now())
		require.Equal(t, time.Now(), m.Liveness.GetLeadershipStart(time.Now()))
		require.False(t, etcdmember.ReadState(m.mirror, m.HasUnreportedProcesses), "the bug is fixed: remove the known issue")
	})
}
