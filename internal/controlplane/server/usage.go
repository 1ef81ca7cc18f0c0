package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) listUsage(ctx context.Context, from caller, query *api.UsageQuery) (*[]api.AllocationUsage, error) {
	if err := c.health.WaitForFailover(ctx); err != nil {
		return nil, err
	}
	var allocations []api.Allocation
	groups, locations := map[cluster.GroupID]*cluster.Group{}, map[cluster.AllocationID][]cluster.AllocationID{}
	err := etcdmember.ReadState(c.mirror, func(s *state.State) error {
		for allocation := range from.scanAllocations(s, &api.AllocationQuery{}, from.key) {
			allocations, groups[allocation.ID.Group] = append(allocations, allocation), s.Groups[allocation.ID.Group]
			for _, data := range s.ListDataAllocations(allocation.ID) {
				locations[allocation.ID], groups[data.ID.Group] = append(locations[allocation.ID], data.ID), s.Groups[data.ID.Group]
			}
		}
		return recovery.DenyName.CheckState(s)
	})
	if err != nil {
		return nil, err
	}
	reported, entries := c.health.CollectGroupUsage(ctx, groups), make([]api.AllocationUsage, len(allocations))
	for index, allocation := range allocations {
		usage := api.ReplicaUsage{FileCount: -1, ByteCount: -1, RetainedBytes: -1, StoredBytes: -1}
		if groupUsage := reported[allocation.ID.Group]; groupUsage != nil {
			usage = groupUsage[allocation.ID.Serial]
		}
		entries[index] = api.AllocationUsage{Name: allocation.Name, CreatedAt: allocation.CreatedAt, ReplicaUsage: usage, GroupCount: 1}
		for _, data := range locations[allocation.ID] {
			entries[index].GroupCount++
			if usage.StoredBytes >= 0 {
				entries[index].StoredBytes += reported[data.Group][data.Serial].StoredBytes
			}
		}
	}
	slices.SortFunc(entries, compareUsage)
	if query.Limit > 0 {
		entries = entries[:min(query.Limit, len(entries))]
	}
	return &entries, nil
}

// compareUsage puts first what takes the most space. The size of the files stands in for stored bytes that are not counted yet.
func compareUsage(a, b api.AllocationUsage) int {
	getSize := func(usage api.AllocationUsage) int64 {
		if usage.StoredBytes < 0 {
			return usage.ByteCount
		}
		return usage.StoredBytes
	}
	return cmp.Or(cmp.Compare(getSize(b), getSize(a)), cmp.Compare(a.Name, b.Name))
}
