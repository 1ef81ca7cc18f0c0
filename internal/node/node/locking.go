package node

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// WithReplica implements host.Replicas.
func (n *Node) WithReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	return n.withEntry(allocation, func(entry *cacheEntry) { use(entry.replica) })
}

// RewriteReplica implements host.Replicas.
func (n *Node) RewriteReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	return n.withEntry(allocation, func(entry *cacheEntry) { entry.runRewrite(func() { use(entry.replica) }) })
}

// RetryOnReplica implements host.Replicas.
func (n *Node) RetryOnReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	return n.retryInBackground(allocation, n.isRunning, use)
}

func (n *Node) isRunning(group *cluster.Group) bool { return !n.IsStopped(group) }

func (n *Node) withEntry(allocation cluster.AllocationID, use func(*cacheEntry)) bool {
	entry := n.lockInBackground(allocation, n.isRunning)
	if entry == nil {
		return false
	}
	use(entry)
	n.unlockReplica(entry)
	return true
}

// retryInBackground is a request's sequence of attempts and prefetches, for a caller that may wait for the disk itself.
func (n *Node) retryInBackground(allocation cluster.AllocationID, isUsable func(*cluster.Group) bool, use func(*replica.Replica)) bool {
	for a := inlineAttempt + 1; ; a++ {
		entry := n.lockInBackground(allocation, isUsable)
		if entry == nil {
			return false
		}
		isCached := a.tryLocked(entry, func() { use(entry.replica) })
		n.unlockReplica(entry)
		if isCached {
			return true
		}
		n.prefetchReplica(allocation, use)
	}
}

// lockInBackground is lockMemberOrIncoming for a caller that may wait for the disk. It returns nil unless isUsable accepts the group.
func (n *Node) lockInBackground(allocation cluster.AllocationID, isUsable func(*cluster.Group) bool) *cacheEntry {
	for a := inlineAttempt + 1; ; a++ {
		entry, status := n.loadOrUnlock(n.cache.lockEntry(allocation), 0, a)
		switch {
		case status == statusDeferred:
			n.prefetchReplica(allocation, func(*replica.Replica) {})
		case status == wire.StatusOK && !isUsable(entry.group):
			n.unlockReplica(entry)
			return nil
		default:
			return entry
		}
	}
}

// lockReplica returns the loaded and locked replica with StatusOK, if the node
// is a member by a map that has at least the sender's epoch, and has not stopped.
func (n *Node) lockReplica(allocation cluster.AllocationID, epoch cluster.Epoch, a attempt) (*cacheEntry, wire.Status) {
	return waitForReadersOf(n.lockBesideReaders(allocation, epoch, a))
}

func waitForReadersOf(entry *cacheEntry, status wire.Status) (*cacheEntry, wire.Status) {
	if status == wire.StatusOK {
		entry.waitForReaders()
	}
	return entry, status
}

// lockBesideReaders is lockReplica for a caller that calls waitForReaders before it changes the committed state.
func (n *Node) lockBesideReaders(allocation cluster.AllocationID, epoch cluster.Epoch, a attempt) (*cacheEntry, wire.Status) {
	entry, status := n.lockAndLoad(allocation, epoch, a)
	if status == wire.StatusOK && (entry.group.Incoming.Node == n.id || n.IsStopped(entry.group)) {
		// The handover may have ended, so this node's map may be older than the sender's.
		entry.mutex.Unlock()
		n.env.Directory.RequestRefresh()
		return nil, wire.StatusNotMember
	}
	if status == wire.StatusOK && entry.replica.GetHeader().Installing {
		// The sender's quorum may need this member, which answers nothing until then.
		n.repairer.ExpediteStateTransfer(allocation)
	}
	return entry, status
}

// lockMemberOrIncoming is lockReplica, but also for a slot that the node has yet to take, or for which it has stopped.
func (n *Node) lockMemberOrIncoming(allocation cluster.AllocationID, epoch cluster.Epoch, a attempt) (*cacheEntry, wire.Status) {
	return waitForReadersOf(n.lockAndLoad(allocation, epoch, a))
}

