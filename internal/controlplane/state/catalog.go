package state

import (
	"cmp"
	"maps"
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
		tombstone.Name = cmp.Or(stored.OriginalName, stored.Name)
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
	if record.OriginalName != "" {
		t.displacedIDs.insert(record.OriginalName, record.ID, true)
	}
}

// RenameAllocation requires that name is free.
func (t *Transaction) RenameAllocation(stored *AllocationRecord, name string) {
	renamed := *stored
	renamed.Name, renamed.OriginalName, renamed.IsOverruled = name, "", false
	t.AssignName(renamed)
}

// FindPredecessorSerial returns the serial of the last deleted allocation that had name, or 0.
func (t *Transaction) FindPredecessorSerial(name string) uint64 {
	serial := t.Base.deletedSerials[name]
	for _, tombstone := range t.Tombstones.Pending {
		if tombstone.Name == name {
			serial = max(serial, tombstone.Serial)
		}
	}
	return serial
}

// ListDisplaced returns the allocations that have a provisional name in place of name.
func (t *Transaction) ListDisplaced(name string) []*AllocationRecord {
	ids := map[cluster.AllocationID]bool{}
	maps.Copy(ids, t.Base.displacedIDs[name])
	maps.Copy(ids, t.displacedIDs[name])
	return selectDisplaced(ids, name, t.FindAllocation)
}

// ListDisplaced returns the allocations that have a provisional name in place of name.
func (s *State) ListDisplaced(name string) []*AllocationRecord {
	return selectDisplaced(s.displacedIDs[name], name, s.GetAllocationByID)
}

func selectDisplaced(ids map[cluster.AllocationID]bool, name string, getRecord func(cluster.AllocationID) *AllocationRecord,
) (records []*AllocationRecord) {
	for id := range ids {
		if record := getRecord(id); record != nil && name != "" && record.OriginalName == name {
			records = append(records, record)
		}
	}
	return records
}
