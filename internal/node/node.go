// Package node serves one storage node's replicas: it authorizes and dispatches
// requests, locks and caches replicas, and holds replies until they are durable.
//
// Like package protocol, it starts no goroutine and reads no clock of its own.
// Requests run on the caller's goroutine, and the common ones create no timer.
package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/collection"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/latency"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/repair"
)

const (
	defaultCacheCapacity = 32768
	// startTimeout bounds the wait for peers at start-up. A member that is behind is safe, so a hung peer must not keep it out.
	startTimeout      = time.Second
	startPollInterval = 5 * time.Millisecond
)

// Config holds the dependencies of a Node.
type Config struct {
	repair.Config
	// CacheCapacity is the number of replicas that stay loaded. 0 selects the default.
	CacheCapacity int
	Collection    collection.Options
	// WriteLatency, if set, receives the time until each write request is durable.
	WriteLatency *latency.Histogram
}

// Node is safe for concurrent use.
type Node struct {
	id           cluster.NodeID
	env          *protocol.Environment
	store        kv.Store
	repairer     *repair.Repairer
	collector    *collection.Collector
	cache        *replicaCache
	writeLatency *latency.Histogram
	// isReady is set once the node has compared its histories with its peers.
	isReady             atomic.Bool
	pendingRecoverCount atomic.Int64
}

// Start returns a node that serves only its peers' repair until it has compared
// histories with them. The controllers must have confirmed the store, and the
// directory must have any epochs that they raised because it was empty or old.
func Start(config Config) *Node {
	n := &Node{
		id:    config.Node,
		env:   config.Environment,
		store: config.Store,
		cache: newReplicaCache(cmp.Or(config.CacheCapacity, defaultCacheCapacity)),

		writeLatency: cmp.Or(config.WriteLatency, new(latency.Histogram)),
	}
	n.repairer = repair.New(config.Config, n)
	n.collector = collection.New(config.Config, config.Collection, n)
	n.collector.Start()
	n.repairer.Start()
	n.pollReadiness(n.env.Clock.GetElapsed() + startTimeout)
	return n
}

func (n *Node) pollReadiness(deadline time.Duration) {
	if n.repairer.IsCaughtUp() || n.env.Clock.GetElapsed() >= deadline {
		n.isReady.Store(true)
		return
	}
	n.env.Clock.AfterFunc(startPollInterval, func() { n.pollReadiness(deadline) })
}

// IsReady reports whether the node answers clients.
func (n *Node) IsReady() bool { return n.isReady.Load() }

// GetRepairer returns the node's repairer, for map changes, status and shutdown.
func (n *Node) GetRepairer() *repair.Repairer { return n.repairer }

// GetCollector returns the node's collector, for shutdown.
func (n *Node) GetCollector() *collection.Collector { return n.collector }

// WithReplica implements repair.Replicas.
func (n *Node) WithReplica(allocation cluster.AllocationID, use func(*protocol.Replica)) bool {
	entry, status := n.lockMemberOrIncoming(allocation, 0)
	if status != protocol.StatusOK {
		return false
	}
	use(entry.replica)
	n.unlockReplica(entry)
	return true
}

// lockReplica returns the loaded and locked replica with StatusOK, if the node
// is a member by a map that has at least the sender's epoch.
func (n *Node) lockReplica(allocation cluster.AllocationID, epoch cluster.Epoch) (*cacheEntry, protocol.Status) {
	entry, status := n.lockMemberOrIncoming(allocation, epoch)
	if status == protocol.StatusOK && entry.group.Incoming.Node == n.id {
		// The sender has a map in which the node is a member, so this node's map may be the older one.
		entry.mutex.Unlock()
		n.env.Directory.RequestRefresh()
		return nil, protocol.StatusNotMember
	}
	return entry, status
}

// lockMemberOrIncoming is lockReplica for repair, which also works on a slot that the node has yet to take.
func (n *Node) lockMemberOrIncoming(allocation cluster.AllocationID, epoch cluster.Epoch) (*cacheEntry, protocol.Status) {
	entry := n.cache.lockEntry(allocation)
	// The map is read under the lock, so a replica never returns to an older membership.
	group := n.env.Directory.GetGroup(allocation.Group)
	if group == nil || group.Epoch < max(epoch, allocation.CreationEpoch) {
		entry.mutex.Unlock()
		n.env.Directory.RequestRefresh()
		return nil, protocol.StatusNotReady
	}
	if group != entry.group && !n.applyMembership(entry, group) {
		entry.mutex.Unlock()
		return nil, protocol.StatusNotMember
	}
	return entry, protocol.StatusOK
}

// applyMembership loads or updates the replica, and reports whether the node is a member of group, or incoming.
func (n *Node) applyMembership(entry *cacheEntry, group *cluster.Group) bool {
	membership, isMember := repair.GetMembership(group, n.id)
	if !isMember {
		return false
	}
	if entry.replica == nil {
		entry.replica = protocol.LoadReplica(n.store, entry.allocation, membership)
	} else {
		// A parked read must not be answered from a replica that the new membership has erased.
		for _, read := range entry.parkedReads {
			read.finishReply(entry.replica)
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
