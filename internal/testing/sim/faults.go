package sim

import (
	"bytes"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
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

func (s *simulation) crashNodes() {
	slots := s.drawSlots(1, 1, 1, 2, 3, 3, 4, 4, 7, cluster.MemberCount)
	s.markIf(slots == cluster.AllSlots, markClusterRestart)
	for slot := range slots.All() {
		m := s.getMember(slot)
		p := m.process
		if s.drawChance(8) {
			p.sendsUntilCrash = 1 + s.random.IntN(2*cluster.MemberCount)
		} else {
			p.crashProcess()
		}
		s.scheduleFaultEnd(func() {
			if m.process == p {
				s.restartNode(m)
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
func (s *simulation) partitionNetwork() {
	slots := s.drawSlots(1, 2, 3, 3, 4, 5)
	if s.drawChance(2) {
		s.setIsolation(slots, true)
		s.scheduleFaultEnd(func() { s.setIsolation(slots, false) })
		return
	}
	for _, p := range s.listProcesses() {
		if s.drawChance(2) {
			s.logf("%s cannot reach slots %010b", p.name, slots)
			p.unreachable = slots
			s.scheduleFaultEnd(func() { p.unreachable = 0 })
		}
	}
}

func (s *simulation) setIsolation(slots cluster.SlotSet, isIsolated bool) {
	s.logf("isolation of slots %010b: %t", slots, isIsolated)
	for slot := range slots.All() {
		s.getMember(slot).isIsolated = isIsolated
	}
}

func (s *simulation) freezeMap(p *process) {
	p.isMapFrozen = !s.areFaultsStopped
	s.scheduleFaultEnd(func() {
		p.isMapFrozen = false
		p.RequestRefresh()
	})
}

// getAmnesiac returns nil if the schedule has none.
func (s *simulation) getAmnesiac() *machine {
	for slot := range s.amnesiac.All() {
		return s.getMember(slot)
	}
	return nil
}

// drawImage returns a copy of an earlier state of the machine's disk, most often a recent one.
func (s *simulation) drawImage(m *machine) *memstore.Store {
	age := s.random.IntN(2 + s.random.IntN(2*len(m.images)))
	return m.images[max(0, len(m.images)-1-age)].Clone()
}

// revertAmnesiac restarts one member on an old or empty disk, without a new epoch.
func (s *simulation) revertAmnesiac() {
	if m := s.getAmnesiac(); m != nil {
		s.logf("slot %d reverts undetected", m.slot)
		s.mark(markUndetectedOldDisk)
		s.lossSlots.Add(m.slot)
		s.startNode(m, s.drawImage(m))
		s.recordStoredFragments(m, s.getGroup().Members[m.slot].JoinEpoch)
	}
}

// replaceMembers gives slots a new node, an empty disk or a disk that is known to be old.
// A replaced node keeps running, often without learning of it.
func (s *simulation) replaceMembers() {
	for slot := range s.drawSlots(1, 1, 1, 2, 3, 4, 4).All() {
		if !s.isLossTolerated(slot) {
			continue
		}
		switch m := s.getMember(slot); s.random.IntN(4) {
		case 0:
			s.restartWithLostState(m, memstore.New(memstore.SyncManual))
		case 1:
			s.mark(markDetectedOldDisk)
			s.restartWithLostState(m, s.drawImage(m))
		default:
			m.process.isMapFrozen = s.drawChance(2)
			s.admitMember(s.drawSpareMachine(slot))
		}
	}
}

// corruptFragments damages about half of one member's fragments.
func (s *simulation) corruptFragments() {
	for slot := range s.drawSlots(1).All() {
		if !s.isLossTolerated(slot) {
			continue
		}
		store := s.getMember(slot).disk
		for _, key := range listKeys(store, kv.SpaceFragment) {
			if s.drawChance(2) {
				s.logf("fragment %x of slot %d is corrupted", key, slot)
				s.lossSlots.Add(slot)
				s.corruptSlots.Add(slot)
				drawElement(s, store.CorruptFragment, store.DamageFragment)(key)
			}
		}
	}
}

// failReads changes no stored byte, so any number of members may have it, and no data may be lost.
func (s *simulation) failReads() {
	slots := s.drawSlots(1, 2, 4, 5, 7, cluster.MemberCount)
	err, rate := drawElement[error](s, kv.ErrFragmentUnreadable, kv.ErrFragmentUnreadable, syscall.EMFILE), drawElement(s, 1, 1, 2)
	s.logf("one in %d reads of slots %010b fails: %v", rate, slots, err)
	s.markIf(slots.Count() > toleratedLossCount, markReadErrorsOnFiveMembers)
	for slot := range slots.All() {
		s.getMember(slot).disk.readError, s.getMember(slot).disk.readErrorRate = err, rate
	}
	s.scheduleFaultEnd(func() {
		for slot := range slots.All() {
			s.getMember(slot).disk.readError = nil
		}
	})
}

func listKeys(reader kv.Reader, space kv.Space) (keys [][]byte) {
	for key := range kv.ScanPrefix(reader, []byte{byte(space)}) {
		keys = append(keys, bytes.Clone(key))
	}
	return keys
}

func (s *simulation) fillDisks() {
	for slot := range s.drawSlots(1, 3, 4, 4, cluster.MemberCount).All() {
		m, level := s.getMember(slot), drawElement(s, kv.SpaceLow, kv.SpaceReserved)
		s.logf("disk of slot %d is at space level %d", slot, level)
		m.disk.SetSpaceLevel(level)
		s.scheduleFaultEnd(func() { m.disk.SetSpaceLevel(kv.SpaceAvailable) })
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
		p.unreachable, p.sendsUntilCrash, p.isMapFrozen = 0, 0, false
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
		if _, hasSlot := s.getGroup().FindReplicaSlot(m.id); hasSlot && m.process.isDead {
			s.restartNode(m)
		}
	}
}
