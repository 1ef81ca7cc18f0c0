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
	gatewayVisibilityFaults = []func(*simulation, *machine){(*simulation).cutGatewayFromOrigins, (*simulation).unlistGateway}
	// gatewayFaults each make one gateway a bad home for a while.
	gatewayFaults = append([]func(*simulation, *machine){
		(*simulation).killGateway, (*simulation).pauseGateway, (*simulation).starveGateway, (*simulation).cutHomeFromMembers,
	}, gatewayVisibilityFaults...)
)

func (s *simulation) injectGatewayFault() {
	if len(s.gateways) > 0 {
		drawElement(s, gatewayFaults...)(s, drawElement(s, s.gateways...))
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

func (s *simulation) cutHomeFromMembers(m *machine) {
	p := m.process
	p.unreachable, p.silentAt = s.drawSlots(1, 3, 4, 4, 6, cluster.MemberCount), s.clock.GetElapsed()+silenceDelay
	s.logf("%s cannot reach slots %010b", p.name, p.unreachable)
	s.scheduleFaultEnd(func() { p.unreachable, p.silentAt = 0, 0 })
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
func (s *simulation) pauseOriginDuringLongHistory() {
	c := s.newOrigin(s.models[0])
	s.runWithHealthyNetwork(func() {
		o := c.newInlinePut(s.drawPath())
		c.submitWrite(o, nil)
		// Before the decision, the coordinator must repeat the write under a new ballot. After it, only the reply is late.
		batchCount, awaitsDecision := len(c.model.batches), s.drawChance(3)
		s.clock.AdvanceUntil(20*time.Millisecond, func() bool {
			isSent := len(c.model.batches) > batchCount
			return o.result != nil || (isSent && !awaitsDecision)
		})
	})
	c.suspendProcess()
	s.writeLongHistory()
	s.scheduleFaultEnd(c.resumeProcess)
}
