package state

import (
	"cmp"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// GetTimestamp returns the time in the precision of the records.
func GetTimestamp() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// FindAllocation returns nil unless the allocation is in the catalog, after the earlier operations of the batch.
func (t *Transaction) FindAllocation(id cluster.AllocationID) *AllocationRecord {
	name := t.assignedNames[id]
	if stored := t.Base.GetAllocationByID(id); name == "" && stored != nil {
		name = stored.Name
	}
	if record := t.Allocations.Get(name); record != nil && record.ID == id {
		return record
	}
	return nil
}

// RemoveAllocation leaves a tombstone, so that no node's copy of the catalog brings the allocation back.
func (t *Transaction) RemoveAllocation(id cluster.AllocationID) {
	tombstone := tombstoneRecord{AllocationID: id}
	if stored := t.FindAllocation(id); stored != nil {
		tombstone.Name, tombstone.CreatedAt = cmp.Or(stored.OriginalName, stored.Name), stored.CreatedAt
		t.Allocations.Remove(stored.Name)
		if t.Planner != nil && t.isPlanned(t.Groups.Get(id.Group)) {
			t.Planner.RemoveAllocation(id.Group)
		}
	}
	t.Tombstones.Put(id, tombstone)
}

// AssignName stores record under its name, which must be free or its own, and in place of any earlier one.
func (t *Transaction) AssignName(record AllocationRecord) {
	if stored := t.FindAllocation(record.ID); stored != nil {
		t.Allocations.Remove(stored.Name)
	}
	t.Allocations.Put(record.Name, record)
	t.assignedNames[record.ID], t.Planner = record.Name, nil
}

// RenameAllocation requires that name is free.
func (t *Transaction) RenameAllocation(stored *AllocationRecord, name string) {
	renamed := *stored
	renamed.Name, renamed.OriginalName = name, ""
	t.AssignName(renamed)
}
