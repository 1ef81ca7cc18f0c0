// Package host gives background work access to its node: the replicas, their inventory, the peers and the throttle.
package host

import (
	"log/slog"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Catalog is what repair needs from the controllers beyond wire.Directory.
type Catalog interface {
	// GetGroups returns the groups of which the node is a member or the incoming node, in order of ID.
	GetGroups() []*cluster.Group
	// GetClusterVersion returns that of the node's map. The node has stored it durably.
	GetClusterVersion() wire.Version
	// IsRemoved reports whether the node was removed from the cluster, which is final.
	IsRemoved(cluster.NodeID) bool
	// ListAllocations does not block, and later calls done with all of the group's allocations.
	ListAllocations(group cluster.GroupID, done func([]cluster.AllocationID, error))
}

// Host is one node, as its background work sees it. It is safe for concurrent use.
type Host struct {
	Node        cluster.NodeID
	Environment *wire.Environment
	Store       kv.Store
	Catalog     Catalog
	Logger      *slog.Logger
	Replicas    Replicas
	Inventory   *inventory.Inventory
	Throttle    *scheduler.Throttle
	Progress    *scheduler.Progress
	// HardDisk is the result of FindHardDisk.
	HardDisk kv.BulkStore

	batcher              batcher
	repairShare          repairShare
	requestedDiskPercent atomic.Uint32
}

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

// FindMembership returns the group and this node's slot in it, or nil if the node is neither a member nor incoming, or has stopped.
func (h *Host) FindMembership(id cluster.GroupID) (*cluster.Group, cluster.Slot) {
	if group := h.Environment.Directory.GetGroup(id); group != nil {
		if slot, isMember := group.FindReplicaSlot(h.Node); isMember && !h.Replicas.IsStopped(group) {
			return group, slot
		}
	}
	return nil, 0
}

// IsIncoming reports whether the node copies a slot of the group for a handover.
func (h *Host) IsIncoming(id cluster.GroupID) bool {
	group := h.Environment.Directory.GetGroup(id)
	return group != nil && group.Incoming.Node == h.Node
}

// VisitAllEntries visits the replicas of the node's groups, with the inventory locked.
func (h *Host) VisitAllEntries(visit func(*inventory.Entry)) {
	for _, group := range h.Catalog.GetGroups() {
		h.Inventory.GetGroup(group.ID).VisitEntries(visit)
	}
}
