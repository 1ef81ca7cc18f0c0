package server

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// failoverPeriod is how long after an election a running node may still wait for a hung leader:
	// the timeout of a heartbeat, less the shortest election.
	failoverPeriod = 4 * time.Second
	// maxFailoverWait leaves time for a round of reports within the timeout of the caller's attempt.
	maxFailoverWait      = 3 * time.Second
	failoverPollInterval = 20 * time.Millisecond
)

// waitForFailover returns once each node and gateway that was up has called this leader, or has had the time for it.
// A survey before that would count running processes as down.
func (c *controller) waitForFailover(ctx context.Context) error {
	deadline := c.liveness.getLeadershipStart(time.Now()).Add(failoverPeriod)
	for ctx.Err() == nil && time.Now().Before(deadline) && readState(c.mirror, c.hasUnheardProcesses) {
		if time.Until(deadline) > maxFailoverWait {
			refusal := api.NewError(api.ErrUnavailable, "the new leader has yet to hear from some nodes or gateways")
			// The caller must not fail over, because the next controller may be the one that hangs.
			refusal.Leader = c.peers.config.AdvertiseAddress
			return refusal
		}
		time.Sleep(failoverPollInterval)
	}
	return nil
}

func (c *controller) hasUnheardProcesses(s *state) bool {
	for id, node := range s.nodes {
		if node.Up && !c.overview.hasHeartbeat(process{security.RoleNode, uint32(id)}) {
			return true
		}
	}
	for id, gateway := range s.gateways {
		if gateway.Up && !c.overview.hasHeartbeat(process{security.RoleGateway, uint32(id)}) {
			return true
		}
	}
	return false
}
