package server

import (
	"maps"
	"reflect"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
)

// membershipStep decides the next change of each group from one topology and one survey. It performs no I/O.
type membershipStep struct {
	view     *topology
	evidence *survey
	// failed marks the nodes that are removed or past the timeout, and settled those that may take slots for balance.
	failed, settled map[cluster.NodeID]bool
	// unreachable marks the incoming nodes that must not take over a slot, because clients could not use them.
	unreachable map[cluster.NodeID]bool
	// timedOut marks the groups whose handover has lasted for handoverTimeout.
	timedOut        map[cluster.GroupID]bool
	shouldRebalance bool
	// full marks the nodes that are low on space. It is empty unless shouldRebalance is set.
	full map[cluster.NodeID]bool
	// unfit is empty unless the step has been planned once, and chose a node for a slot.
	unfit unfitNodes

	// planner is nil until it is needed.
	planner *placement.Planner
	updated map[cluster.GroupID]*cluster.Group
	// recreated marks the updated groups that are stored under a new ID.
	recreated map[cluster.GroupID]bool
	events    []membershipEvent
}

type membershipEvent struct {
	message string
	group   cluster.GroupID
	holder  cluster.SlotHolder
}

func (s *membershipStep) isFailed(node *cluster.Node) bool { return s.failed[node.ID] }

func isDraining(node *cluster.Node) bool { return node.State == cluster.NodeDraining }

func (s *membershipStep) mustLeave(node *cluster.Node) bool {
	return s.isFailed(node) || isDraining(node)
}

