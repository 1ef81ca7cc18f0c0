package server

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// minVotersForMove other members must vote before a member stops, so that one more may fail meanwhile.
	minVotersForMove = cluster.WriteQuorum + 1
	// handoverTimeout bounds how long a member stays stopped for a successor that is up but does not finish.
	// The successor keeps what it has copied, so the next attempt is shorter.
	handoverTimeout = 20 * time.Second
	// firstFollowDelay doubles with each poll of the successors, until the next regular step is due.
	firstFollowDelay = 10 * time.Millisecond
)

// handoverPeriod is the time since which the leader has seen a handover.
type handoverPeriod struct {
	stopEpoch cluster.Epoch
	start     time.Time
}

// updateHandoverPeriods returns the groups whose handover has lasted for handoverTimeout.
func (r *reconciler) updateHandoverPeriods(view *topology, now time.Time) (timedOut map[cluster.GroupID]bool) {
	previous := r.handovers
	r.handovers, timedOut = map[cluster.GroupID]handoverPeriod{}, map[cluster.GroupID]bool{}
	for id, group := range view.groups {
		if !group.IsHandingOver() {
			continue
		}
		period := previous[id]
		if period.stopEpoch != group.StopEpoch {
			period = handoverPeriod{group.StopEpoch, now}
		}
		r.handovers[id], timedOut[id] = period, now.Sub(period.start) >= handoverTimeout
	}
	return timedOut
}

