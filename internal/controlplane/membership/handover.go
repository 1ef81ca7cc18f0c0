package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// minVotersForMove other members must vote before a member stops, so that one more may fail meanwhile.
	minVotersForMove = cluster.WriteQuorum + 1
	// handoverTimeout bounds how long a member stays stopped for a successor that is up but does not finish.
	// The successor keeps what it has copied, so the next attempt is shorter.
	handoverTimeout = 20 * time.Second
)

// handoverPeriod is the time since which the leader has seen a handover.
type handoverPeriod struct {
	stopEpoch cluster.Epoch
	start     time.Time
}

// updateHandoverPeriods returns the groups whose handover has lasted for handoverTimeout.
func (t *Timers) updateHandoverPeriods(view *state.Topology, now time.Time) (timedOut map[cluster.GroupID]bool) {
	previous := t.handovers
	t.handovers, timedOut = map[cluster.GroupID]handoverPeriod{}, map[cluster.GroupID]bool{}
	for id, group := range view.Groups {
		if !group.IsHandingOver() {
			continue
		}
		period := previous[id]
		if period.stopEpoch != group.StopEpoch {
			period = handoverPeriod{group.StopEpoch, now}
		}
		t.handovers[id], timedOut[id] = period, now.Sub(period.start) >= handoverTimeout
	}
	return timedOut
}

// PlanHandoverEnds completes or cancels the handovers of the groups in result.
func (s *Step) PlanHandoverEnds(result *health.Check) {
	s.Updated = map[cluster.GroupID]*cluster.Group{}
	for id, evidence := range result.Groups {
		group := *evidence.Group
		s.endHandover(&group, evidence)
		if !group.IsHandingOver() {
			s.Updated[id] = &group
		}
	}
}

// endHandover needs no other member, because a stopped member must not stay so on account of further losses.
func (s *Step) endHandover(group *cluster.Group, evidence *health.GroupEvidence) {
	if !group.IsHandingOver() {
		return
	}
	incoming := group.Incoming
	successor := s.View.Nodes[incoming.Node]
	switch {
	case evidence.GetCopyReport().SyncedStopEpoch == group.StopEpoch && !s.isFailed(successor) && !evidence.IsSuccessorVolatile():
		group.CompleteHandover()
		s.addEvent("moved a slot", group, incoming)
	case !successor.Up || s.timedOut[group.ID]:
		group.CancelHandover()
		s.addEvent("canceled the handover of a slot", group, incoming)
	}
}

// cancelObsoleteCopy lets a copy survive a flap of the incoming node, unless the slot has no working member.
func (s *Step) cancelObsoleteCopy(group *cluster.Group, evidence *health.GroupEvidence) {
	if group.Incoming.Node == 0 {
		return
	}
	node := s.View.Nodes[group.Incoming.Node]
	isSlotVacant := !node.Up && s.Failed[group.Members[group.Incoming.Slot].Node]
	isIneligible := evidence.IsSuccessorVolatile() || (!group.IsHandingOver() && s.Evidence.IsLowOnSpace(node.ID))
	if s.isFailed(node) || isDraining(node) || isSlotVacant || isIneligible {
		s.cancelCopy(group)
	}
}

func (s *Step) canSpareIncoming(group *cluster.Group) bool {
	return group.Incoming.Node != 0 && !group.IsHandingOver() && state.IsAvailable(s.View.Nodes[group.Incoming.Node])
}

func (s *Step) cancelCopy(group *cluster.Group) {
	s.addEvent("canceled the copy of a slot", group, group.Incoming)
	group.CancelCopy()
}

// advanceMove begins the handover of a slot once it is copied, or else starts to copy the slot of a draining member.
func (s *Step) advanceMove(group *cluster.Group, evidence *health.GroupEvidence, summary health.GroupSummary) {
	if group.Incoming.Node == 0 {
		s.startDrainCopy(group, evidence, summary)
		s.startReturnOfSlot(group, summary.Complete)
		s.startCopyOfStalledMember(group, evidence, summary.Complete)
		return
	}
	predecessor := s.View.Nodes[group.Members[group.Incoming.Slot].Node]
	isReady := evidence.GetCopyReport().IsReady && predecessor.Up && !s.Unreachable[group.Incoming.Node]
	switch {
	case group.IsHandingOver():
	case mustKeepPredecessor(s.View, group, evidence, summary):
		// A group moves one slot at a time, and this wait may last.
		if s.View.SelectSlots(group, isDraining) != 0 && !isDraining(predecessor) {
			s.cancelCopy(group)
		}
	case isNeededForSaves(group.Incoming.Slot, evidence, summary):
		// A group moves one slot at a time, and a full member must move first.
		s.cancelCopy(group)
	case isReady && countOtherVoters(group, summary) >= minVotersForMove:
		group.BeginHandover()
		s.addEvent("began the handover of a slot", group, group.Incoming)
	}
}

