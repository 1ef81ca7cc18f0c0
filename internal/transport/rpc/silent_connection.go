package rpc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// trialDivisor gives the share of the foreground call timeout after which a silent connection is compared with a new one.
// By default that is 1 s, which leaves a coordinator or a transfer enough of its timeout for a repetition.
const trialDivisor = 10

// trialBudget limits the trial dials of a pool. If all servers are silent because they are stalled or overloaded, the
// handshakes of thousands of clients would prolong that. If the connections were dropped, each trial succeeds and allows two more.
type trialBudget struct {
	mutex     sync.Mutex
	peerCount int
	// spentCount falls by one in each refill period. It is negative after successes.
	spentCount int
	refilledAt time.Duration
}

// A pool may begin minTrialBurst trials at once, and one more for each peersPerTrial peers.
const minTrialBurst, peersPerTrial = 2, 16

func (b *trialBudget) addPeer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.peerCount++
}

func (b *trialBudget) tryAcquire(now, refillPeriod time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if periodCount := int((now - b.refilledAt) / refillPeriod); periodCount > 0 {
		b.spentCount, b.refilledAt = max(b.spentCount-periodCount, 0), now
	}
	if b.spentCount >= minTrialBurst+b.peerCount/peersPerTrial {
		return false
	}
	b.spentCount++
	return true
}

func (b *trialBudget) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentCount -= 2
}

func (c *clientConnection) getTrialDelay() time.Duration {
	return c.peer.pool.callTimeout / trialDivisor
}

// replaceIfDropped closes a connection that stays silent while its server admits a new one, as after a firewall has lost its state.
// The peer stays up, so the next call dials at once.
func (c *clientConnection) replaceIfDropped() {
	ctx, cancel := context.WithCancel(c.ctx)
	_, err := c.peer.dial(ctx, wire.ClassProbe)
	cancel()
	if err == nil {
		c.peer.pool.trials.recordSuccess()
	}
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
