package node

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// HasLeft reports whether the node is neither a member of the group, nor a former member, nor incoming.
func (n *Node) HasLeft(id cluster.GroupID) bool {
	group := n.env.Directory.GetGroup(id)
	return group == nil || !slices.Contains(group.GetNodes(), n.id)
}

// EraseReplica deletes the next keys of a replica of a group that the node has left, and otherwise does nothing.
// It reports false if keys remain or reads are still parked on the replica, and the caller should call it again.
func (n *Node) EraseReplica(allocation cluster.AllocationID, slot cluster.Slot) (isErased bool) {
	entry := n.cache.lockEntry(allocation)
	defer entry.mutex.Unlock()
	// The map is read under the lock, so a replica that a new membership has used is never erased.
	if !n.HasLeft(allocation.Group) {
		return true
	}
	if len(entry.parkedReads) > 0 {
		return false
	}
	entry.runRewrite(func() {
		if entry.replica == nil {
			entry.replica = replica.LoadReplica(n.store, allocation, replica.Membership{Slot: slot})
		}
		isErased = entry.replica.AdvanceErasure()
	})
	entry.group, entry.summary = nil, inventory.Summary{}
	n.repairer.ObserveReplica(allocation, &entry.summary)
	return isErased
}
