package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// checkRoutedAvailability requires that each write succeeds if its origin reaches seven members in time, whatever the homes do.
func (g *placementGroup) checkRoutedAvailability() {
	for slot := range g.drawSlots(0, 0, 1, cluster.MemberCount-cluster.WriteQuorum).All() {
		m := g.getMember(slot)
		m.isIsolated = g.drawChance(2)
		if !m.isIsolated {
			m.process.suspendProcess()
		}
	}
	g.writeAmongFaultyHomes(func(o *operation, duration time.Duration, err error) {
		// An origin with an outdated version cannot learn whether a home that it has bypassed has applied the write.
		isResultPruned := o.hasStaleCopy && errors.Is(err, wire.ErrOutcomeUnknown)
		if (err != nil && !isResultPruned) || duration > refusalTimeout {
			g.failf("liveness: write %v, whose origin has a quorum, returns %v after %v", o.submission.Operation.ID, err, duration)
		}
		g.markIf(duration > silenceDelay, markWriteAmongFaultyHomes)
	})
}

// checkRoutedRefusal writes while four members are down, which the processes may not know.
func (g *placementGroup) checkRoutedRefusal() {
	g.profile.detectsFailures = g.drawChance(2)
	g.writeAmongFaultyHomes(func(o *operation, duration time.Duration, err error) {
		isRefusal := errors.Is(err, wire.ErrUnavailable) || errors.Is(err, wire.ErrOutcomeUnknown)
		if !isRefusal || duration > refusalTimeout {
			g.failf("liveness: write %v, which has no quorum, returns %v after %v", o.submission.Operation.ID, err, duration)
		}
		g.mark(markRoutedRefusal)
	})
}

// writeAmongFaultyHomes passes each write of a few origins to check. The origins keep running, and keep their links to the members.
func (g *placementGroup) writeAmongFaultyHomes(check func(o *operation, duration time.Duration, err error)) {
	g.logf("faults of homes begin")
	g.areFaultsStopped, g.profile.silencesConnections = false, true
	origins := make([]*client, 1+g.random.IntN(3))
	for index := range origins {
		origins[index] = g.newOrigin(g.models[0])
	}
	for range 4 + g.random.IntN(12) {
		for range drawElement(g.simulation, 0, 0, 1, 1, 3) {
			g.injectHomeFault(origins)
		}
		c, startedAt := drawElement(g.simulation, origins...), g.clock.GetElapsed()
		g.eventCount++
		o := c.newInlinePut(g.drawPath())
		c.submitWrite(o, func(_ history.Result, err error) { check(o, g.clock.GetElapsed()-startedAt, err) })
		g.clock.Advance(g.drawDuration(0, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond))
	}
	isIdle := func() bool { return !slices.ContainsFunc(origins, func(c *client) bool { return c.pendingCount > 0 }) }
	if !g.clock.AdvanceUntil(availabilityTimeout, isIdle) {
		g.failf("liveness: a routed write has not returned within %v", availabilityTimeout)
	}
}

func (g *placementGroup) injectHomeFault(origins []*client) {
	if len(g.gateways) == 0 || g.drawChance(8) {
		g.cutHomeFromMembers(g.getMember(cluster.Slot(g.random.IntN(cluster.MemberCount))))
		return
	}
	m, faults := drawElement(g.simulation, g.gateways...), gatewayFaults
	if slices.ContainsFunc(origins, func(c *client) bool { return c.process == m.process }) {
		faults = gatewayVisibilityFaults
	}
	drawElement(g.simulation, faults...)(g, m)
}
