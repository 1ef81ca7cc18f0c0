package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const findingProvisionalName api.FindingKind = "provisional_allocation"

// listCatalog serves a node's copy of the names and tombstones of one group.
func (c *controller) listCatalog(_ context.Context, from caller, query *api.CatalogQuery) (*api.Page[api.CatalogEntry], error) {
	var entries []api.CatalogEntry
	err := readState(c.mirror, func(s *state) error {
		for _, record := range s.allocationsByGroup[query.Group] {
			entries = append(entries, api.CatalogEntry{Allocation: record.Allocation})
		}
		for id := range s.tombstones[query.Group] {
			entries = append(entries, api.CatalogEntry{Allocation: api.Allocation{ID: id}, IsDeleted: true})
		}
		return s.checkNodeIsInGroup(from, query.Group)
	})
	if err != nil {
		return nil, err
	}
	getCursor := func(entry api.CatalogEntry) string { return hex.EncodeToString(entry.ID.AppendKey(nil)) }
	entries = slices.DeleteFunc(entries, func(entry api.CatalogEntry) bool { return getCursor(entry) <= query.After })
	slices.SortFunc(entries, func(a, b api.CatalogEntry) int { return a.ID.Compare(b.ID) })
	return collectPage(slices.Values(entries), 0, getCursor), nil
}

// mergeCatalog adds the allocations and tombstones that a node has and the state lacks. Only a group's nodes speak for it.
func (c *controller) mergeCatalog(ctx context.Context, from caller, entries *[]api.CatalogEntry) (*api.Empty, error) {
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		for _, entry := range *entries {
			if group := t.groups.get(entry.ID.Group); group != nil && slices.Contains(group.GetNodes(), cluster.NodeID(from.ID)) {
				t.mergeCatalogEntry(entry)
			} else if entry.ID.Group > t.header.LastGroupID {
				// A new group must not inherit the replicas of an unknown one.
				t.header.LastGroupID, t.planner = entry.ID.Group, nil
				t.putHeader()
			}
		}
		return nil
	})
}

// mergeCatalogEntry matches by ID. A tombstone overrides everything, and of two allocations with one name, the later keeps it.
func (t *transaction) mergeCatalogEntry(entry api.CatalogEntry) {
	if t.tombstones.get(entry.ID) != nil {
		return
	}
	stored := t.findAllocation(entry.ID)
	if entry.IsDeleted {
		t.removeAllocation(entry.ID)
		return
	}
	hasName := api.ValidateAllocationName(entry.Name) == nil && !entry.HasProvisionalName()
	// Any name but the original one was given by an adoption that the state lacks.
	isAwaitingName := stored != nil && stored.HasProvisionalName() && stored.OriginalName != entry.Name
	if stored != nil && (!isAwaitingName || !hasName) {
		return
	}
	record := allocationRecord{Allocation: entry.Allocation}
	if record.CreatedAt.IsZero() {
		record.CreatedAt = getTimestamp()
	}
	// The holder was probably deleted, but its members offer a tombstone only once they know that its final batch is committed.
	if holder := t.allocations.get(entry.Name); hasName && holder != nil && entry.CreatedAt.After(holder.CreatedAt) {
		displaced := *holder
		displaced.Name, displaced.OriginalName = api.MakeProvisionalName(holder.ID), holder.Name
		t.assignName(displaced)
	}
	if !hasName || t.allocations.get(entry.Name) != nil {
		record.Name = api.MakeProvisionalName(entry.ID)
	}
	if hasName && record.Name != entry.Name {
		record.OriginalName = entry.Name
	}
	t.assignName(record)
}

// findAllocation returns nil unless the allocation is in the catalog, after the earlier operations of the batch.
func (t *transaction) findAllocation(id cluster.AllocationID) *allocationRecord {
	name := t.assignedNames[id]
	if stored := t.base.getAllocationByID(id); name == "" && stored != nil {
		name = stored.Name
	}
	if record := t.allocations.get(name); record != nil && record.ID == id {
		return record
	}
	return nil
}

// removeAllocation leaves a tombstone, so that no node's copy of the catalog brings the allocation back.
func (t *transaction) removeAllocation(id cluster.AllocationID) {
	tombstone := tombstoneRecord{AllocationID: id}
	if stored := t.findAllocation(id); stored != nil {
		tombstone.Name, tombstone.CreatedAt = cmp.Or(stored.OriginalName, stored.Name), stored.CreatedAt
		t.allocations.remove(stored.Name)
		if t.planner != nil && t.isPlanned(t.groups.get(id.Group)) {
			t.planner.RemoveAllocation(id.Group)
		}
	}
	t.tombstones.put(id, tombstone)
}

// assignName stores record under its name, which must be free or its own, and in place of any earlier one.
func (t *transaction) assignName(record allocationRecord) {
	if stored := t.findAllocation(record.ID); stored != nil {
		t.allocations.remove(stored.Name)
	}
	t.allocations.put(record.Name, record)
	t.assignedNames[record.ID], t.planner = record.Name, nil
}

func (t *transaction) renameAllocation(stored *allocationRecord, name string) {
	renamed := *stored
	renamed.Name, renamed.OriginalName = name, ""
	t.assignName(renamed)
}

// restoreOriginalNames serves an allocation that was created under the name of a deleted one, whose tombstone arrived after it.
func (t *transaction) restoreOriginalNames() {
	for id := range t.base.provisionalAllocations {
		if stored := t.findAllocation(id); stored != nil && stored.OriginalName != "" && t.allocations.get(stored.OriginalName) == nil {
			t.renameAllocation(stored, stored.OriginalName)
		}
	}
}

func (c *controller) adoptAllocation(ctx context.Context, _ caller, request *api.AllocationAdoption) (*api.Empty, error) {
	if err := api.ValidateAllocationName(request.Name); err != nil {
		return nil, err
	}
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		stored, holder := t.allocations.get(request.ProvisionalName), t.allocations.get(request.Name)
		switch {
		case holder != nil && api.MakeProvisionalName(holder.ID) == request.ProvisionalName:
			return nil // The request is a repetition.
		case stored == nil:
			return api.NewError(api.ErrNotFound, "allocation %.80q", request.ProvisionalName)
		case !stored.HasProvisionalName():
			return api.NewError(api.ErrInvalidArgument, "allocation %q has no provisional name, which starts with recovered-", stored.Name)
		case holder != nil:
			return api.NewError(api.ErrAlreadyExists, "allocation %q", request.Name)
		}
		t.renameAllocation(stored, request.Name)
		return nil
	})
}

func (s *state) listProvisionalNameFindings() (findings []api.Finding) {
	for _, record := range s.provisionalAllocations {
		finding := api.Finding{
			Kind: findingProvisionalName, Severity: api.HealthHealthy, Subject: "allocation " + record.Name,
			Description: "the nodes have its data, and neither they nor the controllers know its name",
			NextStep:    fmt.Sprintf("look at its files, and run `ostraka allocation adopt %s NAME` or delete it", record.Name),
		}
		if record.OriginalName != "" {
			finding.Severity = api.HealthDegraded
			finding.Description = fmt.Sprintf("it was named %s, and another allocation has taken that name", record.OriginalName)
		}
		findings = append(findings, finding)
	}
	return findings
}
