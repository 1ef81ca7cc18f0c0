package health

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// FailoverPeriod is how long after an election a running node may still wait for a hung leader:
	// the timeout of a heartbeat, less the shortest election.
	FailoverPeriod = 4 * time.Second
	// maxFailoverWait leaves time for a round of reports within the timeout of the caller's attempt.
	maxFailoverWait = 3 * time.Second
	// gatewayFailoverMargin is the time for a gateway to find the new leader after FailoverPeriod. A node has that of its round of reports.
	gatewayFailoverMargin = time.Second
	// FailoverPollInterval paces the waits for a new leader's first heartbeats.
	FailoverPollInterval = 20 * time.Millisecond
)

// WaitForFailover returns once each node and gateway that was up has called this leader, or has had the time for it.
// A health check before that would count running processes as down.
func (m *Monitor) WaitForFailover(ctx context.Context) error {
	deadline := m.Liveness.GetLeadershipStart(time.Now()).Add(FailoverPeriod)
	for ctx.Err() == nil && time.Now().Before(deadline) && etcdmember.ReadState(m.mirror, m.HasUnreportedProcesses) {
		if time.Until(deadline) > maxFailoverWait {
			refusal := api.NewError(api.ErrUnavailable, "the new leader has yet to hear from some nodes or gateways")
			// The caller must not fail over, because the next controller may be the one that hangs.
			refusal.Leader = m.peers.Config.AdvertiseAddress
			return refusal
		}
		time.Sleep(FailoverPollInterval)
	}
	return nil
}

// waitForGatewayFailover must follow WaitForFailover. It returns within gatewayFailoverMargin.
func (m *Monitor) waitForGatewayFailover(ctx context.Context) {
	now := time.Now()
	deadline := now.Add(gatewayFailoverMargin + min(m.Liveness.GetLeadershipStart(now).Add(FailoverPeriod).Sub(now), 0))
	for ctx.Err() == nil && time.Now().Before(deadline) && etcdmember.ReadState(m.mirror, m.hasUnreportedGateways) {
		time.Sleep(FailoverPollInterval)
	}
}

// HasUnreportedProcesses reports whether a node or gateway that is up in s has sent this leader no heartbeat.
func (m *Monitor) HasUnreportedProcesses(s *state.State) bool {
	for id, node := range s.Nodes {
		if node.Up && !m.Overview.HasHeartbeat(state.Process{Role: security.RoleNode, ID: uint32(id)}) {
			return true
		}
	}
	return m.hasUnreportedGateways(s)
}

func (m *Monitor) hasUnreportedGateways(s *state.State) bool {
	for id, gateway := range s.Gateways {
		if gateway.Up && !m.Overview.HasHeartbeat(state.Process{Role: security.RoleGateway, ID: uint32(id)}) {
			return true
		}
	}
	return false
}
