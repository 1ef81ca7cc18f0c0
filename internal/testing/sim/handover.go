package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// changeGroup publishes a changed copy of the controller's map.
func (g *placementGroup) changeGroup(change func(*cluster.Group)) {
	group := *g.getGroup()
	change(&group)
	for slot, member := range group.Members {
		if member.Node != g.getGroup().Members[slot].Node {
			g.recordStoredFragments(g.machines[member.Node], member.JoinEpoch)
		}
	}
	g.publishGroup(&group)
}

// recordStoredFragments counts the fragments with which m begins a membership, because it may confirm them.
// They are from an old disk, an earlier membership, or a handover that did not complete.
func (g *placementGroup) recordStoredFragments(m *machine, joinEpoch cluster.Epoch) {
	for _, key := range listKeys(m.disk, kv.SpaceFragment) {
		if allocation, address := replica.ParseFragmentKey(key); allocation.Group == g.id && address.Slot == g.slots[m] {
			g.getModel(allocation).getStripe(address.Blob, address.Stripe).joinEpochs[g.slots[m]] |= 1 << joinEpoch
		}
	}
}

// getSuccessor returns the incoming node's machine, or nil.
func (g *placementGroup) getSuccessor() *machine { return g.machines[g.getGroup().Incoming.Node] }

func (g *placementGroup) startCopy() {
	if formers := g.getGroup().Former; g.returnsSlots && len(formers) > 0 {
		former := drawElement(g.simulation, formers...)
		if m := g.machines[former.Node]; m.process.isDead {
			g.restartNode(m)
		}
		g.machines[former.Node].isIsolated = false
		g.changeGroup(func(group *cluster.Group) { group.Incoming = former })
		return
	}
	for slot := range g.drawSlots(1).All() {
		incoming := cluster.SlotHolder{Node: g.drawSpareMachine(slot).id, Slot: slot}
		g.changeGroup(func(group *cluster.Group) { group.Incoming = incoming })
	}
}

// advanceHandover begins a handover, or disrupts the one that has begun. Unlike the
// production controller, it does not wait for the background copy, which safety must not depend on.
func (g *placementGroup) advanceHandover() {
	switch group := g.getGroup(); {
	case group.IsHandingOver():
		g.disruptHandover()
	case group.Epoch < maxEpoch:
		if group.Incoming.Node == 0 {
			g.startCopy()
		}
		g.beginHandover(g.drawDuration(50*time.Millisecond, time.Second, 5*time.Second, 5*time.Second))
	}
}

func (g *placementGroup) disruptHandover() {
	successor, predecessor := g.getSuccessor(), g.getMember(g.getGroup().Incoming.Slot)
	switch g.random.IntN(12) {
	case 0:
		if g.isDiskLossTolerated(successor) {
			g.mark(markSuccessorLost)
			g.restartWithLostState(successor, memstore.New(memstore.SyncManual))
		}
	case 1:
		g.changeGroup((*cluster.Group).CancelCopy)
	case 2, 3:
		g.markIf(g.isStopped(predecessor), markSuccessorRestarted)
		g.restartNode(successor)
	case 4, 5:
		g.markIf(g.isStopped(predecessor), markPredecessorRestarted)
		g.restartNode(predecessor)
	case 6:
		if g.isLossTolerated(g.slots[predecessor]) {
			g.markIf(g.isStopped(predecessor), markPredecessorLost)
			g.admitMember(g.drawSpareMachine(g.slots[predecessor]))
		}
	default:
	}
}

