package node

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// WithReplica implements repair.Replicas.
func (n *Node) WithReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	entry, status := n.lockMemberOrIncoming(allocation, 0)
	if status != wire.StatusOK {
		return false
	}
	isStopped := n.IsStopped(entry.group)
	if !isStopped {
		use(entry.replica)
	}
	n.unlockReplica(entry)
	return !isStopped
}

// lockReplica returns the loaded and locked replica with StatusOK, if the node
// is a member by a map that has at least the sender's epoch, and has not stopped.
func (n *Node) lockReplica(allocation cluster.AllocationID, epoch cluster.Epoch) (*cacheEntry, wire.Status) {
	entry, status := n.lockMemberOrIncoming(allocation, epoch)
	if status == wire.StatusOK && (entry.group.Incoming.Node == n.id || n.IsStopped(entry.group)) {
		// The handover may have ended, so this node's map may be older than the sender's.
		entry.mutex.Unlock()
		n.env.Directory.RequestRefresh()
		return nil, wire.StatusNotMember
	}
	return entry, status
}

// lockMemberOrIncoming is lockReplica, but also for a slot that the node has yet to take, or for which it has stopped.
func (n *Node) lockMemberOrIncoming(allocation cluster.AllocationID, epoch cluster.Epoch) (*cacheEntry, wire.Status) {
	entry := n.cache.lockEntry(allocation)
	// The map is read under the lock, so a replica never returns to an older membership.
	group := n.env.Directory.GetGroup(allocation.Group)
	if group == nil || group.Epoch < max(epoch, allocation.CreationEpoch) {
		entry.mutex.Unlock()
		n.env.Directory.RequestRefresh()
		return nil, wire.StatusNotReady
	}
	if group != entry.group && !n.applyMembership(entry, group) {
		entry.mutex.Unlock()
		return nil, wire.StatusNotMember
	}
	return entry, wire.StatusOK
}

// applyMembership loads or updates the replica, and reports whether the node is a member of group, or incoming.
func (n *Node) applyMembership(entry *cacheEntry, group *cluster.Group) bool {
	membership, isMember := repair.GetMembership(group, n.id)
	if !isMember {
		return false
	}
	if entry.replica == nil {
		entry.replica = replica.LoadReplica(n.store, entry.allocation, membership)
	} else {
		// A parked read must not be answered from a replica that the new membership has erased.
		for _, read := range entry.parkedReads {
			n.finishParkedRead(entry.replica, &read)
		}
		entry.parkedReads = nil
		entry.replica.SetMembership(membership)
	}
	// A change of slot erases the replica, also while it loads.
	entry.group, entry.summary = group, repair.Summarize(entry.replica.GetHeader())
	n.repairer.ObserveReplica(entry.allocation, &entry.summary)
	n.collector.ObserveReplica(entry.allocation, entry.replica.GetHeader())
	return true
}

// unlockReplica first acts on what has changed under the lock.
func (n *Node) unlockReplica(entry *cacheEntry) {
	if len(entry.parkedReads) > 0 && entry.replica.GetCommitted().Version != entry.summary.Committed.Version {
		n.answerParkedReads(entry)
	}
	if summary := repair.Summarize(entry.replica.GetHeader()); summary != entry.summary {
		if summary.Committed.Version != entry.summary.Committed.Version {
			n.collector.ObserveReplica(entry.allocation, entry.replica.GetHeader())
		}
		entry.summary = summary
		n.repairer.ObserveReplica(entry.allocation, &entry.summary)
	}
	entry.mutex.Unlock()
}
