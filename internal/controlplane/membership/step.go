package membership

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Step decides the next change of each group from one topology and one health check. It performs no I/O.
type Step struct {
	// Seed decides the planner's ties.
	Seed     uint64
	View     *state.Topology
	Evidence *health.Check
	// Usage may be nil.
	Usage *placement.Usage
	// Failed marks the nodes that are removed or past the timeout, and settled those that may take slots for balance.
	Failed, settled map[cluster.NodeID]bool
	// protected marks the nodes that only their maintenance keeps from being Failed. It does not hold in the unprotected groups.
	protected   map[cluster.NodeID]bool
	unprotected map[cluster.GroupID]bool
	// Unreachable marks the incoming nodes that must not take over a slot, because clients could not use them.
	Unreachable map[cluster.NodeID]bool
	// timedOut marks the groups whose handover has lasted for handoverTimeout.
	timedOut        map[cluster.GroupID]bool
	ShouldRebalance bool
	// Full marks the nodes that are low on space. It is empty unless ShouldRebalance is set.
	Full map[cluster.NodeID]bool
	// Ineligible is empty unless the step has been planned once, and chose a node for a slot.
	Ineligible health.IneligibleNodes

	// planner is nil until it is needed.
	planner *placement.Planner
	Updated map[cluster.GroupID]*cluster.Group
	// recreated marks the updated groups that are stored under a new ID.
	recreated map[cluster.GroupID]bool
	Events    []Event
}

// Event is a change of a slot, for the log.
type Event struct {
	Message string
	Group   cluster.GroupID
	Holder  cluster.SlotHolder
}

func (s *Step) isFailed(node *cluster.Node) bool { return s.Failed[node.ID] }

func isDraining(node *cluster.Node) bool { return node.State == cluster.NodeDraining }

func (s *Step) mustLeave(node *cluster.Node) bool {
	return s.isFailed(node) || isDraining(node)
}

