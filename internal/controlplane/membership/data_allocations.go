package membership

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// PlanLocations creates the data allocations that the owner needs for its new blobs, and returns all that it has.
func PlanLocations(t *state.Transaction, request *api.LocationRequest) ([]history.Location, error) {
	if err := recovery.AssumeAbsence.CheckTransaction(t); err != nil {
		return nil, err
	}
	owner, locations, isUsed := request.Owner, []history.Location{}, map[cluster.GroupID]bool{}
	for _, id := range t.ListDataAllocations(owner) {
		locations, isUsed[id.Group] = append(locations, history.Location{ID: id}), true
	}
	isUseful := request.Placement == history.PlacementSpread || (request.Placement == history.PlacementAuto && t.GetPlanner().HasSpareNodes())
	if !isUseful || t.FindAllocation(owner) == nil {
		return locations, nil
	}
	if err := cmp.Or(recovery.CheckGroupIsConfirmed(t.Base, owner.Group), checkGroupRecorders(t.Base)); err != nil {
		return nil, err
	}
	for _, group := range t.GetPlanner().SelectDataGroups(owner.Group, isUsed) {
		if !isUsed[group.ID] {
			id := assignID(t, group.ID, group.Formed)
			allocation := api.Allocation{Name: api.MakeDataName(owner, id), ID: id, CreatedAt: t.Now}
			t.Allocations.Put(allocation.Name, state.AllocationRecord{Allocation: allocation})
			locations = append(locations, history.Location{ID: id})
		}
		index := slices.IndexFunc(locations, func(location history.Location) bool { return location.ID.Group == group.ID })
		locations[index].Weight = group.Weight
	}
	return locations, nil
}
