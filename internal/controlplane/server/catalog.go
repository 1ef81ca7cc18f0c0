package server

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// checkMayDenyNames refuses a negative answer until the cluster can have an allocation. Controllers that have lost everything
// look like those of a new cluster, also after a few nodes with empty disks have joined them.
func (s *state) checkMayDenyNames() error {
	if len(s.nodes) == 0 || s.mayHaveLostEverything() {
		return api.NewError(api.ErrUnavailable, "%d nodes have registered with the controllers, and an allocation needs %d",
			len(s.nodes), cluster.MemberCount)
	}
	return nil
}

func (c *controller) createAllocation(ctx context.Context, _ caller, request *api.AllocationCreation) (*api.Allocation, error) {
	if err := api.ValidateAllocationName(request.Name); err != nil {
		return nil, err
	}
	fullNodes := c.listAvoidedNodes()
	allocation, err := writeWithReply(ctx, c.writer, func(t *transaction) (api.Allocation, error) {
		t.fullNodes = fullNodes
		return t.createAllocation(request)
	})
	if err != nil {
		return nil, err
	}
	return allocation, c.witnessGroup(ctx, allocation.ID.Group)
}

func (t *transaction) createAllocation(request *api.AllocationCreation) (api.Allocation, error) {
	if err := t.checkCurrent(); err != nil {
		return api.Allocation{}, err
	}
	if existing := t.allocations.get(request.Name); existing != nil {
		if existing.RequestID == request.RequestID {
			return existing.Allocation, nil
		}
		return api.Allocation{}, api.NewError(api.ErrAlreadyExists, "allocation %q", request.Name)
	}
	if err := t.base.checkGroupWitnesses(); err != nil {
		return api.Allocation{}, err
	}
	groupID, formed, err := t.getPlanner().PlaceAllocation()
	if err != nil {
		return api.Allocation{}, api.NewError(api.ErrTooFewNodes, "%v, and %d have registered", err, len(t.base.nodes))
	}
	if formed != nil {
		t.groups.put(groupID, *formed)
	}
	t.header.LastSerial++
	allocation := api.Allocation{
		Name: request.Name, CreatedAt: t.getCreationTime(request.Name),
		ID: cluster.AllocationID{Group: groupID, CreationEpoch: t.groups.get(groupID).Epoch, Serial: t.header.LastSerial},
	}
	t.allocations.put(request.Name, allocationRecord{Allocation: allocation, RequestID: request.RequestID})
	return allocation, nil
}

// getCreationTime exceeds that of each deleted allocation of the name, even if the clock has stepped back,
// because a recovery gives the name to the later one.
func (t *transaction) getCreationTime(name string) time.Time {
	times := []time.Time{getTimestamp(), t.base.deletedNames[name].Add(time.Millisecond)}
	for _, tombstone := range t.tombstones.pending {
		if tombstone.Name == name {
			times = append(times, tombstone.CreatedAt.Add(time.Millisecond))
		}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

func getTimestamp() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// checkNodeIsInGroup limits a node to the catalog of its own groups. It permits any other kind of caller.
func (s *state) checkNodeIsInGroup(from caller, id cluster.GroupID) error {
	if from.kind == nodes && s.groupsByNode[cluster.NodeID(from.ID)][id] == nil {
		return api.NewError(api.ErrPermission, "%s is not in group %d", from.Peer, id)
	}
	return nil
}

func (c *controller) deleteAllocation(ctx context.Context, from caller, id *cluster.AllocationID) (*api.Empty, error) {
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		if err := t.base.checkNodeIsInGroup(from, id.Group); err != nil {
			return err
		}
		if err := t.checkDeletionIsSafe(t.groups.get(id.Group)); err != nil {
			return err
		}
		t.deleteAllocation(*id)
		return nil
	})
}

// checkDeletionIsSafe takes the allocation's group, or nil. A lost group is deleted with its last allocation, so none may be unknown.
func (t *transaction) checkDeletionIsSafe(group *cluster.Group) error {
	if group == nil {
		return nil
	}
	if err := t.header.checkConfirmed(group); err != nil || t.getNonVotingSlots(group).Count() <= maxReplacedCount {
		return err
	}
	return t.checkCurrent()
}

