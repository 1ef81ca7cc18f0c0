package repair

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

// GetMembership returns the node's entry in group, and whether it has one.
//
// An incoming node repairs its slot as a member does, and so copies each fragment
// from the slot's member. Its JoinEpoch is 0. It receives no Accept, so it is still
// not admitted when it takes the slot.
func GetMembership(group *cluster.Group, node cluster.NodeID) (protocol.Membership, bool) {
	slot, isFound := group.FindReplicaSlot(node)
	if !isFound || group.Incoming.Node == node {
		return protocol.Membership{Slot: slot}, isFound
	}
	return protocol.Membership{Slot: slot, JoinEpoch: group.Members[slot].JoinEpoch}, true
}

// prepareIncomingSlot loads the replicas that remain from an earlier membership,
// which erases those of another slot, and then copies what the members have.
func (r *Repairer) prepareIncomingSlot(id cluster.GroupID) {
	var allocations []cluster.AllocationID
	r.inventory.getGroup(id).visitEntries(func(entry *inventoryEntry) { allocations = append(allocations, entry.allocation) })
	for _, allocation := range allocations {
		r.replicas.WithReplica(allocation, func(*protocol.Replica) {})
	}
	r.comparisons.add(id, 0)
}

// isCopying reports whether the node is incoming in the group, and still lacks fragments that it knows of.
// Periodic comparisons wait meanwhile, or a copy that is slower than the writes would never end.
// Once the node has the slot, it receives new writes directly, so the rest of its backlog is finite.
func (r *Repairer) isCopying(id cluster.GroupID) (isCopying bool) {
	if r.isIncoming(id) {
		r.inventory.getGroup(id).visitEntries(func(entry *inventoryEntry) { isCopying = isCopying || entry.missingFragments > 0 })
	}
	return isCopying
}

// forgetOtherGroups makes a later membership in a group that is not in groups start afresh.
func (r *Repairer) forgetOtherGroups(groups []*cluster.Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.memberships, func(id cluster.GroupID, _ protocol.Membership) bool {
		return !slices.ContainsFunc(groups, func(group *cluster.Group) bool { return group.ID == id })
	})
}
