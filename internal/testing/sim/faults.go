package sim

import (
	"bytes"
	"slices"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// scheduleFaultEnd calls end later, unless the final phase has ended all faults by then.
func (s *simulation) scheduleFaultEnd(end func()) {
	s.clock.AfterFunc(s.drawDuration(time.Millisecond, 20*time.Millisecond, 300*time.Millisecond, 6*time.Second), func() {
		if !s.areFaultsStopped {
			end()
		}
	})
}

// crashClient stops a recent client, now or in the middle of a later broadcast.
func (s *simulation) crashClient() {
	if len(s.clients) == 0 {
		return
	}
	if c := s.clients[max(0, len(s.clients)-1-drawElement(s, 0, 0, 0, 1, 2))]; s.drawChance(2) {
		c.crashProcess()
	} else {
		c.sendsUntilCrash = 1 + s.random.IntN(3*cluster.MemberCount)
	}
}

func (g *placementGroup) crashNodes() {
	slots := g.drawSlots(1, 1, 1, 2, 3, 3, 4, 4, 7, cluster.MemberCount)
	g.markIf(slots == cluster.AllSlots, markClusterRestart)
	for slot := range slots.All() {
		m := g.getMember(slot)
		p := m.process
		if g.drawChance(8) {
			p.sendsUntilCrash = 1 + g.random.IntN(2*cluster.MemberCount)
		} else {
			p.crashProcess()
		}
		g.scheduleFaultEnd(func() {
			if m.process == p {
				g.restartNode(m)
			}
		})
	}
}

func (s *simulation) pauseProcess() {
	if processes := s.listProcesses(); len(processes) > 0 {
		s.pauseUntilFaultEnd(drawElement(s, processes...))
	}
}

func (s *simulation) pauseUntilFaultEnd(p *process) {
	p.suspendProcess()
	s.scheduleFaultEnd(p.resumeProcess)
}

// partitionNetwork isolates some members, or drops what about half of the processes send to them.
func (g *placementGroup) partitionNetwork() {
	slots := g.drawSlots(1, 2, 3, 3, 4, 5)
	if g.drawChance(2) {
		g.setIsolation(slots, true)
		g.scheduleFaultEnd(func() { g.setIsolation(slots, false) })
		return
	}
	for _, p := range g.listProcesses() {
		if g.drawChance(2) {
			g.logf("%s cannot reach slots %010b", p.name, slots)
			p.unreachable = groupSlots{g, slots}
			g.scheduleFaultEnd(func() { p.unreachable = groupSlots{} })
		}
	}
}

func (g *placementGroup) setIsolation(slots cluster.SlotSet, isIsolated bool) {
	g.logf("isolation of slots %010b: %t", slots, isIsolated)
	for slot := range slots.All() {
		g.getMember(slot).isIsolated = isIsolated
	}
}

func (s *simulation) freezeMap(p *process) {
	p.isMapFrozen = !s.areFaultsStopped
	s.scheduleFaultEnd(func() {
		p.isMapFrozen = false
		p.RequestRefresh()
	})
}

func (g *placementGroup) listAmnesiacs() (machines []*machine) {
	for slot := range g.amnesiacs.All() {
		machines = append(machines, g.getMember(slot))
	}
	return machines
}

// drawImage returns a copy of an earlier state of the machine's disk, most often a recent one.
func (s *simulation) drawImage(m *machine) *memstore.Store {
	age := s.random.IntN(2 + s.random.IntN(2*len(m.images)))
	return m.images[max(0, len(m.images)-1-age)].Clone()
}

// revertAmnesiacs restarts members on old or empty disks, without a new epoch.
func (g *placementGroup) revertAmnesiacs() {
	amnesiacs := g.listAmnesiacs()
	if len(amnesiacs) > 1 && g.drawChance(4) {
		amnesiacs = []*machine{drawElement(g.simulation, amnesiacs...)}
	}
	for index, m := range amnesiacs {
		if g.claimAmnesiac(m) {
			g.markIf(index > 0, markTwoUndetectedOldDisks)
			g.revertMachine(m)
		}
	}
}

func (g *placementGroup) revertMachine(m *machine) {
	g.logf("%s reverts undetected", m.process.name)
	g.mark(markUndetectedOldDisk)
	g.startNode(m, g.drawImage(m))
	for _, other := range g.groups {
		if slot := other.slots[m]; other.isMember(m) {
			other.lossSlots.Add(slot)
			other.recordStoredFragments(m, other.getGroup().Members[slot].JoinEpoch)
		}
	}
}

// replaceMembers gives slots a new node, an empty disk or a disk that is known to be old.
// A replaced node keeps running, often without learning of it.
func (g *placementGroup) replaceMembers() {
	for slot := range g.drawSlots(1, 1, 1, 2, 3, 4, 4).All() {
		if !g.isLossTolerated(slot) {
			continue
		}
		switch m, kind := g.getMember(slot), g.random.IntN(4); {
		case kind == 0 && g.isDiskLossTolerated(m):
			g.restartWithLostState(m, memstore.New(memstore.SyncManual))
		case kind == 1 && g.isDiskLossTolerated(m):
			g.mark(markDetectedOldDisk)
			g.restartWithLostState(m, g.drawImage(m))
		default:
			m.process.isMapFrozen = g.drawChance(2)
			g.admitMember(g.drawSpareMachine(slot))
		}
	}
}

// corruptFragments damages about half of one member's fragments.
func (g *placementGroup) corruptFragments() {
	for slot := range g.drawSlots(1).All() {
		if !g.isLossTolerated(slot) {
			continue
		}
		store := g.getMember(slot).disk
		for _, key := range listKeys(store, kv.SpaceFragment) {
			if allocation, _ := replica.ParseFragmentKey(key); allocation.Group == g.id && g.drawChance(2) {
				g.logf("fragment %x of slot %d is corrupted", key, slot)
				g.lossSlots.Add(slot)
				g.corruptSlots.Add(slot)
				drawElement(g.simulation, store.CorruptFragment, store.DamageFragment)(key)
			}
		}
	}
}

// failReads changes no stored byte, so any number of members may have it, and no data may be lost.
func (g *placementGroup) failReads() {
	slots := g.drawSlots(1, 2, 4, 5, 7, cluster.MemberCount)
	err := drawElement[error](g.simulation, kv.ErrFragmentUnreadable, kv.ErrFragmentUnreadable, syscall.EMFILE)
	rate := drawElement(g.simulation, 1, 1, 2)
	g.logf("one in %d reads of slots %010b fails: %v", rate, slots, err)
	g.markIf(slots.Count() > toleratedLossCount, markReadErrorsOnFiveMembers)
	for slot := range slots.All() {
		g.getMember(slot).disk.readError, g.getMember(slot).disk.readErrorRate = err, rate
	}
	g.scheduleFaultEnd(func() {
		for slot := range slots.All() {
			g.getMember(slot).disk.readError = nil
		}
	})
}

func listKeys(reader kv.Reader, space kv.Space) (keys [][]byte) {
	for key := range kv.ScanPrefix(reader, []byte{byte(space)}) {
		keys = append(keys, bytes.Clone(key))
	}
	return keys
}

func (g *placementGroup) fillDisks() {
	for slot := range g.drawSlots(1, 3, 4, 4, cluster.MemberCount).All() {
		m, level := g.getMember(slot), drawElement(g.simulation, kv.SpaceLow, kv.SpaceReserved)
		g.logf("disk of slot %d is at space level %d", slot, level)
		m.disk.SetSpaceLevel(level)
		g.scheduleFaultEnd(func() { m.disk.SetSpaceLevel(kv.SpaceAvailable) })
	}
}

func (s *simulation) jumpClock() {
	for _, p := range s.listProcesses() {
		if s.drawChance(3) {
			jump := s.drawDuration(time.Second, time.Hour, 100*24*time.Hour)
			p.wallOffset += drawElement(s, jump, -jump)
		}
	}
}

// stopFaults heals the network and the disks, and starts the members and gateways. Messages that are already late stay so.
func (s *simulation) stopFaults() {
	s.logf("faults stop")
	s.areFaultsStopped = true
	s.profile = healthyProfile
	for _, p := range s.listProcesses() {
		p.unreachable, p.sendsUntilCrash, p.isMapFrozen = groupSlots{}, 0, false
		p.unreachableGateways, p.unlistedGateways = nil, nil
		p.RequestRefresh()
		p.resumeProcess()
	}
	for _, m := range s.gateways {
		if m.process.isDead {
			s.startGateway(m)
		}
	}
	for _, m := range s.machines[1:] {
		m.isIsolated, m.disk.readError = false, nil
		m.disk.SetSpaceLevel(kv.SpaceAvailable)
		hasSlot := func(g *placementGroup) bool { return g.isMember(m) || g.getSuccessor() == m }
		if slices.ContainsFunc(s.groups, hasSlot) && m.process.isDead {
			s.restartNode(m)
		}
	}
}