func (t *transaction) deleteAllocation(id cluster.AllocationID) {
	// An earlier operation of this batch may have deleted the name, and another created it again.
	if t.findAllocation(id) == nil {
		return
	}
	t.removeAllocation(id)
	t.replaceGroupIfLost(id.Group)
}

func (c *controller) resolveAllocation(_ context.Context, from caller, name *string) (*api.Allocation, error) {
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	record, err := c.mirror.state.lookUpName(*name)
	if err != nil {
		return nil, err
	}
	if record != nil && (from.kind != users || from.key.Allows(record.ID, api.AccessRead)) {
		return &record.Allocation, nil
	}
	// A user learns only that its own allocation is gone, and nothing about other names.
	if from.kind == users && !slices.ContainsFunc(from.key.Grants, func(grant api.Grant) bool { return grant.Name == *name }) {
		return nil, api.NewError(api.ErrPermission, "allocation %.80q does not exist, or access key %s has no grant on it", *name, from.Name)
	}
	return nil, api.NewError(api.ErrNotFound, "allocation %.80q", *name)
}

// lookUpName returns nil for a name that is free, and an error while a lost change could make the answer wrong.
func (s *state) lookUpName(name string) (*allocationRecord, error) {
	if record := s.getAllocation(name); record != nil {
		return record, cmp.Or(s.checkGroupIsConfirmed(record.ID.Group), s.checkVerified())
	}
	return nil, cmp.Or(s.checkMayDenyNames(), s.checkCurrent())
}

func (c *controller) listAllocations(_ context.Context, from caller, query *api.AllocationQuery) (*api.Page[api.Allocation], error) {
	if from.kind == users {
		query.VisibleTo = from.Name
	}
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	s := c.mirror.state
	if err := s.checkNodeIsInGroup(from, query.Group); err != nil {
		return nil, err
	}
	if err := s.checkMayDenyNames(); err != nil {
		return nil, err
	}
	// Group 0 is never confirmed, so a listing of all groups waits for the end of a recovery.
	if err := s.checkGroupIsConfirmed(query.Group); err != nil {
		return nil, err
	}
	if err := s.checkCurrent(); err != nil && from.kind != nodes {
		return nil, err
	}
	var key *api.Key
	if query.VisibleTo != "" {
		key = s.getKey(query.VisibleTo)
		if key == nil {
			return nil, api.NewError(api.ErrPermission, "access key %.40q is unknown or revoked", query.VisibleTo)
		}
	}
	return collectPage(s.scanAllocations(query, key), query.Limit, func(allocation api.Allocation) string { return allocation.Name }), nil
}

// scanAllocations iterates over the matches of query that key, if not nil, may read.
func (s *state) scanAllocations(query *api.AllocationQuery, key *api.Key) iter.Seq[api.Allocation] {
	return func(yield func(api.Allocation) bool) {
		visit := func(record *allocationRecord) bool {
			isMatch := record.Name > query.After && strings.HasPrefix(record.Name, query.Prefix) &&
				(query.Group == 0 || record.ID.Group == query.Group)
			return !isMatch || yield(record.Allocation)
		}
		var subset []*allocationRecord
		switch {
		case key != nil && !key.Admin:
			for _, grant := range key.Grants {
				if record := s.getAllocationByID(grant.Allocation); record != nil {
					subset = append(subset, record)
				}
			}
		case query.Group != 0:
			subset = slices.Collect(maps.Values(s.allocationsByGroup[query.Group]))
		default:
			// Names are ASCII, so every name with the prefix is below the upper bound.
			s.allocations.AscendRange(newAllocationPivot(max(query.After, query.Prefix)), newAllocationPivot(query.Prefix+"\xff"), visit)
		}
		slices.SortFunc(subset, func(a, b *allocationRecord) int { return strings.Compare(a.Name, b.Name) })
		slices.Values(subset)(visit)
	}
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
