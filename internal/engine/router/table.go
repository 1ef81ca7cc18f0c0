package router

import (
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// entry is the state that a process keeps for one allocation.
type entry struct {
	*coordinator.Coordinator
	// holder is nil until the process has met another writer.
	holder atomic.Pointer[holderHint]
	// congestedUntil is an elapsed time, or 0.
	congestedUntil atomic.Int64
	// versionExpiresAt is the elapsed time from which the known version is too old to forward.
	versionExpiresAt atomic.Int64
	isRecentlyUsed   atomic.Bool
}

// coordinatorTable maps allocations to entries. Eviction needs no reference counts: a
// caller that still holds an evicted coordinator merely competes with its successor for the ballot.
type coordinatorTable struct {
	env      *wire.Environment
	options  coordinator.Options
	capacity int64

	entries    sync.Map // cluster.AllocationID to *entry
	entryCount atomic.Int64
	isEvicting atomic.Bool
}

// getEntry creates the entry if necessary.
func (t *coordinatorTable) getEntry(allocation cluster.AllocationID) *entry {
	stored, isLoaded := t.entries.Load(allocation)
	if !isLoaded {
		created, options := new(entry), t.options
		options.ObserveWriters = func(report wire.HomeReport) {
			now := t.env.Clock.GetElapsed()
			created.recordKnownVersion(now)
			created.recordWriters(report, now)
		}
		created.Coordinator = coordinator.NewCoordinator(t.env, allocation, options)
		stored, isLoaded = t.entries.LoadOrStore(allocation, created)
	}
	found := stored.(*entry)
	if !found.isRecentlyUsed.Load() {
		found.isRecentlyUsed.Store(true)
	}
	if !isLoaded {
		t.countEntry()
	}
	return found
}

func (t *coordinatorTable) countEntry() {
	isFull := t.entryCount.Add(1) > t.capacity
	if isFull && t.isEvicting.CompareAndSwap(false, true) {
		t.env.Clock.AfterFunc(0, t.evictIdleEntries)
	}
}

// evictIdleEntries frees an eighth of the capacity by the second-chance algorithm.
func (t *coordinatorTable) evictIdleEntries() {
	defer t.isEvicting.Store(false)
	for range 2 {
		for allocation, stored := range t.entries.Range {
			if t.entryCount.Load() <= t.capacity-t.capacity/8 {
				return
			}
			candidate := stored.(*entry)
			wasRecentlyUsed := candidate.isRecentlyUsed.Swap(false)
			if !wasRecentlyUsed && candidate.IsIdle() {
				t.entries.Delete(allocation)
				t.entryCount.Add(-1)
			}
		}
	}
}
