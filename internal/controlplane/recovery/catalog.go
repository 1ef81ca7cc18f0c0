package recovery

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const findingProvisionalName api.FindingKind = "provisional_allocation"

// MergeCatalogEntry matches by ID. A tombstone overrides everything, and of two allocations with one name, the later keeps it.
func MergeCatalogEntry(t *state.Transaction, entry api.CatalogEntry) {
	if t.Tombstones.Get(entry.ID) != nil {
		return
	}
	stored := t.FindAllocation(entry.ID)
	if entry.IsDeleted {
		t.RemoveAllocation(entry.ID)
		return
	}
	hasName := api.ValidateAllocationName(entry.Name) == nil && !entry.HasProvisionalName()
	// Any name but the original one was given by an adoption that the state lacks.
	isAwaitingName := stored != nil && stored.HasProvisionalName() && stored.OriginalName != entry.Name
	if stored != nil && (!isAwaitingName || !hasName) {
		return
	}
	record := state.AllocationRecord{Allocation: entry.Allocation}
	if record.CreatedAt.IsZero() {
		record.CreatedAt = state.GetTimestamp()
	}
	// The holder was probably deleted, but its members offer a tombstone only once they know that its final batch is committed.
	if holder := t.Allocations.Get(entry.Name); hasName && holder != nil && entry.CreatedAt.After(holder.CreatedAt) {
		displaced := *holder
		displaced.Name, displaced.OriginalName = api.MakeProvisionalName(holder.ID), holder.Name
		t.AssignName(displaced)
	}
	if !hasName || t.Allocations.Get(entry.Name) != nil {
		record.Name = api.MakeProvisionalName(entry.ID)
	}
	if hasName && record.Name != entry.Name {
		record.OriginalName = entry.Name
	}
	t.AssignName(record)
}

// RestoreOriginalNames serves an allocation that was created under the name of a deleted one, whose tombstone arrived after it.
func RestoreOriginalNames(t *state.Transaction) {
	for id := range t.Base.ProvisionalAllocations {
		if stored := t.FindAllocation(id); stored != nil && stored.OriginalName != "" && t.Allocations.Get(stored.OriginalName) == nil {
			t.RenameAllocation(stored, stored.OriginalName)
		}
	}
}

// ListProvisionalNameFindings names the allocations that wait for an adoption.
func ListProvisionalNameFindings(s *state.State) (findings []api.Finding) {
	for _, record := range s.ProvisionalAllocations {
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
