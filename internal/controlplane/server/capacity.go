package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
	if !readState(c.mirror, func(s *state) bool { return isChanged(s.nodes[id]) }) {
		return nil
	}
	return c.writer.write(ctx, func(t *transaction) error {
		if stored := t.nodes.get(id); isChanged(stored) {
			updated := *stored
			updated.CapacityBytes = capacityBytes
			t.nodes.put(id, updated)
		}
		return nil
	})
}
