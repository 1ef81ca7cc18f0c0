package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const findingProvisionalName api.FindingKind = "provisional_allocation"

// MergeCatalog adds the allocations and tombstones that a node has and the state lacks. Only a group's nodes speak for it.
func MergeCatalog(t *state.Transaction, sender cluster.NodeID, entries []api.CatalogEntry) {
	for _, entry := range entries {
		group := t.Groups.Get(entry.ID.Group)
		if group != nil && slices.Contains(group.GetNodes(), sender) && !slices.Contains(group.ConflictingNodes, t.Nodes.Get(sender).Name) {
			MergeCatalogEntry(t, entry)
		} else if entry.ID.Group > t.Header.LastGroupID {
			// A new group must not inherit the replicas of an unknown one.
			t.Header.LastGroupID, t.Planner = entry.ID.Group, nil
			t.PutHeader()
		}
	}
}

// MergeCatalogEntry matches by ID. A tombstone overrides everything.
func MergeCatalogEntry(t *state.Transaction, entry api.CatalogEntry) {
	if t.Tombstones.Get(entry.ID) != nil {
		return
	}
	// Serials order the holders of a name within one history.
	t.Header.LastSerial = max(t.Header.LastSerial, entry.ID.Serial)
	stored := t.FindAllocation(entry.ID)
	if entry.IsDeleted {
		t.RemoveAllocation(entry.ID)
		if stored != nil {
			settleName(t, cmp.Or(stored.OriginalName, stored.Name))
		}
		return
	}
	_, hasOwner := entry.FindOwner()
	hasName := hasOwner || (api.ValidateAllocationName(entry.Name) == nil && !entry.HasProvisionalName())
	if stored != nil && !isLaterName(&entry, stored, hasName) {
		return
	}
	record := state.AllocationRecord{Allocation: entry.Allocation, NameSerial: entry.NameSerial}
	if record.CreatedAt.IsZero() {
		record.CreatedAt = t.Now
	}
	switch holder := t.Allocations.Get(entry.Name); {
	case !hasName:
		record.Name, record.OriginalName, record.IsOverruled = api.MakeProvisionalName(entry.ID), entry.OverruledName, entry.OverruledName != ""
		t.AssignName(record)
	case (holder == nil && len(t.ListDisplaced(entry.Name)) == 0) || (holder != nil && holder.ID == entry.ID):
		t.AssignName(record)
	default:
		if holder != nil {
			displaceAllocation(t, *holder)
		}
		displaceAllocation(t, record)
		settleName(t, entry.Name)
	}
	if record.IsOverruled {
		settleName(t, record.OriginalName)
	}
}

// isLaterName reports whether an adoption that stored lacks has given entry its name.
func isLaterName(entry *api.CatalogEntry, stored *state.AllocationRecord, hasName bool) bool {
	if entry.NameSerial != stored.NameSerial {
		return entry.NameSerial > stored.NameSerial
	}
	// Earlier releases gave an adoption no serial, so any name but the original one counts as adopted.
	return hasName && stored.HasProvisionalName() && stored.OriginalName != entry.Name
}

// AdoptAllocation gives stored a free name, and overrules the other claimants of that name and of its original one.
// It returns the entries of those.
func AdoptAllocation(t *state.Transaction, stored *state.AllocationRecord, name string) (entries []api.CatalogEntry) {
	for _, claimant := range slices.Concat(t.ListDisplaced(stored.OriginalName), t.ListDisplaced(name)) {
		if claimant.ID == stored.ID || t.FindAllocation(claimant.ID).NameSerial == t.GetChangeSerial() {
			continue
		}
		overruled := *claimant
		overruled.NameSerial, overruled.IsOverruled = t.GetChangeSerial(), true
		t.AssignName(overruled)
		entries = append(entries, overruled.MakeCatalogEntry())
	}
	adopted := *stored
	adopted.NameSerial, adopted.PredecessorSerial = t.GetChangeSerial(), t.FindPredecessorSerial(name)
	t.RenameAllocation(&adopted, name)
	return entries
}

func displaceAllocation(t *state.Transaction, record state.AllocationRecord) {
	record.Name, record.OriginalName = api.MakeProvisionalName(record.ID), record.Name
	t.AssignName(record)
}

// settleName gives a free name to the only claimant that no other has succeeded. The predecessor was deleted, but its members
// offer a tombstone only once they know that its final batch is committed. Unrelated claimants wait for an admin.
func settleName(t *state.Transaction, name string) {
	claimants := slices.DeleteFunc(t.ListDisplaced(name), func(claimant *state.AllocationRecord) bool { return claimant.IsOverruled })
	latest := slices.DeleteFunc(slices.Clone(claimants), func(earlier *state.AllocationRecord) bool {
		return slices.ContainsFunc(claimants, func(later *state.AllocationRecord) bool { return later.PredecessorSerial == earlier.ID.Serial })
	})
	if len(latest) == 1 && t.Allocations.Get(name) == nil {
		t.RenameAllocation(latest[0], name)
	}
}

// CheckNameIsUncontested takes the result of ListDisplaced for a name without a holder.
func CheckNameIsUncontested(name string, claimants []*state.AllocationRecord) error {
	if len(claimants) == 0 {
		return nil
	}
	var names []string
	for _, claimant := range claimants {
		names = append(names, claimant.Name)
	}
	return api.NewError(api.ErrUnavailable, "several allocations were named %q; an admin must run `ostraka allocation adopt` on %s",
		name, api.FormatNames(names))
}

// LookUpName returns nil for a name that is free, and an error while a lost change could make the answer wrong.
func LookUpName(s *state.State, name string) (*state.AllocationRecord, error) {
	if record := s.GetAllocation(name); record != nil {
		return record, cmp.Or(CheckGroupIsConfirmed(s, record.ID.Group), UseGroups.CheckState(s))
	}
	return nil, cmp.Or(DenyName.CheckState(s), CheckNameIsUncontested(name, s.ListDisplaced(name)))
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
			finding.Description = fmt.Sprintf("it was named %s, and so was another allocation", record.OriginalName)
		}
		findings = append(findings, finding)
	}
	return findings
}
