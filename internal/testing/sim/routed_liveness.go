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
func (s *simulation) checkRoutedAvailability() {
	for slot := range s.drawSlots(0, 0, 1, cluster.MemberCount-cluster.WriteQuorum).All() {
		m := s.getMember(slot)
		m.isIsolated = s.drawChance(2)
		if !m.isIsolated {
			m.process.suspendProcess()
		}
	}
	s.writeAmongFaultyHomes(func(o *operation, duration time.Duration, err error) {
		// An origin with an outdated version cannot learn whether a home that it has bypassed has applied the write.
		isResultPruned := o.hasStaleCopy && errors.Is(err, wire.ErrOutcomeUnknown)
		if (err != nil && !isResultPruned) || duration > refusalTimeout {
			s.failf("liveness: write %v, whose origin has a quorum, returns %v after %v", o.submission.Operation.ID, err, duration)
		}
		s.markIf(duration > silenceDelay, markWriteAmongFaultyHomes)
	})
}

// checkRoutedRefusal writes while four members are down, which the processes may not know.
func (s *simulation) checkRoutedRefusal() {
	s.profile.detectsFailures = s.drawChance(2)
	s.writeAmongFaultyHomes(func(o *operation, duration time.Duration, err error) {
		isRefusal := errors.Is(err, wire.ErrUnavailable) || errors.Is(err, wire.ErrOutcomeUnknown)
		if !isRefusal || duration > refusalTimeout {
			s.failf("liveness: write %v, which has no quorum, returns %v after %v", o.submission.Operation.ID, err, duration)
		}
		s.mark(markRoutedRefusal)
	})
}

// writeAmongFaultyHomes passes each write of a few origins to check. The origins keep running, and keep their links to the members.
func (s *simulation) writeAmongFaultyHomes(check func(o *operation, duration time.Duration, err error)) {
	s.logf("faults of homes begin")
	s.areFaultsStopped, s.profile.silencesConnections = false, true
	origins := make([]*client, 1+s.random.IntN(3))
	for index := range origins {
		origins[index] = s.newOrigin(s.models[0])
	}
	for range 4 + s.random.IntN(12) {
		for range drawElement(s, 0, 0, 1, 1, 3) {
			s.injectHomeFault(origins)
		}
		c, startedAt := drawElement(s, origins...), s.clock.GetElapsed()
		s.eventCount++
		o := c.newInlinePut(s.drawPath())
		c.submitWrite(o, func(_ history.Result, err error) { check(o, s.clock.GetElapsed()-startedAt, err) })
		s.clock.Advance(s.drawDuration(0, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond))
	}
	isIdle := func() bool { return !slices.ContainsFunc(origins, func(c *client) bool { return c.pendingCount > 0 }) }
	if !s.clock.AdvanceUntil(availabilityTimeout, isIdle) {
		s.failf("liveness: a routed write has not returned within %v", availabilityTimeout)
	}
}

func (s *simulation) injectHomeFault(origins []*client) {
	if len(s.gateways) == 0 || s.drawChance(8) {
		s.cutHomeFromMembers(s.getMember(cluster.Slot(s.random.IntN(cluster.MemberCount))))
		return
	}
	m, faults := drawElement(s, s.gateways...), gatewayFaults
	if slices.ContainsFunc(origins, func(c *client) bool { return c.process == m.process }) {
		faults = gatewayVisibilityFaults
	}
	drawElement(s, faults...)(s, m)
}