// beginHandover plays the controller until the handover has ended. It cancels it after timeout.
func (g *placementGroup) beginHandover(timeout time.Duration) {
	g.changeGroup((*cluster.Group).BeginHandover)
	stopEpoch, predecessor, successor := g.getGroup().StopEpoch, g.getMember(g.getGroup().Incoming.Slot), g.getSuccessor()
	deadline, interval := g.clock.GetElapsed()+timeout, g.drawDuration(time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
	// A report takes effect one interval after it is taken, so the successor may have restarted since.
	isReported := false
	var poll func()
	poll = func() {
		switch {
		case g.getGroup().StopEpoch != stopEpoch:
		case isReported:
			g.completeHandover(predecessor, successor)
		case g.clock.GetElapsed() >= deadline:
			g.markIf(g.isStopped(predecessor), markHandoverCanceled)
			g.changeGroup((*cluster.Group).CancelHandover)
		default:
			isReported = !successor.process.isDead && successor.process.node.GetCopyProgress(g.id).SyncedStopEpoch == stopEpoch
			g.clock.AfterFunc(interval, poll)
			interval = min(interval+interval/8, 200*time.Millisecond)
		}
	}
	poll()
}

func (g *placementGroup) completeHandover(predecessor, successor *machine) {
	slot := g.getGroup().Incoming.Slot
	if g.getMember(slot) != predecessor {
		g.failf("handover: %s takes slot %d from %s, which has lost it", successor.process.name, slot, predecessor.process.name)
	}
	joinEpoch := g.getGroup().Members[slot].JoinEpoch
	g.changeGroup((*cluster.Group).CompleteHandover)
	g.markIf(!g.areFaultsStopped, markSlotHandedOver)
	// An undetected old disk loses the stop, like any other write.
	if g.amnesiacs.Has(slot) {
		return
	}
	image := successor.disk.makeImage()
	for _, model := range g.models {
		stopped, copied := predecessor.disk.getHeader(model), loadHeader(image, model.id)
		if stopped.Slot != slot {
			stopped = new(replica.Header)
		}
		wasVoting := stopped.IsVoting(model.id, joinEpoch)
		if isVoting := copied.IsVoting(model.id, g.getGroup().Members[slot].JoinEpoch); isVoting != wasVoting {
			g.failf("handover: voting of slot %d on %v changes from %t to %t", slot, model.id, wasVoting, isVoting)
		}
		g.markIf(!wasVoting, markJoiningHandedOver)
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
		isNeeded := isAtSameVersion || (m.isLive(address.Blob) && !erasure.IsExtraSlot(address.Slot))
		if address.Slot%cluster.MemberCount != m.group.slots[predecessor] || !isNeeded || !predecessor.disk.hasFragment(m.id, address) {
			continue
		}
		if _, err := replica.ReadFragment(successor, m.id, address); err != nil {
			s.failf("handover: successor in slot %d lacks the fragment of blob %v: %v", address.Slot, address.Blob, err)
		}
		s.markIf(replica.IsBlobStaged(successor, m.id, address.Blob), markStagedHandedOver)
	}
}

// isStopped reports whether m has sent its stopped state, and its map has not made it a member since.
func (g *placementGroup) isStopped(m *machine) bool {
	cached := m.process.GetGroup(g.id)
	slot, isMember := cached.FindSlot(m.id)
	return isMember && cached.Members[slot].GetStartEpoch() <= g.stopEpochs[m] && !g.amnesiacs.Has(slot)
}

// observeStop records a stop, and checks that no request that arrives after it succeeds.
func (s *simulation) observeStop(c *call, reply codec.Value) {
	isAnswer := false
	switch m := reply.(type) {
	case *wire.ListReplicasReply:
		if m.Status == wire.StatusOK {
			c.group.stopEpochs[c.target] = max(c.group.stopEpochs[c.target], c.vote.stopEpoch)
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
func (g *placementGroup) stopPredecessor() {
	successor := g.getSuccessor()
	if successor == nil {
		return
	}
	g.waitForHandover("the copy does not become ready", func() bool {
		return !g.getGroup().IsHandingOver() && (g.getSuccessor() == nil || successor.process.node.GetCopyProgress(g.id).IsReady)
	})
	if g.getSuccessor() == nil {
		return
	}
	g.beginHandover(2 * convergenceTimeout)
	predecessor := g.getMember(g.slots[successor])
	g.waitForHandover("the predecessor does not stop", func() bool { return g.stopEpochs[predecessor] == g.getGroup().StopEpoch })
}

// finishHandover requires that a handover completes without further members, unless its predecessor is down.
func (g *placementGroup) finishHandover() {
	if group := g.getGroup(); group.IsHandingOver() && g.getMember(group.Incoming.Slot).process.isDead {
		g.changeGroup((*cluster.Group).CancelCopy)
	}
	g.waitForHandover("the handover does not complete", func() bool {
		isStale := func(p *process) bool { return p.IsNode() && p.GetGroup(g.id) != g.getGroup() }
		return !g.getGroup().IsHandingOver() && !slices.ContainsFunc(g.listProcesses(), isStale)
	})
}

func (g *placementGroup) waitForHandover(failure string, isDone func() bool) {
	if !g.clock.AdvanceUntil(convergenceTimeout, isDone) {
		g.failf("liveness: %s: %+v", failure, g.getSuccessor().process.node.GetCopyProgress(g.id))
	}
}
