package controller

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

func (c *controller) createAllocation(ctx context.Context, _ caller, request *control.AllocationCreation) (*control.Allocation, error) {
	if err := control.ValidateAllocationName(request.Name); err != nil {
		return nil, err
	}
	return writeWithReply(ctx, c.writer, func(t *transaction) (control.Allocation, error) { return t.createAllocation(request) })
}

func (t *transaction) createAllocation(request *control.AllocationCreation) (control.Allocation, error) {
	if err := t.checkCurrent(); err != nil {
		return control.Allocation{}, err
	}
	if existing := t.allocations.get(request.Name); existing != nil {
		if existing.RequestID == request.RequestID {
			return existing.Allocation, nil
		}
		return control.Allocation{}, control.NewError(control.ErrAlreadyExists, "allocation %q", request.Name)
	}
	groupID, formed, err := t.getPlanner().PlaceAllocation()
	if err != nil {
		return control.Allocation{}, control.NewError(control.ErrTooFewNodes, "%v, and %d have registered", err, len(t.base.nodes))
	}
	if formed != nil {
		t.groups.put(groupID, *formed)
	}
	t.header.LastSerial++
	allocation := control.Allocation{
		Name: request.Name, CreatedAt: getTimestamp(),
		ID: cluster.AllocationID{Group: groupID, CreationEpoch: t.groups.get(groupID).Epoch, Serial: t.header.LastSerial},
	}
	t.allocations.put(request.Name, allocationRecord{Allocation: allocation, RequestID: request.RequestID})
	return allocation, nil
}

func getTimestamp() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

func (c *controller) deleteAllocation(ctx context.Context, from caller, id *cluster.AllocationID) (*control.Empty, error) {
	return &control.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		if from.kind == nodes && t.base.groupsByNode[cluster.NodeID(from.ID)][id.Group] == nil {
			return control.NewError(control.ErrPermission, "%s is not in group %d", from.Peer, id.Group)
		}
		if group := t.groups.get(id.Group); group != nil && !t.header.isConfirmed(group) {
			return errRecovering
		}
		t.deleteAllocation(*id)
		return nil
	})
}

func (t *transaction) deleteAllocation(id cluster.AllocationID) {
	// An earlier operation of this batch may have deleted the name, and another created it again.
	if t.findAllocation(id) == nil {
		return
	}
	t.removeAllocation(id)
	t.replaceGroupIfLost(id.Group)
}

func (c *controller) resolveAllocation(_ context.Context, from caller, name *string) (*control.Allocation, error) {
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	record, err := c.mirror.state.lookUpName(*name)
	if err != nil {
		return nil, err
	}
	if record != nil && (from.kind != users || from.key.Allows(record.ID, control.AccessRead)) {
		return &record.Allocation, nil
	}
	// A user learns only that its own allocation is gone, and nothing about other names.
	if from.kind == users && !slices.ContainsFunc(from.key.Grants, func(grant control.Grant) bool { return grant.Name == *name }) {
		return nil, control.NewError(control.ErrPermission, "allocation %.80q does not exist, or access key %s has no grant on it", *name, from.Name)
	}
	return nil, control.NewError(control.ErrNotFound, "allocation %.80q", *name)
}

// lookUpName returns nil for a name that is free, and an error while a lost change could make the answer wrong.
func (s *state) lookUpName(name string) (*allocationRecord, error) {
	if record := s.getAllocation(name); record != nil {
		return record, cmp.Or(s.checkGroupIsConfirmed(record.ID.Group), s.checkVerified())
	}
	if len(s.nodes) == 0 {
		return nil, control.NewError(control.ErrUnavailable, "no node has registered with the controllers yet")
	}
	return nil, s.checkCurrent()
}

func (c *controller) listAllocations(_ context.Context, from caller, query *control.AllocationQuery) (*control.Page[control.Allocation], error) {
	if from.kind == users {
		query.VisibleTo = from.Name
	}
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	s := c.mirror.state
	if from.kind == nodes && s.groupsByNode[cluster.NodeID(from.ID)][query.Group] == nil {
		return nil, control.NewError(control.ErrPermission, "%s is not in group %d", from.Peer, query.Group)
	}
	// Group 0 is never confirmed, so a listing of all groups waits for the end of a recovery.
	if err := s.checkGroupIsConfirmed(query.Group); err != nil {
		return nil, err
	}
	if err := s.checkVerified(); err != nil && from.kind != nodes {
		return nil, err
	}
	var key *control.Key
	if query.VisibleTo != "" {
		if key = s.getKey(query.VisibleTo); key == nil {
			return nil, control.NewError(control.ErrPermission, "access key %.40q is unknown or revoked", query.VisibleTo)
		}
	}
	return collectPage(s.scanAllocations(query, key), query.Limit, func(allocation control.Allocation) string { return allocation.Name }), nil
}

// scanAllocations iterates over the matches of query that key, if not nil, may read.
func (s *state) scanAllocations(query *control.AllocationQuery, key *control.Key) iter.Seq[control.Allocation] {
	return func(yield func(control.Allocation) bool) {
		visit := func(record *allocationRecord) bool {
			isMatch := record.Name > query.After && strings.HasPrefix(record.Name, query.Prefix) && (query.Group == 0 || record.ID.Group == query.Group)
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

func collectPage[Item any](items iter.Seq[Item], limit int, getCursor func(Item) string) *control.Page[Item] {
	page, pageSize := &control.Page[Item]{Items: []Item{}}, control.GetPageSize(limit)
	for item := range items {
		if len(page.Items) == pageSize {
			page.Next = getCursor(page.Items[pageSize-1])
			break
		}
		page.Items = append(page.Items, item)
	}
	return page
}
