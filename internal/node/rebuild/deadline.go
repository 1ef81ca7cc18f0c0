package rebuild

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// rebuildDeadlines is indexed by the number of further members that an allocation can lose.
var rebuildDeadlines = [...]time.Duration{20 * time.Minute, 90 * time.Minute, 6 * time.Hour, 24 * time.Hour}

const (
	// overdueDivisor leaves a late rebuild a fraction of its deadline, so that its rate stays finite.
	overdueDivisor = 8
	// A backlog from minRankedBytes is ranked however few allocations it has, because their deadlines depend on that.
	minRankedBytes = 1 << 30
	// minMeasuredCount missing fragments are worth a scan for their size.
	minMeasuredCount = 64
)

// workSize is an amount of missing fragments.
type workSize struct{ fragmentCount, byteCount int64 }

// getCost takes the number of fragments that are fetched for each one.
func (w workSize) getCost(sourceCount int) time.Duration {
	return time.Duration(w.fragmentCount)*scheduler.FragmentRepairCost + time.Duration(w.byteCount*int64(sourceCount))*scheduler.ByteCost
}

// measureWork reads a snapshot, without a lock. It costs under 1% of the rebuild that it measures.
func measureWork(store kv.Store, allocation cluster.AllocationID) (work workSize) {
	snapshot := store.NewSnapshot()
	defer snapshot.Close()
	for missing := range replica.ScanMissingBlobs(snapshot, allocation, cluster.UniqueID{}) {
		work.fragmentCount += int64(missing.FragmentCount)
		work.byteCount += missing.Size / int64(max(erasure.CountStripes(missing.Size), 1)) * int64(missing.FragmentCount) / cluster.DataCount
	}
	return work
}

// pendingRebuild is one allocation's part of the backlog.
type pendingRebuild struct {
	workSize
	// remainingTime is 0 for a handover, which has no deadline.
	remainingTime time.Duration
}

// listPendingRebuilds omits those that keep failing. It reads only memory.
func (r *Rebuilder) listPendingRebuilds() (pending []pendingRebuild) {
	now, allocations := r.Environment.Clock.GetElapsed(), r.rebuilds.ListKeys()
	slices.SortFunc(allocations, cluster.AllocationID.Compare)
	for _, allocation := range slices.DeleteFunc(allocations, r.isStalled) {
		entry, measured, age := r.Inventory.GetEntry(allocation), workSize{}, time.Duration(0)
		r.mutex.Lock()
		deadline := rebuildDeadlines[max(r.countSurvivors(allocation)-cluster.DataCount, 0)]
		if state := r.rebuildStates[allocation]; state != nil {
			measured, age = state.remainingWork, now-state.creationTime
		}
		r.mutex.Unlock()
		next := pendingRebuild{workSize: workSize{fragmentCount: int64(entry.MissingFragments)}}
		if measured.fragmentCount > 0 && measured.byteCount > 0 {
			next.byteCount = next.fragmentCount * (measured.byteCount / measured.fragmentCount)
		} else {
			meanSize := entry.Usage.EstimateSlotBytes() / max(entry.Usage.FileCount, next.fragmentCount, 1)
			next.byteCount = next.fragmentCount * min(meanSize, erasure.MaxFragmentSize)
		}
		if !r.IsIncoming(allocation.Group) {
			next.remainingTime = max(deadline-age, deadline/overdueDivisor)
		}
		pending = append(pending, next)
	}
	return pending
}

// EstimateMissingBytes returns the size of the fragments that the node lacks, except in allocations whose rebuild keeps failing.
func (r *Rebuilder) EstimateMissingBytes() (byteCount int64) {
	for _, pending := range r.listPendingRebuilds() {
		byteCount += pending.byteCount
	}
	return byteCount
}

// UpdateDeadlines gives the throttle the share at which each rebuild meets its deadline. It must be called periodically.
func (r *Rebuilder) UpdateDeadlines() {
	share, byteCount := 0.0, int64(0)
	for _, pending := range r.listPendingRebuilds() {
		if byteCount += pending.byteCount; pending.remainingTime > 0 {
			share += float64(pending.getCost(cluster.DataCount)) / float64(pending.remainingTime)
		}
	}
	r.Throttle.SetDeadlineShare(share)
	if r.hasLargeBacklog.Store(byteCount >= minRankedBytes); byteCount >= minRankedBytes {
		r.startRanking()
	}
}
