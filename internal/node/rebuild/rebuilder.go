// Package rebuild restores the fragments that a node lacks or finds damaged, and names the files that cannot be rebuilt.
// It also decides when a node may erase the fragments of a slot that it has left.
package rebuild

import (
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/catchup"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	rebuildConcurrency = 1024
	releaseConcurrency = 16
)

// Rebuilder restores the fragments of one node. It is safe for concurrent use.
type Rebuilder struct {
	*host.Host
	replicator      *catchup.Replicator
	budget          budget
	isRanking       atomic.Bool
	hasLargeBacklog atomic.Bool
	salvageCount    atomic.Int32
	// pendingOffers maps an allocation to its *atomic.Int32 of unfinished calls of SuspendLossProofsOf.
	pendingOffers sync.Map
	readFailures  readFailures

	rebuilds, damageSearches, releases *scheduler.Queue[cluster.AllocationID]

	// mutex guards the fields below. No other lock is taken while it is held.
	mutex           sync.Mutex
	ranking         ranking
	rebuildStates   map[cluster.AllocationID]*rebuildState
	stalledRebuilds map[cluster.AllocationID]*stalledRebuild
	damageReports   map[cluster.AllocationID][]wire.FragmentAddress
}

// New returns an idle Rebuilder.
func New(node *host.Host, replicator *catchup.Replicator) *Rebuilder {
	env := node.Environment
	r := &Rebuilder{
		Host: node, replicator: replicator,
		rebuildStates:   map[cluster.AllocationID]*rebuildState{},
		stalledRebuilds: map[cluster.AllocationID]*stalledRebuild{},
		damageReports:   map[cluster.AllocationID][]wire.FragmentAddress{},
	}
	r.rebuilds = scheduler.NewQueue(env, rebuildConcurrency, scheduler.MaxBackoff, r.runRebuild)
	r.damageSearches = scheduler.NewQueue(env, 1, scheduler.MaxBackoff, r.runDamageSearch)
	r.releases = scheduler.NewQueue(env, releaseConcurrency, scheduler.MaxBackoff, r.runRelease)
	// Metadata comes first, because it lets the member accept writes again.
	r.rebuilds.Gate = &scheduler.Gate{
		Throttle: r.Throttle, IsPaused: r.Throttle.IsPaused, MustYield: replicator.CatchUps.HasReadyTask, HasResources: r.hasBudget,
	}
	r.rebuilds.GetPriority = r.getRebuildPriority
	return r
}

// ResumeRebuilds must be called at the end of a pause.
func (r *Rebuilder) ResumeRebuilds() { r.rebuilds.Wake() }

// ListRebuilds returns the allocations that have a waiting or running rebuild, in no defined order.
func (r *Rebuilder) ListRebuilds() []cluster.AllocationID { return r.rebuilds.ListKeys() }

// IsRebuilding reports whether the allocation has a rebuild that has not stalled.
func (r *Rebuilder) IsRebuilding(allocation cluster.AllocationID) bool {
	return r.rebuilds.HasTask(allocation) && !r.isStalled(allocation)
}

// HasRepairBacklog reports whether the scrub should yield. Rebuilds that have failed do not count.
func (r *Rebuilder) HasRepairBacklog() bool {
	r.mutex.Lock()
	stalledCount := len(r.stalledRebuilds)
	r.mutex.Unlock()
	return r.replicator.CatchUps.CountProgressingTasks()+r.rebuilds.CountTasks()-stalledCount > minRankedLength
}

// HasAttemptedAllRebuilds reports whether the node lacks only fragments of the group whose rebuild has failed.
func (r *Rebuilder) HasAttemptedAllRebuilds(id cluster.GroupID) bool {
	entries := r.Inventory.GetGroup(id).CopyEntries()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range entries {
		state := r.rebuildStates[entry.Allocation]
		hasFailed := state != nil && state.hasFailedPass.Load()
		if entry.MissingFragments > 0 && !hasFailed {
			return false
		}
	}
	return true
}
