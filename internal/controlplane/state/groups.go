package state

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// stampGroup runs for each changed record of a group, so that a recovery can order the records of one epoch.
func (t *Transaction) stampGroup(group *cluster.Group) {
	group.Serial = t.GetChangeSerial()
	t.Header.LastGroupID = max(t.Header.LastGroupID, group.ID)
}

// DrawLineage returns the cluster.Group.Lineage of a new group.
func (t *Transaction) DrawLineage() uint64 { return t.Random.Uint64() | 1 }

// PutGroup stores a changed group.
func (t *Transaction) PutGroup(group cluster.Group) {
	t.Groups.Put(group.ID, group)
	t.Planner = nil
}

// DeleteGroup leaves the evidence on which nodes erase the group's replicas.
func (t *Transaction) DeleteGroup(id cluster.GroupID, lineage uint64) {
	if t.DeletedGroups.Get(id) != nil {
		return
	}
	t.Planner = nil
	stored := slices.Collect(maps.Keys(t.Base.AllocationsByGroup[id]))
	for _, allocation := range slices.AppendSeq(stored, maps.Keys(t.assignedNames)) {
		if allocation.Group == id {
			t.RemoveAllocation(allocation)
		}
	}
	if t.Groups.Get(id) != nil {
		t.Groups.Remove(id)
	}
	t.DeletedGroups.Put(id, DeletedGroup{ID: id, Lineage: lineage})
	t.Header.LastGroupID = max(t.Header.LastGroupID, id)
}

// GetNonVotingSlots returns the slots of group whose members are joining or removed.
func (t *Transaction) GetNonVotingSlots(group *cluster.Group) cluster.SlotSet {
	return group.Joining | t.GetRemovedSlots(group)
}

// GetRemovedSlots returns the slots of group whose members are removed.
func (t *Transaction) GetRemovedSlots(group *cluster.Group) (slots cluster.SlotSet) {
	for slot, member := range group.Members {
		if t.IsRemoved(member.Node) {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

// HasAllocations includes the pending creations and deletions.
func (t *Transaction) HasAllocations(id cluster.GroupID) bool {
	for _, record := range t.Allocations.Pending {
		if record != nil && record.ID.Group == id {
			return true
		}
	}
	for _, record := range t.Base.AllocationsByGroup[id] {
		if t.Allocations.Get(record.Name) == record {
			return true
		}
	}
	return false
}
