package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// trialDivisor gives the share of the foreground call timeout after which a silent connection is compared with a new one.
// By default that is 1 s, which leaves a coordinator or a transfer enough of its timeout for a repetition.
const trialDivisor = 10

func (c *clientConnection) getTrialDelay() time.Duration {
	return c.peer.pool.callTimeout / trialDivisor
}

// replaceIfDropped closes a connection that stays silent while its server admits a new one, as after a firewall has lost its state.
// The peer stays up, so the next call dials at once.
func (c *clientConnection) replaceIfDropped() {
	ctx, cancel := context.WithCancel(c.ctx)
	_, err := c.peer.dial(ctx, wire.ClassProbe)
	cancel()
	// A server that has just resumed answers both connections, in any order.
	wait.Sleep(c.ctx, c.getTrialDelay()/2)
	c.mutex.Lock()
	c.hasTrialDial = false
	isDropped := err == nil && !c.closed && c.health.silence >= c.getTrialDelay()
	c.mutex.Unlock()
	if isDropped {
		cause := fmt.Errorf("%w: %w", ErrTimeout, wire.ErrConnectionReplaced)
		c.peer.closeUnusedConnections(cause)
		c.peer.detachConnection(c, nil)
		c.close(c.peer.wrapError(cause))
	}
}

// closeUnusedConnections closes the idle and stalled ones of the other classes than the foreground.
// Whatever has dropped one connection has probably dropped those, and each would need its own, longer timeout.
func (p *peer) closeUnusedConnections(cause error) {
	for _, other := range p.listConnections() {
		if other.class != wire.ClassForeground && (other.health.isStalled.Load() || countPendingCalls(other) == 0) {
			p.detachConnection(other, nil)
			other.close(p.wrapError(cause))
		}
	}
}
