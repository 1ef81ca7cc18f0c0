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
	// LaggingCount counts the allocations in which the node is known to be behind, or is joining.
	LaggingCount         int
	TentativeCount       int
	MissingFragmentCount int
	// IsUnverified means that a comparison or a catalog listing is pending, so LaggingCount may be too low.
	IsUnverified bool
}

// GetStatus returns an element for each of the node's groups. It reads only memory.
func (r *Repairer) GetStatus() []GroupStatus {
	// Work moves from the group queues to the allocation queues, so this order overlooks none.
	groups := r.Catalog.GetGroups()
	unverified, lagging := map[cluster.GroupID]bool{}, map[cluster.AllocationID]bool{}
	for _, group := range groups {
		unverified[group.ID] = !r.isStarted(group)
	}
	r.comparisons.addKeysTo(unverified)
	r.listings.addKeysTo(unverified)
	r.admissions.addKeysTo(lagging)
	r.catchUps.addKeysTo(lagging)
	laggingCounts := map[cluster.GroupID]int{}
	for allocation := range lagging {
		laggingCounts[allocation.Group]++
	}

	statuses := make([]GroupStatus, len(groups))
	for i, group := range groups {
		statuses[i] = GroupStatus{Group: group.ID, Epoch: group.Epoch, LaggingCount: laggingCounts[group.ID], IsUnverified: unverified[group.ID]}
		r.inventory.getGroup(group.ID).visitEntries(statuses[i].addEntry)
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
