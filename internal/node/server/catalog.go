package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// catalog implements host.Catalog.
type catalog struct {
	lifetime context.Context
	node     cluster.NodeID
	control  *api.Client
	gate     *callbackGate
}

func (c *catalog) GetGroups() (groups []*cluster.Group) {
	for _, group := range c.control.GetMap().Groups {
		if _, isMember := group.FindReplicaSlot(c.node); isMember {
			groups = append(groups, group)
		}
	}
	slices.SortFunc(groups, func(a, b *cluster.Group) int { return cmp.Compare(a.ID, b.ID) })
	return groups
}

func (c *catalog) GetClusterVersion() wire.Version { return c.control.GetMap().ClusterVersion }

func (c *catalog) IsRemoved(id cluster.NodeID) bool { return c.control.GetMap().IsRemoved(id) }

func (c *catalog) ListAllocations(group cluster.GroupID, done func([]cluster.AllocationID, error)) {
	go func() {
		ids, err := c.fetchAllocationIDs(group)
		c.gate.run(func() { done(ids, err) })
	}()
}

func (c *catalog) fetchAllocationIDs(group cluster.GroupID) (ids []cluster.AllocationID, err error) {
	for allocation, err := range c.control.ScanAllocations(c.lifetime, api.AllocationQuery{Group: group}) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, allocation.ID)
	}
	return ids, nil
}
