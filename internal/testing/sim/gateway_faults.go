package sim

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// silenceDelay is the time after which the transport reports a node that answers nothing as silent.
const silenceDelay = 250 * time.Millisecond

var (
	// gatewayVisibilityFaults hide a gateway from other processes. Its own writes are not affected.
	gatewayVisibilityFaults = []func(*placementGroup, *machine){(*placementGroup).cutGatewayFromOrigins, (*placementGroup).unlistGateway}
	// gatewayFaults each make one gateway a bad home for a while.
	gatewayFaults = append([]func(*placementGroup, *machine){
		(*placementGroup).killGateway, (*placementGroup).pauseGateway, (*placementGroup).starveGateway, (*placementGroup).cutHomeFromMembers,
	}, gatewayVisibilityFaults...)
)

func (g *placementGroup) injectGatewayFault() {
	if len(g.gateways) > 0 {
		drawElement(g.simulation, gatewayFaults...)(g, drawElement(g.simulation, g.gateways...))
	}
}

func (s *simulation) killGateway(m *machine) {
	p := m.process
	if s.drawChance(2) {
		p.crashProcess()
	} else {
		p.sendsUntilCrash = 1 + s.random.IntN(2*cluster.MemberCount)
	}
	s.scheduleFaultEnd(func() {
		p.sendsUntilCrash = 0
		if m.process.isDead {
			s.startGateway(m)
		}
	})
}

func (s *simulation) pauseGateway(m *machine) { s.pauseUntilFaultEnd(m.process) }

// starveGateway lets the gateway run only in short slices, between pauses that are too short for a suspicion.
func (s *simulation) starveGateway(m *machine) {
	p, isEnded, pause := m.process, false, s.drawDuration(30*time.Millisecond)
	s.logf("%s is starved", p.name)
	s.scheduleFaultEnd(func() { isEnded = true })
	var runSlice func()
	runSlice = func() {
		p.resumeProcess()
		if !isEnded && !s.areFaultsStopped {
			p.suspendProcess()
			s.clock.AfterFunc(pause, runSlice)
		}
	}
	runSlice()
}

func (g *placementGroup) cutHomeFromMembers(m *machine) {
	p := m.process
	p.unreachable, p.silentAt = groupSlots{g, g.drawSlots(1, 3, 4, 4, 6, cluster.MemberCount)}, g.clock.GetElapsed()+silenceDelay
	g.logf("%s cannot reach slots %010b", p.name, p.unreachable.slots)
	g.scheduleFaultEnd(func() { p.unreachable, p.silentAt = groupSlots{}, 0 })
}

func (s *simulation) cutGatewayFromOrigins(m *machine) {
	s.hideGateway(m, "cannot reach", func(p *process) *[]*machine { return &p.unreachableGateways })
}

// unlistGateway makes maps differ.
func (s *simulation) unlistGateway(m *machine) {
	s.hideGateway(m, "has a map without", func(p *process) *[]*machine { return &p.unlistedGateways })
}

// hideGateway adds m to a list of about half of the processes.
func (s *simulation) hideGateway(m *machine, description string, getList func(*process) *[]*machine) {
	var lists []*[]*machine
	for _, p := range s.listProcesses() {
		if p.router != nil && s.drawChance(2) {
			s.logf("%s %s %s", p.name, description, m.process.name)
			*getList(p) = append(*getList(p), m)
			lists = append(lists, getList(p))
		}
	}
	s.scheduleFaultEnd(func() {
		for _, list := range lists {
			*list = slices.DeleteFunc(*list, func(listed *machine) bool { return listed == m })
		}
	})
}

// pauseOriginDuringLongHistory makes the members forget the result of a write before its origin can learn it.
func (g *placementGroup) pauseOriginDuringLongHistory() {
	c := g.newOrigin(g.models[0])
	g.runWithHealthyNetwork(func() {
		o := c.newInlinePut(g.drawPath())
		c.submitWrite(o, nil)
		// Before the decision, the coordinator must repeat the write under a new ballot. After it, only the reply is late.
		batchCount, awaitsDecision := len(c.model.batches), g.drawChance(3)
		g.clock.AdvanceUntil(20*time.Millisecond, func() bool {
			isSent := len(c.model.batches) > batchCount
			return o.result != nil || (isSent && !awaitsDecision)
		})
	})
	c.suspendProcess()
	g.writeLongHistory()
	g.scheduleFaultEnd(c.resumeProcess)
}
