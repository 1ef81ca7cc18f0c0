// Package node serves one storage node's replicas: it authorizes and dispatches
// requests, locks and caches replicas, and holds replies until they are durable.
//
// Like package protocol, it starts no goroutine and reads no clock of its own.
// Requests run on the caller's goroutine unless they need the disk, and the common ones create no timer.
package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/handover"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/wire"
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
	// RunID must be new for each Start.
	RunID cluster.RunID
	// CacheCapacity is the number of replicas that stay loaded. 0 selects the default.
	CacheCapacity int
	Collection    gc.Options
	// WriteLatency, if set, receives the time until each write request is durable.
	WriteLatency *latency.Histogram
	// DiskQueue runs the requests that have missed the caches. The default is a timer without a delay.
	DiskQueue DiskQueue
	// Log, if set, is that of Store. A write that it would block then waits in DiskQueue, without a lock.
	Log WriteLog
}

// Node is safe for concurrent use.
type Node struct {
	id           cluster.NodeID
	runID        cluster.RunID
	startedAt    time.Duration
	env          *wire.Environment
	catalog      host.Catalog
	store        kv.Store
	diskQueue    DiskQueue
	log          WriteLog
	repairer     *repair.Repairer
	collector    *gc.Collector
	handovers    *handover.Agent
	stops        stopTable
	cache        *replicaCache
	writeLatency *latency.Histogram
	// isReady is set once the node has compared its histories with its peers.
	isReady             atomic.Bool
	pendingRecoverCount atomic.Int64
	salvageCount        atomic.Int32
	stagingReports      stagingReports
	reservations        reservations
	deferralBudget      deferralBudget
	runReads            runReads
	watches             watchTable
}

// Start returns a node that serves only its peers' repair until it has compared
// histories with them. The controllers must have confirmed the store, and the
// directory must have any epochs that they raised because it was empty or old.
func Start(config Config) *Node {
	n := &Node{
		id:    config.Node,
		runID: config.RunID,
		env:   config.Environment,
		store: config.Store,
		cache: newReplicaCache(cmp.Or(config.CacheCapacity, defaultCacheCapacity)),

		catalog:      config.Catalog,
		startedAt:    config.Environment.Clock.GetElapsed(),
		writeLatency: cmp.Or(config.WriteLatency, new(latency.Histogram)),
		diskQueue:    config.DiskQueue,
		log:          config.Log,
	}
	if n.diskQueue == nil {
		n.diskQueue = func(_ TaskClass, task func()) { n.env.Clock.AfterFunc(0, task) }
	}
	n.watches.feeds = map[cluster.AllocationID]*watchFeed{}
	n.stops.loadEpochs(n.store)
	n.repairer = repair.New(config.Config, n)
	n.collector = gc.New(config.Config, config.Collection, n, n.repairer)
	n.handovers = handover.New(config.Config, n, n.repairer)
	n.repairer.ObserveAllocation = n.collector.VerifyUsage
	n.collector.Start()
	n.repairer.Start()
	n.handovers.HandleMapChange()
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

// HandleMapChange starts the work that a new map calls for.
func (n *Node) HandleMapChange() {
	n.repairer.HandleMapChange()
	n.handovers.HandleMapChange()
}

// GetCopyProgress returns the state of the node's copy of a slot of the group.
func (n *Node) GetCopyProgress(id cluster.GroupID) handover.Progress {
	return n.handovers.GetProgress(id)
}

// GetRepairer returns the node's repairer, for status and shutdown.
func (n *Node) GetRepairer() *repair.Repairer { return n.repairer }

// GetCollector returns the node's collector, for shutdown.
func (n *Node) GetCollector() *gc.Collector { return n.collector }
