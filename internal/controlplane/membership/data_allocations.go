package membership

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// PlanLocations creates the data allocations that the owner needs for its new blobs. isFull has the nodes that refuse saves.
func PlanLocations(t *state.Transaction, request *history.PlanRequest, isFull map[cluster.NodeID]bool) (history.Plan, error) {
	if err := recovery.AssumeAbsence.CheckTransaction(t); err != nil {
		return history.Plan{}, err
	}
	owner, locations, isUsed := request.Owner, []history.Location{}, map[cluster.GroupID]bool{}
	for _, id := range t.ListDataAllocations(owner) {
		locations, isUsed[id.Group] = append(locations, history.Location{ID: id}), true
	}
	if t.FindAllocation(owner) == nil || (!request.Placement.MaySpread() && request.RemoteBytes == 0) {
		return history.Plan{Locations: locations}, nil
	}
	var selected []placement.DataGroup
	if request.Placement == history.PlacementSpread || (request.Placement.MaySpread() && t.GetPlanner().HasSpareNodes()) {
		if err := cmp.Or(recovery.CheckGroupIsConfirmed(t.Base, owner.Group), checkGroupRecorders(t.Base)); err != nil {
			return history.Plan{}, err
		}
		selected = t.GetPlanner().SelectDataGroups(owner.Group, isUsed)
	}
	for _, group := range selected {
		if !isUsed[group.ID] {
			id := assignID(t, group.ID, group.Formed)
			allocation := api.Allocation{Name: api.MakeDataName(owner, id), ID: id, CreatedAt: t.Now}
			t.Allocations.Put(allocation.Name, state.AllocationRecord{Allocation: allocation})
			locations = append(locations, history.Location{ID: id})
		}
		index := slices.IndexFunc(locations, func(location history.Location) bool { return location.ID.Group == group.ID })
		locations[index].Weight = group.Weight
	}
	plan := t.GetPlanner().PlanRelocation(request, selected, isFull)
	plan.Locations = locations
	return plan, nil
}
