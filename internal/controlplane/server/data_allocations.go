package server

import (
	"context"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	findingOrphanedData  api.FindingKind = "orphaned_data"
	findingLostDataGroup api.FindingKind = "lost_data_group"
)

func (c *controller) planLocations(ctx context.Context, from caller, request *history.PlanRequest) (*history.Plan, error) {
	avoidedNodes, fullNodes := c.health.ListAvoidedNodes(), c.health.Overview.ListFullNodes()
	if request.Placement.MaySpread() {
		view := etcdmember.ReadState(c.mirror, (*state.State).CopyTopology)
		// After a start, a full node counts as empty until its group's size has arrived.
		usage := c.health.Overview.UpdateUsage(view)
		if _, isReported := usage.SlotBytes[request.Owner.Group]; !isReported {
			return nil, api.NewError(api.ErrUnavailable, "no member has reported the size of group %d", request.Owner.Group)
		}
	}
	plan, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (history.Plan, error) {
		if err := checkNodeIsInGroup(t.Base, from, request.Owner.Group); err != nil {
			return history.Plan{}, err
		}
		t.FullNodes, t.Usage = avoidedNodes, c.health.Overview.GetUsage()
		return membership.PlanLocations(t, request, fullNodes)
	})
	if err != nil {
		return nil, err
	}
	for _, location := range plan.Locations {
		if err := c.syncGroup(ctx, location.ID.Group); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// addDataGrants extends each grant to the allocation's data allocations, for the processes that check grants. Those fetch a key
// again before they deny, so a new data allocation needs no invalidation. key must have its own copy of the grants.
func (from caller) addDataGrants(s *state.State, key api.Key) api.Key {
	if from.kind != nodes && from.kind != gateways {
		return key
	}
	for _, grant := range key.Grants {
		for _, record := range s.ListDataAllocations(grant.Allocation) {
			// Any positive OldestVersion hides the whole history of a data allocation.
			key.Grants = append(key.Grants, api.Grant{Name: record.Name, Allocation: record.ID, Access: grant.Access, OldestVersion: 1})
		}
	}
	slices.SortFunc(key.Grants, func(a, b api.Grant) int { return a.Allocation.Compare(b.Allocation) })
	return key
}

// maySee hides data allocations, except that an admin can name an orphaned or lost one in order to delete it.
func (from caller) maySee(s *state.State, record *state.AllocationRecord) bool {
	if api.IsDataName(record.Name) {
		return from.kind == admins && (s.IsOrphan(record) || s.HasLostGroup(record))
	}
	return from.kind != users || from.key.Allows(record.ID, api.AccessRead)
}

func listOrphanFindings(s *state.State) (findings []api.Finding) {
	for _, record := range s.ListDeletableData() {
		finding := api.Finding{
			Kind: findingOrphanedData, Severity: api.HealthHealthy, Subject: "allocation " + record.Name,
			Description: "it stores content of a deleted allocation",
			NextStep:    fmt.Sprintf("the nodes delete it; if its owner was lost, run `ostraka allocation delete --force %s`", record.Name),
		}
		if !s.IsOrphan(record) {
			owner := s.GetOwner(record).Name
			finding.Kind = findingLostDataGroup
			finding.Description = fmt.Sprintf("it has the content of allocation %s in group %d, which is lost", owner, record.ID.Group)
			finding.NextStep = fmt.Sprintf("keep %s, and run `ostraka allocation delete --force %s`", owner, record.Name)
		}
		findings = append(findings, finding)
	}
	return findings
}
