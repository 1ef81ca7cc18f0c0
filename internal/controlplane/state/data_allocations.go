package state

import (
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// ListDataAllocations returns the owner's data allocations, in order of name.
func (s *State) ListDataAllocations(owner cluster.AllocationID) (records []*AllocationRecord) {
	prefix := api.MakeDataNamePrefix(owner)
	s.Allocations.AscendRange(NewAllocationPivot(prefix), NewAllocationPivot(prefix+"\xff"), func(record *AllocationRecord) bool {
		records = append(records, record)
		return true
	})
	return records
}

// ListDataAllocations returns their IDs in order, after the earlier operations of the batch.
func (t *Transaction) ListDataAllocations(owner cluster.AllocationID) (ids []cluster.AllocationID) {
	for _, record := range t.Base.ListDataAllocations(owner) {
		if t.Allocations.Get(record.Name) == record {
			ids = append(ids, record.ID)
		}
	}
	prefix := api.MakeDataNamePrefix(owner)
	for name, record := range t.Allocations.Pending {
		if record != nil && strings.HasPrefix(name, prefix) {
			ids = append(ids, record.ID)
		}
	}
	slices.SortFunc(ids, cluster.AllocationID.Compare)
	return ids
}

// GetOwner returns the owner of a data allocation if the catalog has it, and otherwise record.
func (s *State) GetOwner(record *AllocationRecord) *AllocationRecord {
	if id, isFound := record.FindOwner(); isFound && s.GetAllocationByID(id) != nil {
		return s.GetAllocationByID(id)
	}
	return record
}

// IsOrphan reports whether record is a data allocation whose owner has a tombstone. An owner that is merely absent may return.
func (s *State) IsOrphan(record *AllocationRecord) bool {
	owner, isFound := record.FindOwner()
	_, isDeleted := s.Tombstones[owner.Group][owner]
	return isFound && isDeleted
}

// ListOrphans returns each record for which IsOrphan is true.
func (s *State) ListOrphans() (orphans []*AllocationRecord) {
	for record := range s.ScanDataAllocations {
		if s.IsOrphan(record) {
			orphans = append(orphans, record)
		}
	}
	return orphans
}

// ScanDataAllocations iterates over the data allocations of all owners.
func (s *State) ScanDataAllocations(yield func(*AllocationRecord) bool) {
	first := NewAllocationPivot(api.MakeDataNamePrefix(cluster.AllocationID{}))
	s.Allocations.AscendGreaterOrEqual(first, func(record *AllocationRecord) bool { return api.IsDataName(record.Name) && yield(record) })
}

func (s *State) countDataAllocations() map[cluster.GroupID]int {
	counts := map[cluster.GroupID]int{}
	for record := range s.ScanDataAllocations {
		counts[record.ID.Group]++
	}
	return counts
}
