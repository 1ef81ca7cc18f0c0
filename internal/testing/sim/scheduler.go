package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// profile holds the parameters of one schedule. Each schedule draws its own (swarm testing), because
// a fault that is always on hides the states that need its absence. A rate of n means 1 in n, and 0 never.
type profile struct {
	partialRates                                                     [routeCount]int
	disruptionRate, lateDeliveryRate, duplicationRate, replyLossRate int
	// forwardingDisruptionRate applies to the messages between origins and homes.
	forwardingDisruptionRate int
	// silencesConnections makes each lost write to a gateway, and half of the lost calls to a node, leave a silentConnection.
	// Any other lost call may hang until its timeout while its target answers all others.
	silencesConnections bool
	// byteTime is how long each byte of a request occupies its sender's link.
	byteTime, extraLatency time.Duration
	jitter, resetDelay     time.Duration
	// detectsFailures makes GetHealth truthful. Otherwise every node seems up.
	detectsFailures                   bool
	syncDelay, flushDelay             time.Duration
	mapDelay, listingDelay            time.Duration
	newClientRate, otherOperationRate int
	// isFocused limits the schedule to what recovery verdicts depend on: each broadcast is partial, and commits rarely spread.
	isFocused bool
	cold      coldProfile
}

var healthyProfile = profile{
	jitter: baseLatency, resetDelay: 20 * time.Millisecond, detectsFailures: true, syncDelay: 300 * time.Microsecond,
	flushDelay: 5 * time.Millisecond, mapDelay: time.Millisecond, listingDelay: time.Millisecond,
}

func (s *simulation) drawProfile() profile {
	p := profile{
		disruptionRate:     drawElement(s, 0, 0, 0, 100, 15),
		lateDeliveryRate:   drawElement(s, 0, 4, 2, 1),
		duplicationRate:    drawElement(s, 0, 0, 50, 8),
		replyLossRate:      drawElement(s, 0, 0, 0, 50, 8),
		jitter:             drawElement(s, baseLatency, baseLatency, 2*time.Millisecond),
		resetDelay:         drawElement(s, 20*time.Millisecond, time.Second),
		detectsFailures:    s.drawChance(2),
		syncDelay:          drawElement(s, 300*time.Microsecond, 300*time.Microsecond, 4*time.Millisecond),
		flushDelay:         drawElement(s, 5*time.Millisecond, 500*time.Millisecond),
		mapDelay:           drawElement(s, time.Millisecond, 100*time.Millisecond, 5*time.Second),
		listingDelay:       drawElement(s, time.Millisecond, 2*time.Second),
		newClientRate:      drawElement(s, 1, 2, 2, 5),
		otherOperationRate: drawElement(s, 0, 3, 1, 1),
	}
	p.cold = s.drawColdProfile()
	for kind := range p.partialRates {
		p.partialRates[kind] = drawElement(s, 0, 4, 2, 1, 1, 1)
	}
	if s.isRouted {
		p.forwardingDisruptionRate = drawElement(s, 0, 20, 4, 2)
	}
	p.isFocused = s.drawChance(2)
	if p.isFocused {
		p.partialRates = [routeCount]int{1, 1, 1, 1, 1, 1, 1}
		p.disruptionRate, p.replyLossRate, p.jitter, p.syncDelay = 0, 0, baseLatency, healthyProfile.syncDelay
		p.lateDeliveryRate, p.listingDelay = drawElement(s, 0, 0, 4), 2*time.Second
	}
	return p
}

// step is one kind of action of the scheduler. Unless isRequired, a schedule may leave it out.
type step struct {
	// focusedWeight replaces weight in a focused schedule.
	weight, focusedWeight                 int
	isRequired, needsRouters, needsGroups bool
	run                                   func(*placementGroup)
}