func (n *Node) lockAndLoad(allocation cluster.AllocationID, epoch cluster.Epoch, a attempt) (*cacheEntry, wire.Status) {
	entry := n.cache.lockEntryIf(allocation, false)
	if entry == nil {
		return nil, wire.StatusNotReady
	}
	return n.loadOrUnlock(entry, epoch, a)
}

// loadOrUnlock returns the locked entry with its replica and StatusOK. With any other status, it unlocks entry and returns nil.
func (n *Node) loadOrUnlock(entry *cacheEntry, epoch cluster.Epoch, a attempt) (*cacheEntry, wire.Status) {
	// The map is read under the lock, so a replica never returns to an older membership.
	group := n.env.Directory.GetGroup(entry.allocation.Group)
	if group == nil || group.Epoch < max(epoch, entry.allocation.CreationEpoch) {
		entry.mutex.Unlock()
		n.env.Directory.RequestRefresh()
		return nil, wire.StatusNotReady
	}
	if group != entry.group {
		entry.waitForReaders()
		status := n.applyMembership(entry, group, a)
		if status != wire.StatusOK {
			entry.mutex.Unlock()
			return nil, status
		}
	}
	return entry, wire.StatusOK
}

// applyMembership loads or updates the replica, if the node is a member of group, or incoming.
func (n *Node) applyMembership(entry *cacheEntry, group *cluster.Group, a attempt) wire.Status {
	membership, isMember := host.GetMembership(group, n.id)
	if !isMember {
		return wire.StatusNotMember
	}
	wasLoaded := entry.replica != nil
	if !wasLoaded {
		entry.replica = replica.TryLoadReplica(n.store, entry.allocation, membership.Slot)
	}
	if entry.replica == nil {
		if a < blockingAttempt {
			return statusDeferred
		}
		entry.replica = replica.LoadStoredReplica(n.store, entry.allocation, membership.Slot)
	}
	entry.replica.SetTruncated(n.repairer.IsTruncated(entry.allocation))
	// A parked read must not be answered from a replica that the new membership has erased.
	for _, read := range entry.parkedReads {
		n.finishParkedRead(entry, read)
	}
	entry.parkedReads = nil
	if membership.Slot == entry.replica.GetHeader().Slot {
		entry.replica.SetMembership(membership)
	} else {
		entry.runRewrite(func() { entry.replica.SetMembership(membership) })
		n.repairer.ObserveSlotChange(entry.allocation)
	}
	entry.replica.RaisePromiseToEpoch(group.Epoch)
	if !wasLoaded {
		entry.replica.StartReplyLog(max(n.startedAt, entry.changedAt))
	}
	n.recordReplies(entry)
	// A change of slot rewrites the replica, also while it loads.
	entry.group, entry.summary = group, inventory.Summarize(entry.replica.GetHeader())
	n.repairer.ObserveReplica(entry.allocation, &entry.summary)
	n.collector.ObserveReplica(entry.allocation, entry.replica.GetHeader())
	return wire.StatusOK
}

// unlockReplica first acts on what has changed under the lock.
func (n *Node) unlockReplica(entry *cacheEntry) {
	n.recordReplies(entry)
	if len(entry.parkedReads) > 0 && entry.replica.GetCommitted().Version != entry.summary.Committed.Version {
		n.answerParkedReads(entry)
	}
	if summary := inventory.Summarize(entry.replica.GetHeader()); summary != entry.summary {
		if summary.Committed.Version != entry.summary.Committed.Version {
			n.collector.ObserveReplica(entry.allocation, entry.replica.GetHeader())
			n.notifyWatches(entry.allocation)
		}
		entry.summary = summary
		n.repairer.ObserveReplica(entry.allocation, &entry.summary)
	}
	if entry.replica.IsTruncated() {
		n.repairer.ObserveTruncation(entry.allocation)
	}
	entry.mutex.Unlock()
}
