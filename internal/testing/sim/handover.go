package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// changeGroup publishes a changed copy of the controller's map.
func (s *simulation) changeGroup(change func(*cluster.Group)) {
	group := *s.getGroup()
	change(&group)
	for slot, member := range group.Members {
		if member.Node != s.getGroup().Members[slot].Node {
			s.recordStoredFragments(s.machines[member.Node], member.JoinEpoch)
		}
	}
	s.publishGroup(&group)
}

// recordStoredFragments counts the fragments with which m begins a membership, because it may confirm them.
// They are from an old disk, an earlier membership, or a handover that did not complete.
func (s *simulation) recordStoredFragments(m *machine, joinEpoch cluster.Epoch) {
	for _, key := range listKeys(m.disk, kv.SpaceFragment) {
		if allocation, address := replica.ParseFragmentKey(key); address.Slot == m.slot {
			s.getModel(allocation).getStripe(address.Blob, address.Stripe).joinEpochs[m.slot] |= 1 << joinEpoch
		}
	}
}

// getSuccessor returns the incoming node's machine, or nil.
func (s *simulation) getSuccessor() *machine { return s.machines[s.getGroup().Incoming.Node] }

func (s *simulation) startCopy() {
	for slot := range s.drawSlots(1).All() {
		incoming := cluster.SlotHolder{Node: s.drawSpareMachine(slot).id, Slot: slot}
		s.changeGroup(func(group *cluster.Group) { group.Incoming = incoming })
	}
}

// advanceHandover begins a handover, or disrupts the one that has begun. Unlike the
// production controller, it does not wait for the background copy, which safety must not depend on.
func (s *simulation) advanceHandover() {
	switch group := s.getGroup(); {
	case group.IsHandingOver():
		s.disruptHandover()
	case group.Epoch < maxEpoch:
		if group.Incoming.Node == 0 {
			s.startCopy()
		}
		s.beginHandover(s.drawDuration(50*time.Millisecond, time.Second, 5*time.Second, 5*time.Second))
	}
}

func (s *simulation) disruptHandover() {
	successor, predecessor := s.getSuccessor(), s.getMember(s.getGroup().Incoming.Slot)
	switch s.random.IntN(12) {
	case 0:
		s.mark(markSuccessorLost)
		s.changeGroup((*cluster.Group).CancelHandover)
		s.startNode(successor, memstore.New(memstore.SyncManual))
	case 1:
		s.changeGroup((*cluster.Group).CancelCopy)
	case 2, 3:
		s.markIf(predecessor.isStopped(), markSuccessorRestarted)
		s.restartNode(successor)
	case 4, 5:
		s.markIf(predecessor.isStopped(), markPredecessorRestarted)
		s.restartNode(predecessor)
	case 6:
		if s.isLossTolerated(predecessor.slot) {
			s.markIf(predecessor.isStopped(), markPredecessorLost)
			s.admitMember(s.drawSpareMachine(predecessor.slot))
		}
	default:
	}
}