var steps = []step{
	{weight: 60, focusedWeight: 60, isRequired: true, run: (*placementGroup).startWrite},
	{weight: 30, focusedWeight: 15, run: (*placementGroup).startRead},
	{weight: 10, run: (*placementGroup).startForwardedWrite},
	{weight: 10, focusedWeight: 5, run: (*placementGroup).startRecovery},
	{weight: 4, run: (*placementGroup).startSharingScenario},
	{weight: 30, isRequired: true, run: (*placementGroup).shareDegradedContent},
	{weight: 6, run: (*placementGroup).replaceConfirmedHolders},
	{weight: 6, run: (*placementGroup).isolateStagedHolders},
	{weight: 3, run: (*placementGroup).readAbandonedWrite},
	{weight: 1, run: (*placementGroup).writeLongHistory},
	{weight: 2, run: (*placementGroup).addAllocation},
	{weight: 20, focusedWeight: 10, isRequired: true, run: (*placementGroup).crashClient},
	{weight: 8, focusedWeight: 2, run: (*placementGroup).crashNodes},
	{weight: 4, run: (*placementGroup).pauseProcess},
	{weight: 4, run: (*placementGroup).partitionNetwork},
	{weight: 12, focusedWeight: 40, run: (*placementGroup).revertAmnesiacs},
	{weight: 6, focusedWeight: 12, run: (*placementGroup).replaceMembers},
	{weight: 12, run: (*placementGroup).advanceMembership},
	{weight: 12, focusedWeight: 12, run: (*placementGroup).advanceHandover},
	{weight: 4, focusedWeight: 2, run: (*placementGroup).corruptFragments},
	{weight: 6, focusedWeight: 4, run: (*placementGroup).failReads},
	{weight: 3, focusedWeight: 2, run: (*placementGroup).fillDisks},
	{weight: 3, run: (*placementGroup).jumpClock},
	{weight: 25, focusedWeight: 15, needsRouters: true, run: (*placementGroup).injectGatewayFault},
	{weight: 6, focusedWeight: 3, needsRouters: true, run: (*placementGroup).pauseOriginDuringLongHistory},
	{weight: 60, focusedWeight: 30, isRequired: true, needsGroups: true, run: (*placementGroup).startSpreadWrite},
	{weight: 20, focusedWeight: 10, needsGroups: true, run: (*placementGroup).startRelocations},
	{weight: 3, needsGroups: true, run: (*placementGroup).isolateGroup},
}

// runFaultPhase runs random steps. The time between two ranges from less than a message delay to more than a timeout.
func (s *simulation) runFaultPhase() {
	s.profile = s.drawProfile()
	s.logf("profile: %+v", s.profile)
	for _, g := range s.groups {
		if s.drawChance(2) {
			g.amnesiacs = g.drawSlots(1, 2)
			s.logf("amnesiac of group %d: %010b", g.id, g.amnesiacs)
		}
	}
	cumulativeWeights, totalWeight := make([]int, len(steps)), 0
	for i, step := range steps {
		if s.profile.isFocused {
			step.weight = step.focusedWeight
		}
		if (s.isRouted || !step.needsRouters) && (len(s.groups) > 1 || !step.needsGroups) {
			totalWeight += step.weight * max(drawElement(s, 0, 0, 1, 1, 1, 3), countTrue(step.isRequired))
		}
		cumulativeWeights[i] = totalWeight
	}
	if !s.profile.isFocused && s.drawChance(3) {
		c := s.newClient(s.drawGroup().models[0])
		c.submitWrite(c.newOperation(makeRetentionChange(0)), nil)
	}
	longGapRate := drawElement(s, 0, 30, 8)
	for range len(s.groups) * (4 + s.random.IntN(10+s.random.IntN(50))) {
		g := s.drawGroup()
		for _, m := range append(g.listAmnesiacs(), s.drawMachine()) {
			m.images = append(m.images, m.disk.makeImage())
		}
		index, _ := slices.BinarySearch(cumulativeWeights, 1+s.random.IntN(totalWeight))
		s.eventCount++
		steps[index].run(g)
		switch {
		case s.profile.isFocused:
			s.clock.Advance(s.drawDuration(3*time.Millisecond, 25*time.Millisecond, 25*time.Millisecond))
		case s.drawChance(longGapRate):
			s.clock.Advance(s.drawDuration(400*time.Millisecond, 5*time.Second))
		default:
			s.clock.Advance(s.drawDuration(0, 500*time.Microsecond, 2*time.Millisecond, 5*time.Millisecond,
				25*time.Millisecond, 25*time.Millisecond))
		}
	}
}

func (s *simulation) drawMachine() *machine { return drawElement(s, s.machines[1:]...) }

// drawClient returns a new client, which competes for the ballot, or one of the latest that can write.
func (g *placementGroup) drawClient() *client {
	if len(g.clients) > 0 && !g.drawChance(g.profile.newClientRate) {
		c := g.clients[max(0, len(g.clients)-1-drawElement(g.simulation, 0, 0, 0, 1, 2, 4))]
		if !c.isDead && !c.isPaused && !c.isReadOnly {
			return c
		}
	}
	newClient := g.newClient
	if g.isRouted && !g.drawChance(8) {
		newClient = g.newOrigin
	}
	model := drawElement(g.simulation, g.models...)
	c := newClient(cmp.Or(model.owner, model))
	if c.home.IsZero() && len(g.epochs) > 2 && g.drawChance(3) {
		c.groups[g.id-1] = drawElement(g.simulation, g.epochs[1:]...)
		g.freezeMap(c.process)
	}
	return c
}

