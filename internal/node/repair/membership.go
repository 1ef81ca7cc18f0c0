package repair

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// GetMembership returns the node's entry in group, and whether it has one.
//
// An incoming node repairs its slot as a member does, and so copies each fragment
// from the slot's member. Its JoinEpoch is 0.
func GetMembership(group *cluster.Group, node cluster.NodeID) (replica.Membership, bool) {
	slot, isFound := group.FindReplicaSlot(node)
	if !isFound || group.Incoming.Node == node {
		return replica.Membership{Slot: slot}, isFound
	}
	member := group.Members[slot]
	return replica.Membership{Slot: slot, JoinEpoch: member.JoinEpoch, HandoverEpoch: member.HandoverEpoch}, true
}

// loadReplicas applies the node's membership to each stored replica of the group. That converts those
// of another slot, and shows the others to the collector.
func (r *Repairer) loadReplicas(id cluster.GroupID) {
	for _, entry := range r.inventory.getGroup(id).copyEntries() {
		r.replicas.WithReplica(entry.allocation, func(*replica.Replica) {})
	}
}

// forgetOtherGroups makes a later membership in a group that is not in groups start afresh.
func (r *Repairer) forgetOtherGroups(groups []*cluster.Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.memberships, func(id cluster.GroupID, _ replica.Membership) bool {
		return !slices.ContainsFunc(groups, func(group *cluster.Group) bool { return group.ID == id })
	})
}