// beginHandover plays the controller until the handover has ended. It cancels it after timeout.
func (s *simulation) beginHandover(timeout time.Duration) {
	s.changeGroup((*cluster.Group).BeginHandover)
	stopEpoch, predecessor, successor := s.getGroup().StopEpoch, s.getMember(s.getGroup().Incoming.Slot), s.getSuccessor()
	deadline, interval := s.clock.GetElapsed()+timeout, s.drawDuration(time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
	// A report takes effect one interval after it is taken, so the successor may have restarted since.
	isReported := false
	var poll func()
	poll = func() {
		switch {
		case s.getGroup().StopEpoch != stopEpoch:
		case isReported:
			s.completeHandover(predecessor, successor)
		case s.clock.GetElapsed() >= deadline:
			s.markIf(predecessor.isStopped(), markHandoverCanceled)
			s.changeGroup((*cluster.Group).CancelHandover)
		default:
			isReported = !successor.process.isDead && successor.process.node.GetCopyProgress(groupID).SyncedStopEpoch == stopEpoch
			s.clock.AfterFunc(interval, poll)
			interval = min(interval+interval/8, 200*time.Millisecond)
		}
	}
	poll()
}

func (s *simulation) completeHandover(predecessor, successor *machine) {
	slot := s.getGroup().Incoming.Slot
	if s.getMember(slot) != predecessor {
		s.failf("handover: %s takes slot %d from %s, which has lost it", successor.process.name, slot, predecessor.process.name)
	}
	joinEpoch := s.getGroup().Members[slot].JoinEpoch
	s.changeGroup((*cluster.Group).CompleteHandover)
	s.markIf(!s.areFaultsStopped, markSlotHandedOver)
	// An undetected old disk loses the stop, like any other write.
	if s.amnesiac.Has(slot) {
		return
	}
	image := successor.disk.makeImage()
	for _, model := range s.models {
		stopped, copied := predecessor.disk.getHeader(model), loadHeader(image, model.id)
		if stopped.Slot != slot {
			stopped = new(replica.Header)
		}
		wasVoting := stopped.IsVoting(model.id, joinEpoch)
		if isVoting := copied.IsVoting(model.id, s.getGroup().Members[slot].JoinEpoch); isVoting != wasVoting {
			s.failf("handover: voting of slot %d on %v changes from %t to %t", slot, model.id, wasVoting, isVoting)
		}
		s.markIf(!wasVoting, markJoiningHandedOver)
		model.checkCopiedHistory(predecessor.disk, image, stopped, copied)
		model.checkCopiedFragments(predecessor, image, stopped.State.Head == copied.State.Head && !copied.Installing)
	}
}

// checkCopiedHistory requires the stopped history and certificate, unless the successor has committed more.
func (m *allocationModel) checkCopiedHistory(predecessor, successor kv.Reader, stopped, copied *replica.Header) {
	s, version := m.sim, stopped.State.Head.Version
	if copied.State.Head.Version < version {
		s.failf("handover: successor has committed version %d of %v, expected %d", copied.State.Head.Version, m.id, version)
	}
	if copied.State.Head.Version > version || copied.Installing {
		s.markIf(len(stopped.TailWithoutFragments) > 0, markSuccessorAhead)
		return
	}
	if copied.Certificate != stopped.Certificate || !slices.Equal(copied.TailWithoutFragments, stopped.TailWithoutFragments) {
		s.failf("handover: successor has certificate %v and tail %v of %v, expected %v and %v",
			copied.Certificate, copied.TailWithoutFragments, m.id, stopped.Certificate, stopped.TailWithoutFragments)
	}
	for range stopped.TailWithoutFragments {
		version++
		expected, _ := history.LoadRecord(predecessor, m.id, version)
		if actual, _ := history.LoadRecord(successor, m.id, version); !bytes.Equal(actual.Encoded, expected.Encoded) {
			s.failf("handover: successor has another tentative batch at version %d of %v", version, m.id)
		}
		s.mark(markTailHandedOver)
	}
}

// checkCopiedFragments requires each intact fragment of the predecessor. A successor that has committed more needs only the live ones.
func (m *allocationModel) checkCopiedFragments(predecessor *machine, successor *memstore.Store, isAtSameVersion bool) {
	s := m.sim
	if m.getLatest().state.Deleted {
		return
	}
	for key := range kv.ScanPrefix(predecessor.disk, kv.MakeKey(kv.SpaceFragment, m.id, 0)) {
		_, address := replica.ParseFragmentKey(key)
		isNeeded := isAtSameVersion || m.isLive(address.Blob)
		if address.Slot != predecessor.slot || !isNeeded || !predecessor.disk.hasFragment(m.id, address) {
			continue
		}
		if _, err := replica.ReadFragment(successor, m.id, address); err != nil {
			s.failf("handover: successor in slot %d lacks the fragment of blob %v: %v", address.Slot, address.Blob, err)
		}
		s.markIf(replica.IsBlobStaged(successor, m.id, address.Blob), markStagedHandedOver)
	}
}

// isStopped reports whether the machine has sent its stopped state, and its map has not made it a member since.
func (m *machine) isStopped() bool {
	slot, isMember := m.process.group.FindSlot(m.id)
	return isMember && m.process.group.Members[slot].GetStartEpoch() <= m.stopEpoch && !m.process.sim.amnesiac.Has(slot)
}

// observeStop records a stop, and checks that no request that arrives after it succeeds.
func (s *simulation) observeStop(c *call, reply codec.Value) {
	isAnswer := false
	switch m := reply.(type) {
	case *wire.ListReplicasReply:
		if m.Status == wire.StatusOK {
			c.target.stopEpoch = max(c.target.stopEpoch, c.vote.stopEpoch)
		}
	case *wire.PrepareReply:
		isAnswer = m.Status == wire.StatusOK || m.Status == wire.StatusJoining
	case *wire.AcceptReply:
		isAnswer = m.Status == wire.StatusOK
		s.markIf(c.isToStopped, markStoppedRefusal)
	case *wire.ReadReply:
		isAnswer = m.Status == wire.StatusOK
	case *wire.StatusReply:
		isAnswer = m.Status == wire.StatusOK && c.kind == wire.KindStage
	}
	if isAnswer && c.isToStopped {
		s.failf("handover: %s answers a request of kind %d after it has stopped", c.server.name, c.kind)
	}
}

// stopPredecessor requires that any incoming node becomes ready, and then stops the member of its slot.
func (s *simulation) stopPredecessor() {
	successor := s.getSuccessor()
	if successor == nil {
		return
	}
	s.waitForHandover("the copy does not become ready", func() bool {
		return !s.getGroup().IsHandingOver() && (s.getSuccessor() == nil || successor.process.node.GetCopyProgress(groupID).IsReady)
	})
	if s.getSuccessor() == nil {
		return
	}
	s.beginHandover(2 * convergenceTimeout)
	predecessor := s.getMember(successor.slot)
	s.waitForHandover("the predecessor does not stop", func() bool { return predecessor.stopEpoch == s.getGroup().StopEpoch })
}

// finishHandover requires that a handover completes without further members, unless its predecessor is down.
func (s *simulation) finishHandover() {
	if group := s.getGroup(); group.IsHandingOver() && s.getMember(group.Incoming.Slot).process.isDead {
		s.changeGroup((*cluster.Group).CancelCopy)
	}
	s.waitForHandover("the handover does not complete", func() bool {
		isStale := func(p *process) bool { return p.IsNode() && p.group != s.getGroup() }
		return !s.getGroup().IsHandingOver() && !slices.ContainsFunc(s.listProcesses(), isStale)
	})
}

func (s *simulation) waitForHandover(failure string, isDone func() bool) {
	if !s.clock.AdvanceUntil(convergenceTimeout, isDone) {
		s.failf("liveness: %s: %+v", failure, s.getSuccessor().process.node.GetCopyProgress(groupID))
	}
}
