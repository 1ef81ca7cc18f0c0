package rebuild

import (
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The fetched fragments of all rebuild steps are bounded. Under load, the bound
// limits the queue on the network link, which the throttle's signals cannot see.
const (
	idleBudgetBytes   = 64 << 20
	loadedBudgetBytes = 2 << 20
	// One step rebuilds at most this much, and then yields to other allocations.
	loadedStepStripes       = 32
	maxStepFragmentBytes    = 2 << 20
	loadedStepFragmentBytes = 128 << 10
)

// A node with a hard disk assumes that its sources have one too. Each step then costs them a seek.
const (
	// A loaded step is one operation of a source's queue. An idle one, with its last stripe, stays below maxFetchBytes.
	loadedRunFragmentBytes = 4 << 20
	maxRunFragmentBytes    = 7<<20 + 512<<10
	// runBudgetBytes admits one full step under load. More would only wait in the sources' queues.
	runBudgetBytes = cluster.DataCount * loadedRunFragmentBytes
	// A step counts as at least the bytes that its sources could read during their seeks.
	minRunStepBytes = cluster.DataCount * 1600_000
	// Fragments from minRunFragmentSize are on the hard disks.
	minRunFragmentSize = 17 << 10
	// maxRunWriteBytes keeps a run from delaying the syncs of saves.
	maxRunWriteBytes = 512 << 10
)

// budget counts the bytes that rebuilds hold, from the request until the sync: those of runs, and the others.
type budget struct{ usedBytes, runBytes atomic.Int64 }

func (r *Rebuilder) hasBudget() bool {
	return r.budget.usedBytes.Load() < int64(r.Throttle.SelectLimit(idleBudgetBytes, loadedBudgetBytes)) &&
		r.budget.runBytes.Load() < int64(r.Throttle.SelectLimit(idleBudgetBytes, runBudgetBytes))
}

// acquireBudget returns the function that releases it.
func (r *Rebuilder) acquireBudget(byteCount int, isRun bool) (release func()) {
	counter := &r.budget.usedBytes
	if isRun {
		counter, byteCount = &r.budget.runBytes, max(byteCount, minRunStepBytes)
	}
	counter.Add(int64(byteCount))
	return func() {
		counter.Add(-int64(byteCount))
		r.rebuilds.Wake()
	}
}

// stepLimits ends a step. Its last stripe exceeds the limits of bytes.
type stepLimits struct {
	// stripeCount and byteCount apply to the fragments that the sources have on flash.
	stripeCount, byteCount int
	// runByteCount applies to all fragments of a step that has others. It is 0 without hard disks.
	runByteCount int
}

func (l *stepLimits) isInRun(fragmentSize int) bool {
	return l.runByteCount > 0 && fragmentSize >= minRunFragmentSize
}

func (r *Rebuilder) getStepLimits() (limits stepLimits) {
	// StoreRebuilt refuses a step that exceeds the store's budget.
	storeLimit := max(r.Store.GetMetadataBudget()/2, 1)
	limits.stripeCount = r.Throttle.SelectLimit(wire.MaxRebuiltStripes, loadedStepStripes)
	limits.byteCount = int(min(int64(r.Throttle.SelectLimit(maxStepFragmentBytes, loadedStepFragmentBytes)), storeLimit))
	if r.HardDisk != nil {
		limits.runByteCount = int(min(int64(r.Throttle.SelectLimit(maxRunFragmentBytes, loadedRunFragmentBytes)), storeLimit))
	}
	return limits
}
