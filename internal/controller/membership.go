package controller

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/placement"
)

// minVotersForMove other members must vote before a slot changes hands by choice, so that one more may fail meanwhile.
const minVotersForMove = cluster.WriteQuorum + 1

// membershipStep decides the next change of each group from one topology and one survey. It performs no I/O.
type membershipStep struct {
	view     *topology
	evidence *survey
	// failed marks the nodes that are removed or past the timeout, and settled those that may take slots for balance.
	failed, settled map[cluster.NodeID]bool
	shouldRebalance bool

	// planner is nil until it is needed.
	planner *placement.Planner
	updated map[cluster.GroupID]*cluster.Group
	events  []membershipEvent
}

type membershipEvent struct {
	message string
	group   cluster.GroupID
	holder  cluster.SlotHolder
}

// admitMember raises the epoch, and makes holder a joining member. The slot's previous node becomes a former member.
func admitMember(group *cluster.Group, holder cluster.SlotHolder) {
	if previous := group.Members[holder.Slot].Node; previous != holder.Node {
		group.Former = append([]cluster.SlotHolder{{Node: previous, Slot: holder.Slot}}, group.Former...)
	}
	group.Epoch++
	group.Members[holder.Slot] = cluster.Member{Node: holder.Node, JoinEpoch: group.Epoch}
	group.Joining.Add(holder.Slot)
}

func (s *membershipStep) isFailed(node *cluster.Node) bool { return s.failed[node.ID] }

func isDraining(node *cluster.Node) bool { return node.State == cluster.NodeDraining }

func (s *membershipStep) listUnsettledGroups() (groups []*cluster.Group) {
	mustLeave := func(node *cluster.Node) bool { return s.isFailed(node) || isDraining(node) }
	for _, id := range slices.Sorted(maps.Keys(s.view.groups)) {
		if group := s.view.groups[id]; group.Joining != 0 || len(group.Former) > 0 || group.Incoming.Node != 0 || s.view.selectSlots(group, mustLeave) != 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

func (s *membershipStep) plan() {
	s.updated = map[cluster.GroupID]*cluster.Group{}
	for _, id := range slices.Sorted(maps.Keys(s.evidence.groups)) {
		evidence := s.evidence.groups[id]
		group, summary := *evidence.group, evidence.summarize()
		group.Joining &^= summary.voting
		if summary.complete == cluster.AllSlots {
			group.Former = nil
		}
		s.cancelObsoleteCopy(&group)
		if failed := s.view.selectSlots(&group, s.isFailed); failed != 0 {
			s.replaceMembers(&group, failed, summary.voting)
		}
		if group.Epoch == evidence.group.Epoch {
			s.advanceMove(&group, evidence, summary.voting)
		}
		if old := evidence.group; group.Epoch != old.Epoch || group.Joining != old.Joining || group.Incoming != old.Incoming || len(group.Former) != len(old.Former) {
			s.updated[id] = &group
		}
	}
	if !s.shouldRebalance {
		return
	}
	for _, move := range s.getPlanner().PlanRebalancing(func(id cluster.NodeID) bool { return s.settled[id] }) {
		// The planner moves only settled groups, which the survey left out.
		group := *s.view.groups[move.Group]
		s.startCopy(&group, move.Target)
		s.updated[move.Group] = &group
	}
}

// cancelObsoleteCopy lets a copy survive a flap of the incoming node, unless the slot has no working member.
func (s *membershipStep) cancelObsoleteCopy(group *cluster.Group) {
	incoming := group.Incoming
	if incoming.Node == 0 {
		return
	}
	if node := s.view.nodes[incoming.Node]; s.isFailed(node) || isDraining(node) || !node.Up && s.failed[group.Members[incoming.Slot].Node] {
		group.Incoming = cluster.SlotHolder{}
		s.addEvent("canceled the copy of a slot", group, incoming)
	}
}

// replaceMembers needs DataCount other members that vote now. So at most 4 members are
// non-voting afterwards, and no vote is given up before it is known to be dispensable.
func (s *membershipStep) replaceMembers(group *cluster.Group, failed, voting cluster.SlotSet) {
	if (voting &^ failed).Count() < cluster.DataCount {
		return
	}
	for slot := range failed.All() {
		holder := group.Incoming
		if holder.Node != 0 && holder.Slot == slot {
			group.Incoming = cluster.SlotHolder{}
		} else if target, isFound := s.getPlanner().PlanReplacement(group.ID, slot); isFound {
			holder = cluster.SlotHolder{Node: target, Slot: slot}
		} else {
			continue
		}
		admitMember(group, holder)
		s.addEvent("replaced a failed member", group, holder)
	}
}

// advanceMove hands a slot over once it is copied, or else starts to copy the slot of a draining member.
func (s *membershipStep) advanceMove(group *cluster.Group, evidence *groupEvidence, voting cluster.SlotSet) {
	if incoming := group.Incoming; incoming.Node != 0 {
		if voting.Remove(incoming.Slot); evidence.isCopyFinished() && voting.Count() >= minVotersForMove {
			group.Incoming = cluster.SlotHolder{}
			admitMember(group, incoming)
			s.addEvent("moved a slot", group, incoming)
		}
		return
	}
	for slot := range s.view.selectSlots(group, isDraining).All() {
		if target, isFound := s.getPlanner().PlanReplacement(group.ID, slot); isFound {
			s.startCopy(group, cluster.SlotHolder{Node: target, Slot: slot})
			return
		}
	}
}

func (s *membershipStep) startCopy(group *cluster.Group, target cluster.SlotHolder) {
	group.Incoming = target
	s.addEvent("started to copy a slot", group, target)
}

func (s *membershipStep) addEvent(message string, group *cluster.Group, holder cluster.SlotHolder) {
	s.events = append(s.events, membershipEvent{message, group.ID, holder})
}

func (s *membershipStep) getPlanner() *placement.Planner {
	if s.planner == nil {
		s.planner = newPlanner(maps.Values(s.view.nodes), maps.Values(s.view.groups), func(id cluster.GroupID) int { return s.view.allocationCounts[id] })
	}
	return s.planner
}

// store skips a group that has changed since the survey, as it does when a member returns with lost state.
func (s *membershipStep) store(t *transaction) error {
	for id, group := range s.updated {
		isChanged := func(id cluster.NodeID) bool { return t.nodes.get(id).State != s.view.nodes[id].State }
		if t.groups.get(id) == s.view.groups[id] && !slices.ContainsFunc(group.GetNodes(), isChanged) {
			t.groups.put(id, *group)
			t.planner = nil
		}
	}
	return nil
}