// ListUnsettledGroups returns the groups on which Plan needs evidence.
func (s *Step) ListUnsettledGroups() (groups []*cluster.Group) {
	// A maintenance lasts for hours, so its groups are checked only as often as the balance.
	mayLeave := func(node *cluster.Node) bool {
		return s.mustLeave(node) || s.Full[node.ID] || (s.ShouldRebalance && s.isProtected(node))
	}
	for _, id := range slices.Sorted(maps.Keys(s.View.Groups)) {
		group := s.View.Groups[id]
		if group.Joining != 0 || len(group.Former) > 0 || group.Incoming.Node != 0 || s.View.SelectSlots(group, mayLeave) != 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// Plan fills Updated and Events.
func (s *Step) Plan() {
	s.Updated, s.recreated, s.Events, s.planner = map[cluster.GroupID]*cluster.Group{}, map[cluster.GroupID]bool{}, nil, nil
	for _, id := range s.listGroupsBySize() {
		evidence := s.Evidence.Groups[id]
		group, summary := *evidence.Group, evidence.Summarize()
		group.Joining &^= summary.Voting
		switch {
		case len(group.ConflictingNodes) == 0:
			s.planChanges(&group, evidence, summary)
		case group.IsHandingOver():
			continue
		default:
			s.planConflictingGroup(&group, summary)
		}
		if !reflect.DeepEqual(&group, evidence.Group) {
			s.Updated[id] = &group
		}
	}
	if !s.ShouldRebalance {
		return
	}
	for _, move := range s.getPlanner().PlanRebalancing(func(id cluster.NodeID) bool { return s.settled[id] }) {
		// The planner takes a group for settled as soon as it has chosen the replacements.
		if s.Updated[move.Group] != nil || len(s.View.Groups[move.Group].ConflictingNodes) > 0 {
			continue
		}
		if evidence := s.Evidence.Groups[move.Group]; evidence != nil && isNeededForSaves(move.Target.Slot, evidence, evidence.Summarize()) {
			continue
		}
		group := *s.View.Groups[move.Group]
		s.startCopy(&group, move.Target)
		s.Updated[move.Group] = &group
	}
}

func (s *Step) planChanges(group *cluster.Group, evidence *health.GroupEvidence, summary health.GroupSummary) {
	// A former member may have the last fragments of a running upload.
	summary.Complete &^= evidence.FindIncompleteStaging()
	s.releaseFormerMembers(group, summary.Complete)
	s.endHandover(group, evidence)
	s.cancelObsoleteCopy(group, evidence)
	if failed := s.selectFailedSlots(group); failed != 0 {
		s.replaceMembers(group, failed, summary)
	}
	if group.Epoch == evidence.Group.Epoch {
		s.advanceMove(group, evidence, summary)
	}
}

// planConflictingGroup replaces only removed members. Any other may have data of the other history, which it would erase
// if it left and later took another slot.
func (s *Step) planConflictingGroup(group *cluster.Group, summary health.GroupSummary) {
	isRemoved := func(node *cluster.Node) bool { return node.State == cluster.NodeRemoved }
	removed := s.View.SelectSlots(group, isRemoved)
	// A conflicting member does not get the group's record, and so does not vote.
	conflicting := s.selectConflictingSlots(group, group)
	if !hasVotersWithout(removed|conflicting, summary.Voting) {
		return
	}
	for slot := range removed.All() {
		if node, isFound := s.getPlanner().PlanReplacement(group.ID, slot); isFound {
			s.admitReplacement(group, cluster.SlotHolder{Node: node, Slot: slot})
		}
	}
	dropFormerMembers(group, func(holder cluster.SlotHolder) bool { return isRemoved(s.View.Nodes[holder.Node]) })
}

func (s *Step) admitReplacement(group *cluster.Group, holder cluster.SlotHolder) {
	group.AdmitMember(holder)
	s.addEvent("replaced a failed member", group, holder)
}

// listGroupsBySize returns the groups with evidence. The largest choose their nodes first, and the others then fill the gaps.
func (s *Step) listGroupsBySize() []cluster.GroupID {
	slotBytes := cmp.Or(s.Usage, &placement.Usage{}).SlotBytes
	return slices.SortedFunc(maps.Keys(s.Evidence.Groups), func(a, b cluster.GroupID) int {
		return cmp.Or(cmp.Compare(slotBytes[b], slotBytes[a]), cmp.Compare(a, b))
	})
}

// releaseFormerMembers keeps them until all ten members are complete. One that is to leave
// the cluster waits only for the member of its own slot, which then has all of its fragments.
func (s *Step) releaseFormerMembers(group *cluster.Group, complete cluster.SlotSet) {
	dropFormerMembers(group, func(holder cluster.SlotHolder) bool {
		node := s.View.Nodes[holder.Node]
		isDrained := isDraining(node) && complete.Has(holder.Slot)
		return complete == cluster.AllSlots || isDrained || node.State == cluster.NodeRemoved
	})
}

func dropFormerMembers(group *cluster.Group, matches func(cluster.SlotHolder) bool) {
	if slices.ContainsFunc(group.Former, matches) {
		group.Former = slices.DeleteFunc(slices.Clone(group.Former), matches)
	}
}

// mayReplace needs DataCount other members that vote now. So at most 4 members are non-voting afterwards,
// and no vote is given up before it is known to be dispensable. A group without allocations needs no vote.
func mayReplace(t *state.Topology, id cluster.GroupID, failed, voting cluster.SlotSet) bool {
	return hasVotersWithout(failed, voting) || t.AllocationCounts[id] == 0
}

func hasVotersWithout(failed, voting cluster.SlotSet) bool {
	return (voting &^ failed).Count() >= cluster.DataCount
}

func (s *Step) replaceMembers(group *cluster.Group, failed cluster.SlotSet, summary health.GroupSummary) {
	if !mayReplace(s.View, group.ID, failed, summary.Voting) {
		return
	}
	isVacant := false
	for slot := range failed.All() {
		node, isFound := s.selectReplacement(group, slot)
		if !isFound {
			isVacant = true
			continue
		}
		s.admitReplacement(group, cluster.SlotHolder{Node: node, Slot: slot})
		// A recovery of the controllers assumes that any DataCount members of an epoch include one that knows the next.
		s.recreated[group.ID] = !hasVotersWithout(failed, summary.Voting)
	}
	// A vacant slot needs the incoming node more than a member that still works does.
	if isVacant && !s.releaseFormerAsSpare(group, summary.Complete) && s.canSpareIncoming(group) {
		s.cancelCopy(group)
	}
}

// selectReplacement prefers a node that already has fragments of the slot.
func (s *Step) selectReplacement(group *cluster.Group, slot cluster.Slot) (cluster.NodeID, bool) {
	for _, holder := range append([]cluster.SlotHolder{group.Incoming}, group.Former...) {
		if holder.Node != 0 && holder.Slot == slot && state.IsAvailable(s.View.Nodes[holder.Node]) && !s.Ineligible.Volatile[holder.Node] {
			return holder.Node, true
		}
	}
	return s.getPlanner().PlanReplacement(group.ID, slot)
}

// releaseFormerAsSpare is for a group that finds no other spare node. It releases one former member whose
// fragments are all on the member of its slot, so that the next step may choose it, and reports whether there is one.
func (s *Step) releaseFormerAsSpare(group *cluster.Group, complete cluster.SlotSet) bool {
	for _, former := range group.Former {
		if complete.Has(former.Slot) && state.IsAvailable(s.View.Nodes[former.Node]) {
			dropFormerMembers(group, func(holder cluster.SlotHolder) bool { return holder == former })
			s.addEvent("released a former member as a spare node", group, former)
			return true
		}
	}
	return false
}

func (s *Step) addEvent(message string, group *cluster.Group, holder cluster.SlotHolder) {
	s.Events = append(s.Events, Event{message, group.ID, holder})
}

func newPlanner(view *state.Topology, usage *placement.Usage, seed uint64) *placement.Planner {
	planner := state.NewPlanner(maps.Values(view.Nodes), maps.Values(view.Groups), func(id cluster.GroupID) int {
		return view.AllocationCounts[id]
	}, rand.New(rand.NewPCG(seed, 0)))
	planner.SetUsage(usage)
	return planner
}

func (s *Step) getPlanner() *placement.Planner {
	if s.planner == nil {
		s.planner = newPlanner(s.View, s.Usage, s.Seed)
		s.planner.SetFailedNodes(s.Failed)
		s.planner.RestrictTargets(s.Ineligible.Volatile, s.Ineligible.LowOnSpace)
	}
	return s.planner
}

// store skips a group that has changed since the health check, as it does when a member returns with lost state.
func (s *Step) store(t *state.Transaction) error {
	for _, id := range slices.Sorted(maps.Keys(s.Updated)) {
		group := s.Updated[id]
		isChanged := func(id cluster.NodeID) bool { return t.Nodes.Get(id).State != s.View.Nodes[id].State }
		hasFirstAllocation := s.View.AllocationCounts[id] == 0 && t.HasAllocations(id)
		switch {
		case t.Groups.Get(id) != s.View.Groups[id] || hasFirstAllocation || slices.ContainsFunc(group.GetNodes(), isChanged):
		case !s.recreated[id]:
			t.PutGroup(*group)
		case recovery.AssumeAbsence.CheckTransaction(t) == nil: // Otherwise the group may have allocations that the catalog lacks.
			recreateGroup(t, group)
		}
	}
	return nil
}

// StoreConfirmed is store for the groups that may change. A lost change may have issued the next epoch of the others.
func (s *Step) StoreConfirmed(t *state.Transaction) error {
	if err := recovery.UseGroups.CheckTransaction(t); err != nil {
		return err
	}
	maps.DeleteFunc(s.Updated, func(id cluster.GroupID, updated *cluster.Group) bool {
		return recovery.CheckEpochMayRise(t, s.View.Groups[id]) != nil || s.movesSlotToConflictingNode(updated)
	})
	s.Events = slices.DeleteFunc(s.Events, func(event Event) bool { return s.Updated[event.Group] == nil })
	return s.store(t)
}

// movesSlotToConflictingNode reports whether updated would replace the data that such a node keeps.
func (s *Step) movesSlotToConflictingNode(updated *cluster.Group) bool {
	stored := s.View.Groups[updated.ID]
	for slot := range s.selectConflictingSlots(stored, updated).All() {
		if updated.Members[slot].Node != stored.Members[slot].Node {
			return true
		}
	}
	return false
}

// selectConflictingSlots returns the slots of updated whose members conflict with stored.
func (s *Step) selectConflictingSlots(stored, updated *cluster.Group) cluster.SlotSet {
	return s.View.SelectSlots(updated, func(node *cluster.Node) bool { return slices.Contains(stored.ConflictingNodes, node.Name) })
}

// HasChosenNode reports whether the plan gives a slot, or its copy, to a node that had neither.
func (s *Step) HasChosenNode() bool {
	for id, group := range s.Updated {
		for _, node := range group.GetNodes() {
			_, hadReplicas := s.View.Groups[id].FindReplicaSlot(node)
			if _, hasReplicas := group.FindReplicaSlot(node); hasReplicas && !hadReplicas {
				return true
			}
		}
	}
	return false
}
