package membership

import (
	"cmp"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// CreateAllocation returns the existing allocation for a repeated request.
func CreateAllocation(t *state.Transaction, request *api.AllocationCreation) (api.Allocation, error) {
	if err := recovery.AssignName.CheckTransaction(t); err != nil {
		return api.Allocation{}, err
	}
	if existing := t.Allocations.Get(request.Name); existing != nil {
		if existing.RequestID == request.RequestID {
			return existing.Allocation, nil
		}
		return api.Allocation{}, api.NewError(api.ErrAlreadyExists, "allocation %q", request.Name)
	}
	if err := cmp.Or(recovery.CheckNameIsUncontested(request.Name, t.ListDisplaced(request.Name)), checkGroupRecorders(t.Base)); err != nil {
		return api.Allocation{}, err
	}
	groupID, formed, err := t.GetPlanner().PlaceAllocation()
	if err != nil {
		return api.Allocation{}, api.NewError(api.ErrTooFewNodes, "%v, and %d have registered", err, len(t.Base.Nodes))
	}
	// The record of an unreported group may be outdated. The caller repeats the request, and the planner avoids nodes that are down.
	if formed == nil {
		if err := recovery.CheckEpochMayRise(t, t.Groups.Get(groupID)); err != nil {
			t.GetPlanner().RemoveAllocation(groupID)
			return api.Allocation{}, err
		}
	}
	allocation := api.Allocation{
		Name: request.Name, CreatedAt: t.Now, PredecessorSerial: t.FindPredecessorSerial(request.Name),
		ID: assignID(t, groupID, formed),
	}
	t.Allocations.Put(request.Name, state.AllocationRecord{Allocation: allocation, RequestID: request.RequestID})
	return allocation, nil
}

// assignID returns the ID of a new allocation. It first stores formed, unless the group exists already.
func assignID(t *state.Transaction, groupID cluster.GroupID, formed *cluster.Group) cluster.AllocationID {
	if formed != nil {
		formed.Lineage = t.DrawLineage()
		t.Groups.Put(groupID, *formed)
	}
	t.Header.LastSerial++
	return cluster.AllocationID{Group: groupID, CreationEpoch: t.Groups.Get(groupID).Epoch, Serial: t.Header.LastSerial}
}

// CheckDeletionIsSafe takes the allocation's group, or nil. A lost group is deleted with its last allocation, so none may be unknown.
func CheckDeletionIsSafe(t *state.Transaction, group *cluster.Group) error {
	if group == nil {
		return nil
	}
	if err := recovery.CheckConfirmed(&t.Header, group); err != nil || t.GetNonVotingSlots(group).Count() <= state.MaxReplacedCount {
		return err
	}
	return recovery.AssumeAbsence.CheckTransaction(t)
}

// DeleteAllocation does nothing for an absent allocation.
func DeleteAllocation(t *state.Transaction, id cluster.AllocationID) {
	// An earlier operation of this batch may have deleted the name, and another created it again.
	if t.FindAllocation(id) == nil {
		return
	}
	t.RemoveAllocation(id)
	replaceGroupIfLost(t, id.Group)
}

// checkGroupRecorders precedes a creation, which a lack of recorders could not undo.
func checkGroupRecorders(s *state.State) error {
	upCount, requiredCount := 0, recovery.CountCatalogRecorders(s)
	for _, node := range s.Nodes {
		if node.Up {
			upCount++
		}
	}
	if upCount >= requiredCount {
		return nil
	}
	return api.NewError(api.ErrUnavailable, "%d nodes are up, and a creation needs %d", upCount, requiredCount)
}