func (g *placementGroup) startWrite() {
	c := g.drawClient()
	for range drawElement(g.simulation, 1, 1, 1, 1, 2, 4) {
		o := c.drawOperation()
		if o == nil {
			c.startStagedWrite(history.Change{Kind: history.ChangePut, Path: g.drawPath()}, g.drawStagedContent(), nil)
			continue
		}
		if slices.Contains(sharingKinds, o.submission.Operation.Changes[0].Kind) {
			c.commitContent(o, nil)
			continue
		}
		if g.drawChance(8) {
			o.submission.PreemptionLimit = 2
		}
		c.scheduleCancellation(c.submitWrite(o, nil))
	}
}

// startForwardedWrite gives one operation to two coordinators, as an origin does whose gateway seems dead.
func (g *placementGroup) startForwardedWrite() {
	first := g.drawClient()
	if first.router != nil {
		first = g.newClient(first.model)
	}
	o := first.newInlinePut(g.drawPath())
	o.submission.Operation.KnownVersion, o.submission.KnownVersionFixed = first.coordinator.GetKnownVersion(), true
	first.submitWrite(o, nil)
	// The origin counts its forwarded copy as unresolved.
	o.unresolvedCount++
	second := g.newClient(first.model)
	second.AfterFunc(g.drawLongDelay(), func() { second.submitWrite(o, nil) })
}

func (g *placementGroup) startRead() {
	c := g.drawClient()
	if g.drawChance(6) {
		c = g.newClient(c.model)
		c.isReadOnly = true
	}
	c.startRead(c.drawQuery(), nil)
}

// readAbandonedWrite leaves a tentative batch on the members, for a reader that may not recover it itself.
func (g *placementGroup) readAbandonedWrite() {
	writer, reader, path := g.newClient(g.models[0]), g.newClient(g.models[0]), g.drawPath()
	g.runWithHealthyNetwork(func() {
		writer.submitThen(writer.newInlinePut(path), func(history.Result) {
			writer.submitWrite(writer.newInlinePut(path), nil)
			writer.AfterFunc(baseLatency, writer.crashProcess)
		})
		g.clock.AdvanceUntil(20*time.Millisecond, func() bool { return writer.isDead })
	})
	reader.isReadOnly = true
	reader.startRead(history.Query{Kind: history.QueryFile, Path: path}, nil)
}

func (g *placementGroup) startRecovery() {
	for range drawElement(g.simulation, 1, 1, 2, 3) {
		g.drawClient().coordinator.Recover(func(error) {})
	}
}

func (s *simulation) runWithHealthyNetwork(run func()) {
	saved := s.profile
	s.profile = healthyProfile
	run()
	s.profile = saved
}

// writeLongHistory decides more batches than are retained while some members are
// cut off, and prunes them, so that those members need a state transfer.
func (g *placementGroup) writeLongHistory() {
	if g.models[0].declared > history.RetainedRecords {
		return
	}
	isolated := g.drawSlots(1, 2, 3)
	g.setIsolation(isolated, true)
	c, remainingCount := g.newClient(g.models[0]), history.RetainedRecords+3
	var submitNext func(history.Result, error)
	submitNext = func(_ history.Result, err error) {
		remainingCount--
		if remainingCount > 0 && err == nil {
			c.submitWrite(c.newOperation(history.Change{Kind: history.ChangePrune, Version: c.model.declared}), submitNext)
		}
	}
	g.runWithHealthyNetwork(func() {
		c.submitWrite(c.newInlinePut(g.drawPath()), submitNext)
		g.clock.AdvanceUntil(time.Second, func() bool { return c.pendingCount == 0 })
	})
	g.setIsolation(isolated, false)
	// An operation from before the pruning, whose copies may no longer be recognized.
	o := c.newInlinePut(g.drawPath())
	if len(c.model.applied) > 0 && c.model.applied[0].submission.KnownVersionFixed {
		o = c.model.applied[0]
	}
	o.submission.KnownVersionFixed = true
	c.submitWrite(o, nil)
}

func (g *placementGroup) addAllocation() {
	if len(g.models) < maxAllocationCount {
		g.createAllocation()
	}
}
