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

const findingOrphanedData api.FindingKind = "orphaned_data"

func (c *controller) planSpreading(ctx context.Context, from caller, request *history.PlanRequest) (*history.Plan, error) {
	avoidedNodes, fullNodes, usage := c.health.ListAvoidedNodes(), c.health.Overview.ListFullNodes(), c.health.Overview.GetUsage()
	// After a start, a full node counts as empty until its group's size has arrived.
	if request.LocalBytes >= history.MinSpreadSize && (usage == nil || usage.SlotBytes[request.Owner.Group] == 0) {
		return nil, api.NewError(api.ErrUnavailable, "no member has reported the size of group %d", request.Owner.Group)
	}
	plan, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (history.Plan, error) {
		if err := checkNodeIsInGroup(t.Base, from, request.Owner.Group); err != nil {
			return history.Plan{}, err
		}
		t.FullNodes, t.Usage = avoidedNodes, usage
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

func (c *controller) planLocations(ctx context.Context, from caller, request *history.PlanRequest) (*[]history.Location, error) {
	plan, err := c.planSpreading(ctx, from, request)
	if err != nil {
		return nil, err
	}
	return &plan.Locations, nil
}

// addDataGrants extends each grant to the allocation's data allocations, for the processes that check grants. Those fetch a key
// again before they deny, so a new data allocation needs no invalidation. key must have its own copy of the grants.
func (from caller) addDataGrants(s *state.State, key api.Key) api.Key {
	if from.kind != nodes && from.kind != gateways {
		return key
	}
	for _, grant := range key.Grants {
		for _, record := range s.ListDataAllocations(grant.Allocation) {
			key.Grants = append(key.Grants, api.Grant{
				Name: record.Name, Allocation: record.ID, Access: grant.Access, OldestVersion: api.DataOldestVersion,
			})
		}
	}
	slices.SortFunc(key.Grants, api.CompareGrants)
	return key
}

// maySee hides data allocations, except that an admin can name an orphan in order to delete it.
func (from caller) maySee(s *state.State, record *state.AllocationRecord) bool {
	if api.IsDataName(record.Name) {
		return from.kind == admins && s.IsOrphan(record)
	}
	return from.kind != users || mayRead(from.key, &record.Allocation)
}

// mayRead takes an effective key.
func mayRead(key *api.Key, entry *api.Allocation) bool {
	return api.Permission{Allocation: entry.ID, Name: entry.Name, Access: api.AccessRead}.IsHeldBy(key)
}

func listOrphanFindings(s *state.State) (findings []api.Finding) {
	for _, record := range s.ListOrphans() {
		findings = append(findings, api.Finding{
			Kind: findingOrphanedData, Severity: api.HealthHealthy, Subject: "allocation " + record.Name,
			Description: "it stores content of a deleted allocation",
			NextStep:    fmt.Sprintf("the nodes delete it; if its owner was lost, run `ostraka allocation delete --force %s`", record.Name),
		})
	}
	return findings
}
