package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// capacityChangeDivisor ignores changes of up to 1%, because the size of a filesystem in a shared pool varies constantly.
const capacityChangeDivisor = 100

// updateCapacity stores the capacity of a node whose filesystem has changed its size since the registration.
func (c *controller) updateCapacity(ctx context.Context, id cluster.NodeID, capacityBytes int64) error {
	isChanged := func(node *cluster.Node) bool {
		if node == nil || node.State == cluster.NodeRemoved || capacityBytes <= 0 {
			return false
		}
		return max(capacityBytes-node.CapacityBytes, node.CapacityBytes-capacityBytes) > node.CapacityBytes/capacityChangeDivisor
	}
	if !etcdmember.ReadState(c.mirror, func(s *state.State) bool { return isChanged(s.Nodes[id]) }) {
		return nil
	}
	return c.writer.Write(ctx, func(t *state.Transaction) error {
		if stored := t.Nodes.Get(id); isChanged(stored) {
			updated := *stored
			updated.CapacityBytes = capacityBytes
			t.Nodes.Put(id, updated)
		}
		return nil
	})
}
