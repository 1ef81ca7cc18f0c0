// Package coordinators holds the protocol coordinators of one process, and
// gives their callback interface a blocking form.
package coordinators

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// DefaultCapacity holds every allocation of a large cluster, because an evicted coordinator's next write costs a takeover.
const DefaultCapacity = 128 << 10

// Entry is the state that a process keeps for one allocation.
type Entry struct {
	*coordinator.Coordinator
	// These elapsed times, each 0 until it is first set, are the routing state of package forward.
	WrittenAt, PreemptedAt, ForwardUntil, SubstituteAfter, CongestedUntil atomic.Int64

	isRecentlyUsed atomic.Bool
}

// Table maps allocations to coordinators. It is safe for concurrent use.
//
// Eviction needs no reference counts: a caller that still holds an evicted
// coordinator merely competes with its successor for the ballot.
type Table struct {
	env      *wire.Environment
	capacity int64

	entries       sync.Map // cluster.AllocationID to *Entry
	entryCount    atomic.Int64
	evictionMutex sync.Mutex
}

// NewTable returns a table that evicts idle coordinators when it has more than capacity.
func NewTable(env *wire.Environment, capacity int) *Table {
	return &Table{env: env, capacity: int64(capacity)}
}

// GetEntry returns the allocation's entry, which it creates if necessary.
func (t *Table) GetEntry(allocation cluster.AllocationID) *Entry {
	stored, isLoaded := t.entries.Load(allocation)
	if !isLoaded {
		created := &Entry{Coordinator: coordinator.NewCoordinator(t.env, allocation, coordinator.Options{})}
		stored, isLoaded = t.entries.LoadOrStore(allocation, created)
	}
	entry := stored.(*Entry)
	if !entry.isRecentlyUsed.Load() {
		entry.isRecentlyUsed.Store(true)
	}
	if !isLoaded && t.entryCount.Add(1) > t.capacity && t.evictionMutex.TryLock() {
		go t.evictIdleEntries()
	}
	return entry
}

// evictIdleEntries frees an eighth of the capacity by the second-chance algorithm. It releases evictionMutex.
func (t *Table) evictIdleEntries() {
	defer t.evictionMutex.Unlock()
	for range 2 {
		for allocation, stored := range t.entries.Range {
			if t.entryCount.Load() <= t.capacity-t.capacity/8 {
				return
			}
			if entry := stored.(*Entry); !entry.isRecentlyUsed.Swap(false) && entry.IsIdle() {
				t.entries.Delete(allocation)
				t.entryCount.Add(-1)
			}
		}
	}
}

// outcome carries the arguments of a callback to the goroutine that waits for it.
type outcome[Value any] struct {
	value Value
	err   error
}

// ReadQuorum is Coordinator.Read until ctx ends.
func (e *Entry) ReadQuorum(ctx context.Context, options coordinator.ReadOptions) (*coordinator.ReadResult, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	done := make(chan outcome[*coordinator.ReadResult], 1)
	e.Read(options, func(result *coordinator.ReadResult, err error) { done <- outcome[*coordinator.ReadResult]{result, err} })
	select {
	case ended := <-done:
		return ended.value, ended.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// SubmitAndWait is Coordinator.Submit until ctx ends. After any error, the caller checks submission.MayBeApplied.
func (e *Entry) SubmitAndWait(ctx context.Context, submission *coordinator.Submission) (history.Result, error) {
	done := make(chan outcome[history.Result], 1)
	e.Submit(submission, func(result history.Result, err error) { done <- outcome[history.Result]{result, err} })
	var ended outcome[history.Result]
	select {
	case ended = <-done:
	case <-ctx.Done():
		if e.Withdraw(submission) {
			return history.Result{}, ctx.Err()
		}
		ended = <-done
	}
	return ended.value, ended.err
}