func (s *membershipStep) listUnsettledGroups() (groups []*cluster.Group) {
	mayLeave := func(node *cluster.Node) bool { return s.mustLeave(node) || s.full[node.ID] }
	for _, id := range slices.Sorted(maps.Keys(s.view.groups)) {
		group := s.view.groups[id]
		if group.Joining != 0 || len(group.Former) > 0 || group.Incoming.Node != 0 || s.view.selectSlots(group, mayLeave) != 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

func (s *membershipStep) plan() {
	s.updated, s.recreated, s.events, s.planner = map[cluster.GroupID]*cluster.Group{}, map[cluster.GroupID]bool{}, nil, nil
	for _, id := range slices.Sorted(maps.Keys(s.evidence.groups)) {
		evidence := s.evidence.groups[id]
		group, summary := *evidence.group, evidence.summarize()
		group.Joining &^= summary.voting
		// A former member may have the last fragments of a running upload.
		summary.complete &^= evidence.findIncompleteStaging()
		s.releaseFormerMembers(&group, summary.complete)
		s.endHandover(&group, evidence)
		s.cancelObsoleteCopy(&group, evidence)
		if failed := s.view.selectSlots(&group, s.isFailed); failed != 0 {
			s.replaceMembers(&group, failed, summary)
		}
		if group.Epoch == evidence.group.Epoch {
			s.advanceMove(&group, evidence, summary)
		}
		if !reflect.DeepEqual(&group, evidence.group) {
			s.updated[id] = &group
		}
	}
	if !s.shouldRebalance {
		return
	}
	for _, move := range s.getPlanner().PlanRebalancing(func(id cluster.NodeID) bool { return s.settled[id] }) {
		// The planner takes a group for settled as soon as it has chosen the replacements.
		if s.updated[move.Group] != nil {
			continue
		}
		group := *s.view.groups[move.Group]
		s.startCopy(&group, move.Target)
		s.updated[move.Group] = &group
	}
}

// releaseFormerMembers keeps them until all ten members are complete. One that is to leave
// the cluster waits only for the member of its own slot, which then has all of its fragments.
func (s *membershipStep) releaseFormerMembers(group *cluster.Group, complete cluster.SlotSet) {
	dropFormerMembers(group, func(holder cluster.SlotHolder) bool {
		node := s.view.nodes[holder.Node]
		isDrained := isDraining(node) && complete.Has(holder.Slot)
		return complete == cluster.AllSlots || isDrained || node.State == cluster.NodeRemoved
	})
}

func dropFormerMembers(group *cluster.Group, matches func(cluster.SlotHolder) bool) {
	if slices.ContainsFunc(group.Former, matches) {
		group.Former = slices.DeleteFunc(slices.Clone(group.Former), matches)
	}
}

func isAvailable(node *cluster.Node) bool { return node.Up && node.State == cluster.NodeActive }

// mayReplace needs DataCount other members that vote now. So at most 4 members are non-voting afterwards,
// and no vote is given up before it is known to be dispensable. A group without allocations needs no vote.
func (t *topology) mayReplace(id cluster.GroupID, failed, voting cluster.SlotSet) bool {
	return hasVotersWithout(failed, voting) || t.allocationCounts[id] == 0
}

func hasVotersWithout(failed, voting cluster.SlotSet) bool {
	return (voting &^ failed).Count() >= cluster.DataCount
}

func (s *membershipStep) replaceMembers(group *cluster.Group, failed cluster.SlotSet, summary groupSummary) {
	if !s.view.mayReplace(group.ID, failed, summary.voting) {
		return
	}
	isVacant := false
	for slot := range failed.All() {
		node, isFound := s.selectReplacement(group, slot)
		if !isFound {
			isVacant = true
			continue
		}
		holder := cluster.SlotHolder{Node: node, Slot: slot}
		group.AdmitMember(holder)
		s.addEvent("replaced a failed member", group, holder)
		// A recovery of the controllers assumes that any DataCount members of an epoch include one that knows the next.
		s.recreated[group.ID] = !hasVotersWithout(failed, summary.voting)
	}
	// A vacant slot needs the incoming node more than a member that still works does.
	if isVacant && !s.releaseFormerAsSpare(group, summary.complete) && s.canSpareIncoming(group) {
		s.cancelCopy(group)
	}
}

// selectReplacement prefers a node that already has fragments of the slot.
func (s *membershipStep) selectReplacement(group *cluster.Group, slot cluster.Slot) (cluster.NodeID, bool) {
	for _, holder := range append([]cluster.SlotHolder{group.Incoming}, group.Former...) {
		if holder.Node != 0 && holder.Slot == slot && isAvailable(s.view.nodes[holder.Node]) && !s.unfit.volatile[holder.Node] {
			return holder.Node, true
		}
	}
	return s.getPlanner().PlanReplacement(group.ID, slot)
}

// releaseFormerAsSpare is for a group that finds no other spare node. It releases one former member whose
// fragments are all on the member of its slot, so that the next step may choose it, and reports whether there is one.
func (s *membershipStep) releaseFormerAsSpare(group *cluster.Group, complete cluster.SlotSet) bool {
	for _, former := range group.Former {
		if complete.Has(former.Slot) && isAvailable(s.view.nodes[former.Node]) {
			dropFormerMembers(group, func(holder cluster.SlotHolder) bool { return holder == former })
			s.addEvent("released a former member as a spare node", group, former)
			return true
		}
	}
	return false
}

func (s *membershipStep) addEvent(message string, group *cluster.Group, holder cluster.SlotHolder) {
	s.events = append(s.events, membershipEvent{message, group.ID, holder})
}

func (s *membershipStep) getPlanner() *placement.Planner {
	if s.planner == nil {
		s.planner = newPlanner(maps.Values(s.view.nodes), maps.Values(s.view.groups), func(id cluster.GroupID) int {
			return s.view.allocationCounts[id]
		})
		s.planner.RestrictTargets(s.unfit.volatile, s.unfit.lowOnSpace)
	}
	return s.planner
}

// store skips a group that has changed since the survey, as it does when a member returns with lost state.
func (s *membershipStep) store(t *transaction) error {
	for id, group := range s.updated {
		isChanged := func(id cluster.NodeID) bool { return t.nodes.get(id).State != s.view.nodes[id].State }
		hasFirstAllocation := s.view.allocationCounts[id] == 0 && t.hasAllocations(id)
		switch {
		case t.groups.get(id) != s.view.groups[id] || hasFirstAllocation || slices.ContainsFunc(group.GetNodes(), isChanged):
		case !s.recreated[id]:
			t.putGroup(*group)
		case t.checkCurrent() == nil: // Otherwise the group may have allocations that the catalog lacks.
			t.recreateGroup(group)
		}
	}
	return nil
}
