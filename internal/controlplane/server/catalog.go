package server

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) createAllocation(ctx context.Context, _ caller, request *api.AllocationCreation) (*api.Allocation, error) {
	if err := api.ValidateAllocationName(request.Name); err != nil {
		return nil, err
	}
	fullNodes := c.health.ListAvoidedNodes()
	allocation, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.Allocation, error) {
		t.FullNodes, t.Usage = fullNodes, c.health.Overview.GetUsage()
		return membership.CreateAllocation(t, request)
	})
	if err != nil {
		return nil, err
	}
	return allocation, c.syncCatalog(ctx)
}

// checkNodeIsInGroup limits a node to the catalog of its own groups. It permits any other kind of caller.
func checkNodeIsInGroup(s *state.State, from caller, id cluster.GroupID) error {
	if from.kind == nodes && s.GroupsByNode[cluster.NodeID(from.ID)][id] == nil {
		return api.NewError(api.ErrPermission, "%s is not in group %d", from.Peer, id)
	}
	return nil
}

func (c *controller) deleteAllocation(ctx context.Context, from caller, id *cluster.AllocationID) (*api.Empty, error) {
	hasTombstone := false
	var deletedGroup *state.DeletedGroup
	err := c.writer.Write(ctx, func(t *state.Transaction) error {
		if err := checkNodeIsInGroup(t.Base, from, id.Group); err != nil {
			return err
		}
		if err := membership.CheckDeletionIsSafe(t, t.Groups.Get(id.Group)); err != nil {
			return err
		}
		membership.DeleteAllocation(t, *id)
		hasTombstone, deletedGroup = t.Tombstones.Get(*id) != nil, t.DeletedGroups.Get(id.Group)
		return nil
	})
	// A node only completes a deletion that no client was told of.
	if err == nil && from.kind != nodes {
		// The members may not know yet that the final batch is committed, and a lost group has none.
		if deletedGroup != nil {
			err = c.sendGroupDeletion(ctx, deletedGroup)
		} else if hasTombstone {
			c.sendCatalogEntry(ctx, api.CatalogEntry{Allocation: api.Allocation{ID: *id}, IsDeleted: true})
		}
		err = cmp.Or(err, c.syncCatalog(ctx))
	}
	return &api.Empty{}, err
}

func (c *controller) resolveAllocation(_ context.Context, from caller, name *string) (*api.Allocation, error) {
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	if err := checkNameIsGranted(c.mirror.State, from, *name); err != nil {
		return nil, err
	}
	record, err := recovery.LookUpName(c.mirror.State, *name)
	if err != nil {
		return nil, err
	}
	if record != nil && from.maySee(c.mirror.State, record) {
		return &record.Allocation, nil
	}
	if err := recovery.DenyGrant.CheckState(c.mirror.State); err != nil && record != nil {
		return nil, err
	}
	return nil, api.NewError(api.ErrNotFound, "allocation %.80q", *name)
}

// checkNameIsGranted gives a user one answer for an absent allocation and for another's. It learns only that its own is gone.
func checkNameIsGranted(s *state.State, from caller, name string) error {
	if record := s.GetAllocation(name); from.kind != users || (record != nil && from.maySee(s, record)) {
		return nil
	}
	if err := (recovery.DenyName | recovery.DenyGrant).CheckState(s); err != nil || api.HasGrantOnName(from.key, name, api.Scope{}) {
		return err
	}
	if api.HasGrantOnName(from.key, name, api.Scope{IsAnyPath: true}) {
		return api.NewError(api.ErrPermission, "access key %s has grants only on prefixes of allocation %.80q, and those work only through S3",
			from.Name, name)
	}
	return api.NewError(api.ErrPermission, "allocation %.80q does not exist, or access key %s has no grant on it", name, from.Name)
}

func (c *controller) listAllocations(_ context.Context, from caller, query *api.AllocationQuery) (*api.Page[api.Allocation], error) {
	if from.kind == users {
		query.VisibleTo = from.Name
	}
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	if err := checkNodeIsInGroup(s, from, query.Group); err != nil {
		return nil, err
	}
	// Group 0 is never confirmed, so a listing of all groups waits for the end of a recovery.
	if err := recovery.CheckGroupIsConfirmed(s, query.Group); err != nil {
		return nil, err
	}
	if err := recovery.DenyName.CheckState(s); err != nil && from.kind != nodes {
		return nil, err
	}
	var key *api.Key
	if query.VisibleTo != "" {
		key = s.GetEffectiveKey(query.VisibleTo)
		if key == nil {
			return nil, api.NewError(api.ErrPermission, "access key %.40q is unknown or revoked", query.VisibleTo)
		}
	}
	return collectPage(from.scanAllocations(s, query, key), query.Limit, func(entry api.Allocation) string { return entry.Name }), nil
}

// scanAllocations iterates over the matches of query that key, if not nil, may read. Only the listing of one group has data allocations.
// A grant on a prefix counts only for a gateway, because it works only through S3.
func (from caller) scanAllocations(s *state.State, query *api.AllocationQuery, key *api.Key) iter.Seq[api.Allocation] {
	return func(yield func(api.Allocation) bool) {
		visit := func(record *state.AllocationRecord) bool {
			isMatch := record.Name > query.After && strings.HasPrefix(record.Name, query.Prefix) &&
				((query.Group == 0 && !api.IsDataName(record.Name)) || record.ID.Group == query.Group)
			reading := api.Permission{Allocation: record.ID, Name: record.Name, Access: api.AccessRead}
			reading.Scope.IsAnyPath = from.kind == gateways
			return !isMatch || (key != nil && !reading.IsHeldBy(key)) || yield(record.Allocation)
		}
		var subset []*state.AllocationRecord
		switch {
		case key != nil && !key.Admin && !api.HasPatterns(key):
			subset = listGrantedAllocations(s, key)
		case query.Group != 0:
			subset = slices.Collect(maps.Values(s.AllocationsByGroup[query.Group]))
		default:
			// Names are ASCII, so every name with the prefix is below the upper bound.
			s.Allocations.AscendRange(state.NewAllocationPivot(max(query.After, query.Prefix)), state.NewAllocationPivot(query.Prefix+"\xff"), visit)
		}
		slices.SortFunc(subset, func(a, b *state.AllocationRecord) int { return strings.Compare(a.Name, b.Name) })
		slices.Values(slices.Compact(subset))(visit)
	}
}

// listGrantedAllocations omits the patterns of the effective key, and may repeat an allocation.
func listGrantedAllocations(s *state.State, key *api.Key) (allocations []*state.AllocationRecord) {
	for record := range api.ScanRecords(key) {
		for _, grant := range slices.Concat(record.Grants, record.PrefixGrants) {
			if allocation := s.GetAllocationByID(grant.Allocation); allocation != nil {
				allocations = append(allocations, allocation)
			}
		}
	}
	return allocations
}

func collectPage[Item any](items iter.Seq[Item], limit int, getCursor func(Item) string) *api.Page[Item] {
	page, pageSize := &api.Page[Item]{Items: []Item{}}, api.GetPageSize(limit)
	for item := range items {
		if len(page.Items) == pageSize {
			page.Next = getCursor(page.Items[pageSize-1])
			break
		}
		page.Items = append(page.Items, item)
	}
	return page
}
