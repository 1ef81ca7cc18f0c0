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

// EraseReplica deletes a replica of a group that the node has left, and otherwise does nothing.
// It reports false if reads are still parked on the replica, and the caller should try again.
func (n *Node) EraseReplica(allocation cluster.AllocationID, slot cluster.Slot) bool {
	entry := n.cache.lockEntry(allocation)
	defer entry.mutex.Unlock()
	// The map is read under the lock, so a replica that a new membership has used is never erased.
	return !n.HasLeft(allocation.Group) || n.eraseLocked(entry, slot, (*replica.Replica).Erase)
}

// PurgeReplica implements host.Replicas.
func (n *Node) PurgeReplica(allocation cluster.AllocationID, slot cluster.Slot) bool {
	entry := n.cache.lockEntry(allocation)
	defer entry.mutex.Unlock()
	return n.eraseLocked(entry, slot, (*replica.Replica).Purge)
}

func (n *Node) eraseLocked(entry *cacheEntry, slot cluster.Slot, erase func(*replica.Replica)) bool {
	if len(entry.parkedReads) > 0 {
		return false
	}
	entry.runRewrite(func() {
		if entry.replica == nil {
			entry.replica = replica.LoadReplica(n.store, entry.allocation, replica.Membership{Slot: slot})
		}
		erase(entry.replica)
	})
	entry.group, entry.summary = nil, inventory.Summary{}
	n.repairer.ObserveReplica(entry.allocation, &entry.summary)
	return true
}
