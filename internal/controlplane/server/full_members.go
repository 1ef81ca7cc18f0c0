package server

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
)

// listFullNodes returns the nodes that are low on space by their last heartbeat.
func (o *overviewState) listFullNodes() map[cluster.NodeID]bool {
	full := map[cluster.NodeID]bool{}
	for key := range o.heartbeats.Range {
		if sender, _ := key.(process); sender.role == security.RoleNode && o.getHeartbeat(sender).IsLowOnSpace {
			full[cluster.NodeID(sender.id)] = true
		}
	}
	return full
}

// findStalledMembers returns the members that lack history or fragments of current files, and the space for them.
func (e *groupEvidence) findStalledMembers() (stalled cluster.SlotSet) {
	for slot := range e.lowOnSpace.All() {
		if report := e.members[slot]; report != nil && (report.Lagging > 0 || report.MissingFragments > report.ExpiringFragments) {
			stalled.Add(slot)
		}
	}
	return stalled
}

// startCopyOfStalledMember gives the slot to a node with space, provided that the other members can rebuild what it lacks.
func (s *membershipStep) startCopyOfStalledMember(group *cluster.Group, evidence *groupEvidence, complete cluster.SlotSet) {
	if group.Incoming.Node != 0 || complete.Count() < cluster.DataCount || s.view.selectSlots(group, s.mustLeave) != 0 {
		return
	}
	for slot := range evidence.findStalledMembers().All() {
		if target, isFound := s.getPlanner().PlanMoveForSpace(group.ID, slot); isFound {
			s.startCopy(group, cluster.SlotHolder{Node: target, Slot: slot})
			return
		}
	}
}
