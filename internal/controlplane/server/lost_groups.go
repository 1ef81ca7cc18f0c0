package server

import "github.com/picoleta/ostraka/internal/base/cluster"

// getNonVotingSlots returns the slots of group whose members are joining or removed.
func (t *transaction) getNonVotingSlots(group *cluster.Group) cluster.SlotSet {
	slots := group.Joining
	for slot, member := range group.Members {
		if t.isRemoved(member.Node) {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

// hasAllocations includes the pending creations and deletions.
func (t *transaction) hasAllocations(id cluster.GroupID) bool {
	for _, record := range t.allocations.pending {
		if record != nil && record.ID.Group == id {
			return true
		}
	}
	for _, record := range t.base.allocationsByGroup[id] {
		if t.allocations.get(record.Name) == record {
			return true
		}
	}
	return false
}

// replaceGroupIfLost deletes a group that has lost its quorum and has no allocation left. Such a group could
// not commit its allocations' final batches, so its nodes free their data only by leaving it.
func (t *transaction) replaceGroupIfLost(id cluster.GroupID) {
	lost := t.groups.get(id)
	if t.getNonVotingSlots(lost).Count() <= maxReplacedCount || t.hasAllocations(id) {
		return
	}
	// Those nodes may have allocations that the controllers do not know.
	if len(lost.ConflictingNodes) > 0 {
		return
	}
	t.recreateGroup(lost)
}

// recreateGroup deletes lost, and gives its members a new group with the highest ID. So no ID is issued twice, and a
// node that was down does not mistake a later group for the one whose replicas it has.
func (t *transaction) recreateGroup(lost *cluster.Group) {
	successor := cluster.Group{ID: t.header.LastGroupID + 1, Epoch: 1}
	for group := range t.groups.scan(t.base.groups) {
		successor.ID = max(successor.ID, group.ID+1)
	}
	for slot, member := range lost.Members {
		successor.Members[slot] = cluster.Member{Node: member.Node, JoinEpoch: successor.Epoch}
	}
	t.deleteGroup(lost.ID)
	t.putGroup(successor)
}
