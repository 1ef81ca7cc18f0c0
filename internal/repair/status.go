package repair

import "github.com/picoleta/ostraka/internal/cluster"

// GroupStatus is the node's state in one group.
type GroupStatus struct {
	Group cluster.GroupID
	Epoch cluster.Epoch
	// Digest is equal on members whose committed histories are.
	Digest uint64
	// AllocationCount counts the replicas with a committed batch.
	AllocationCount int
	// LaggingCount is the number of allocations in which the node is behind, or of those in which it is joining, whichever is higher.
	LaggingCount         int
	TentativeCount       int
	MissingFragmentCount int
	// IsUnverified means that a comparison or a catalog listing is pending, so LaggingCount may be too low.
	IsUnverified bool
}

// GetStatus returns an element for each of the node's groups. It reads only memory.
func (r *Repairer) GetStatus() []GroupStatus {
	groups := r.Catalog.GetGroups()
	statuses := make([]GroupStatus, len(groups))
	for i, group := range groups {
		statuses[i] = GroupStatus{Group: group.ID, Epoch: group.Epoch, IsUnverified: !r.isStarted(group)}
	}
	// Work moves from the group queues to the allocation queues and then into the inventory, so this order overlooks none.
	getID := func(id cluster.GroupID) cluster.GroupID { return id }
	getGroup := func(allocation cluster.AllocationID) cluster.GroupID { return allocation.Group }
	comparisons, listings := r.comparisons.countTasksByGroup(getID), r.listings.countTasksByGroup(getID)
	admissions, catchUps := r.admissions.countTasksByGroup(getGroup), r.catchUps.countTasksByGroup(getGroup)
	for i := range statuses {
		status := &statuses[i]
		status.IsUnverified = status.IsUnverified || comparisons[status.Group]+listings[status.Group] > 0
		status.LaggingCount = max(admissions[status.Group], catchUps[status.Group])
		r.inventory.getGroup(status.Group).visitEntries(status.addEntry)
	}
	return statuses
}

func (s *GroupStatus) addEntry(entry *inventoryEntry) {
	s.Digest ^= entry.fingerprint
	s.MissingFragmentCount += int(entry.missingFragments)
	if entry.version > 0 {
		s.AllocationCount++
	}
	if entry.hasTail {
		s.TentativeCount++
	}
}