// mustKeepPredecessor reports whether the member that is to leave lacks data, whose last copy may be on its previous disk.
// That disk may merely have failed to mount.
func mustKeepPredecessor(t *state.Topology, group *cluster.Group, evidence *health.GroupEvidence, summary health.GroupSummary) bool {
	slot := group.Incoming.Slot
	if summary.Complete.Has(slot) {
		return false
	}
	// A stalled member never finishes joining. No disk of it has a last copy while the others can rebuild everything.
	complete := summary.Complete &^ evidence.FindIncompleteStaging()
	isDispensable := evidence.FindStalledMembers().Has(slot) && complete.Count() >= cluster.DataCount
	isCopyIncomplete := (group.Joining.Has(slot) && !isDispensable) || evidence.Incoming == nil || evidence.Incoming.MissingFragments > 0
	if slices.Contains(group.Former, group.Incoming) {
		return isCopyIncomplete
	}
	if !isDraining(t.Nodes[group.Members[slot].Node]) {
		return isCopyIncomplete || !isDispensable
	}
	// A drain must also end for a member whose reports are late, so it relies on the successor's.
	hasLostDisk := group.Members[slot].JoinEpoch > 1
	return hasLostDisk && isCopyIncomplete
}

// isNeededForSaves reports whether the member of slot is one of exactly WriteQuorum voters with space, beside some without.
func isNeededForSaves(slot cluster.Slot, evidence *health.GroupEvidence, summary health.GroupSummary) bool {
	writable := summary.Voting &^ evidence.LowOnSpace
	return writable != summary.Voting && writable.Has(slot) && writable.Count() == cluster.WriteQuorum
}

func countOtherVoters(group *cluster.Group, summary health.GroupSummary) int {
	summary.Voting.Remove(group.Incoming.Slot)
	return summary.Voting.Count()
}

// startDrainCopy leaves any spare node to a failed member that still awaits its replacement.
func (s *Step) startDrainCopy(group *cluster.Group, evidence *health.GroupEvidence, summary health.GroupSummary) {
	draining := s.View.SelectSlots(group, isDraining)
	if draining == 0 || s.View.SelectSlots(group, s.isFailed) != 0 {
		return
	}
	// The copy is from the member, so one that is down must not hold up the others.
	if up := draining & s.View.SelectSlots(group, func(node *cluster.Node) bool { return node.Up }); up != 0 {
		draining = up
	}
	slot := slices.Collect(draining.All())[0]
	if isNeededForSaves(slot, evidence, summary) {
		full := summary.Voting & evidence.LowOnSpace
		slot = slices.Collect(cmp.Or(full&draining, full).All())[0]
	}
	if target, isFound := s.getPlanner().PlanDrain(group.ID, slot); isFound {
		s.startCopy(group, cluster.SlotHolder{Node: target, Slot: slot})
	} else {
		s.releaseFormerAsSpare(group, summary.Complete)
	}
}

func (s *Step) startCopy(group *cluster.Group, target cluster.SlotHolder) {
	group.Incoming = target
	s.addEvent("started to copy a slot", group, target)
}

// cancelDrainCopies keeps the slots of a draining node with it.
// It leaves out a group whose next epoch may have been issued before a restore. That copy runs to its end.
func cancelDrainCopies(t *state.Transaction, node *cluster.Node) {
	if !isDraining(node) {
		return
	}
	for _, group := range slices.Collect(t.Groups.Scan(t.Base.GroupsByNode[node.ID])) {
		isPredecessor := group.Incoming.Node != 0 && group.Members[group.Incoming.Slot].Node == node.ID
		if isPredecessor && recovery.CheckEpochMayRise(t, group) == nil {
			canceled := *group
			canceled.CancelCopy()
			t.Groups.Put(canceled.ID, canceled)
		}
	}
}

// startCopyOfStalledMember gives the slot to a node with space, provided that the other members can rebuild what it lacks.
func (s *Step) startCopyOfStalledMember(group *cluster.Group, evidence *health.GroupEvidence, complete cluster.SlotSet) {
	if group.Incoming.Node != 0 || complete.Count() < cluster.DataCount || s.View.SelectSlots(group, s.mustLeave) != 0 {
		return
	}
	for slot := range evidence.FindStalledMembers().All() {
		if target, isFound := s.getPlanner().PlanMoveForSpace(group.ID, slot); isFound {
			s.startCopy(group, cluster.SlotHolder{Node: target, Slot: slot})
			return
		}
	}
}