// followHandovers completes the handovers that begun has started, as soon as their successors are done.
// It asks only those, so that members are stopped neither for the interval of the regular steps nor for a slow node's report.
func (r *reconciler) followHandovers(ctx context.Context, begun *membershipStep) error {
	start := time.Now()
	for delay := firstFollowDelay; time.Since(start) < minReconcileInterval; delay *= 2 {
		step := &membershipStep{view: readState(r.mirror, (*state).copyTopology), failed: begun.failed}
		var groups []*cluster.Group
		requests := map[cluster.NodeID]*api.ReportRequest{}
		for id := range begun.updated {
			if group := step.view.groups[id]; group != nil && group.IsHandingOver() {
				groups = append(groups, group)
				requestGroupReport(requests, group.Incoming.Node, id)
			}
		}
		if len(groups) == 0 {
			return nil
		}
		time.Sleep(delay)
		evidence, err := r.surveyGroups(ctx, step.view, groups, requests)
		if err != nil {
			return err
		}
		step.planHandoverEnds(evidence)
		if len(step.updated) == 0 {
			continue
		}
		if err := r.applyStep(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

func (s *membershipStep) planHandoverEnds(result *survey) {
	s.updated = map[cluster.GroupID]*cluster.Group{}
	for id, evidence := range result.groups {
		group := *evidence.group
		s.endHandover(&group, evidence)
		if !group.IsHandingOver() {
			s.updated[id] = &group
		}
	}
}

func (e *groupEvidence) getCopyReport() api.CopyReport {
	if e.incoming == nil {
		return api.CopyReport{}
	}
	return e.incoming.Copy
}

// isSuccessorVolatile reports whether the incoming node would lose its copy if it stopped.
func (e *groupEvidence) isSuccessorVolatile() bool { return e.incoming != nil && e.incoming.IsVolatile }

// endHandover needs no other member, because a stopped member must not stay so on account of further losses.
func (s *membershipStep) endHandover(group *cluster.Group, evidence *groupEvidence) {
	if !group.IsHandingOver() {
		return
	}
	incoming := group.Incoming
	successor := s.view.nodes[incoming.Node]
	switch {
	case evidence.getCopyReport().SyncedStopEpoch == group.StopEpoch && !s.isFailed(successor) && !evidence.isSuccessorVolatile():
		group.CompleteHandover()
		s.addEvent("moved a slot", group, incoming)
	case !successor.Up || s.timedOut[group.ID]:
		group.CancelHandover()
		s.addEvent("canceled the handover of a slot", group, incoming)
	}
}

// cancelObsoleteCopy lets a copy survive a flap of the incoming node, unless the slot has no working member.
func (s *membershipStep) cancelObsoleteCopy(group *cluster.Group, evidence *groupEvidence) {
	if group.Incoming.Node == 0 {
		return
	}
	node := s.view.nodes[group.Incoming.Node]
	isSlotVacant := !node.Up && s.failed[group.Members[group.Incoming.Slot].Node]
	isUnfit := evidence.isSuccessorVolatile() || (!group.IsHandingOver() && s.evidence.isLowOnSpace(node.ID))
	if s.isFailed(node) || isDraining(node) || isSlotVacant || isUnfit {
		s.cancelCopy(group)
	}
}

func (s *membershipStep) canSpareIncoming(group *cluster.Group) bool {
	return group.Incoming.Node != 0 && !group.IsHandingOver() && isAvailable(s.view.nodes[group.Incoming.Node])
}

func (s *membershipStep) cancelCopy(group *cluster.Group) {
	s.addEvent("canceled the copy of a slot", group, group.Incoming)
	group.CancelCopy()
}

// advanceMove begins the handover of a slot once it is copied, or else starts to copy the slot of a draining member.
func (s *membershipStep) advanceMove(group *cluster.Group, evidence *groupEvidence, summary groupSummary) {
	if group.Incoming.Node == 0 {
		s.startDrainCopy(group, summary.complete)
		s.startCopyOfStalledMember(group, evidence, summary.complete)
		return
	}
	predecessor := s.view.nodes[group.Members[group.Incoming.Slot].Node]
	isReady := evidence.getCopyReport().IsReady && predecessor.Up && !s.unreachable[group.Incoming.Node]
	switch {
	case group.IsHandingOver():
	case s.view.mustKeepPredecessor(group, evidence, summary):
		// A group moves one slot at a time, and this wait may last.
		if s.view.selectSlots(group, isDraining) != 0 && !isDraining(predecessor) {
			s.cancelCopy(group)
		}
	case isReady && countOtherVoters(group, summary) >= minVotersForMove:
		group.BeginHandover()
		s.addEvent("began the handover of a slot", group, group.Incoming)
	}
}

// mustKeepPredecessor reports whether the member that is to leave lacks data, whose last copy may be on its previous disk.
// That disk may merely have failed to mount.
func (t *topology) mustKeepPredecessor(group *cluster.Group, evidence *groupEvidence, summary groupSummary) bool {
	slot := group.Incoming.Slot
	if summary.complete.Has(slot) {
		return false
	}
	// A stalled member never finishes joining. No disk of it has a last copy while the others can rebuild everything.
	complete := summary.complete &^ evidence.findIncompleteStaging()
	isDispensable := evidence.findStalledMembers().Has(slot) && complete.Count() >= cluster.DataCount
	isCopyIncomplete := (group.Joining.Has(slot) && !isDispensable) || evidence.incoming == nil || evidence.incoming.MissingFragments > 0
	if !isDraining(t.nodes[group.Members[slot].Node]) {
		return isCopyIncomplete || !isDispensable
	}
	// A drain must also end for a member whose reports are late, so it relies on the successor's.
	hasLostDisk := group.Members[slot].JoinEpoch > 1
	return hasLostDisk && isCopyIncomplete
}

func countOtherVoters(group *cluster.Group, summary groupSummary) int {
	summary.voting.Remove(group.Incoming.Slot)
	return summary.voting.Count()
}

// startDrainCopy leaves any spare node to a failed member that still awaits its replacement.
func (s *membershipStep) startDrainCopy(group *cluster.Group, complete cluster.SlotSet) {
	draining := s.view.selectSlots(group, isDraining)
	if draining == 0 || s.view.selectSlots(group, s.isFailed) != 0 {
		return
	}
	// The copy is from the member, so one that is down must not hold up the others.
	if up := draining & s.view.selectSlots(group, func(node *cluster.Node) bool { return node.Up }); up != 0 {
		draining = up
	}
	slot := slices.Collect(draining.All())[0]
	if target, isFound := s.getPlanner().PlanDrain(group.ID, slot); isFound {
		s.startCopy(group, cluster.SlotHolder{Node: target, Slot: slot})
	} else {
		s.releaseFormerAsSpare(group, complete)
	}
}

func (s *membershipStep) startCopy(group *cluster.Group, target cluster.SlotHolder) {
	group.Incoming = target
	s.addEvent("started to copy a slot", group, target)
}

// cancelDrainCopies keeps the slots of a draining node with it.
// It leaves out a group whose next epoch may have been issued before a restore. That copy runs to its end.
func (t *transaction) cancelDrainCopies(node *cluster.Node) {
	if !isDraining(node) || t.base.checkVerified() != nil {
		return
	}
	for _, group := range slices.Collect(t.groups.scan(t.base.groupsByNode[node.ID])) {
		isPredecessor := group.Incoming.Node != 0 && group.Members[group.Incoming.Slot].Node == node.ID
		if isPredecessor && t.header.checkEpochMayRise(group) == nil {
			canceled := *group
			canceled.CancelCopy()
			t.groups.put(canceled.ID, canceled)
		}
	}
}
