package rpc

import (
	"context"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// trialDivisor gives the share of the call timeout after which a silent connection is compared with a new one.
// By default that is 1 s, which leaves a coordinator most of its timeout for a repetition.
const trialDivisor = 10

// replaceIfDropped closes a connection that stays silent while its server admits a new one, as after a firewall has lost its state.
// The peer stays up, so the next call dials at once.
func (c *clientConnection) replaceIfDropped() {
	ctx, cancel := context.WithCancel(c.ctx)
	_, err := c.peer.dial(ctx, wire.ClassProbe)
	cancel()
	// A server that has just resumed answers both connections, in any order.
	wait.Sleep(c.ctx, c.callTimeout/trialDivisor/2)
	c.mutex.Lock()
	c.hasTrialDial = false
	isDropped := err == nil && !c.closed && c.health.silence >= c.callTimeout/trialDivisor
	c.mutex.Unlock()
	if isDropped {
		cause := fmt.Errorf("%w: the connection is silent, although a new one works", ErrTimeout)
		c.peer.closeUnusedConnections(cause)
		c.peer.detachConnection(c, nil)
		c.close(c.peer.wrapError(cause))
	}
}

// closeUnusedConnections closes the idle and stalled ones beside the foreground connection.
// Whatever has dropped that one has probably dropped those, and each would need its own, longer timeout.
func (p *peer) closeUnusedConnections(cause error) {
	for _, other := range p.listConnections() {
		if other.class != wire.ClassForeground && (other.health.isStalled.Load() || countPendingCalls(other) == 0) {
			p.detachConnection(other, nil)
			other.close(p.wrapError(cause))
		}
	}
}
