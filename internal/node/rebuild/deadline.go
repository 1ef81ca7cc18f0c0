package rebuild

import (
	"math"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// rebuildDeadlines is indexed by the number of further members that an allocation can lose: journal/rebuild-on-hard-disks.md.
var rebuildDeadlines = [...]time.Duration{20 * time.Minute, 90 * time.Minute, 6 * time.Hour, 24 * time.Hour}

const (
	// overdueDivisor leaves a late rebuild a fraction of its deadline, so that its rate stays finite.
	overdueDivisor = 8
	// A backlog from minRankedBytes is ranked however few allocations it has, because their deadlines depend on that.
	minRankedBytes = 1 << 30
	// runBytesPerSecond is what a hard disk reads with one seek for each step.
	runBytesPerSecond = 145e6
)

// estimateMissingBytes takes the missing fragments for the allocation's mean.
func estimateMissingBytes(entry *inventory.Entry) int64 {
	count := int64(entry.MissingFragments)
	return count * min(entry.Usage.EstimateSlotBytes()/max(entry.Usage.FileCount, count, 1), erasure.MaxFragmentSize)
}

func getRebuildCost(fragmentCount, fetchedBytes int64) time.Duration {
	return time.Duration(fragmentCount)*scheduler.FragmentRepairCost + time.Duration(fetchedBytes)*scheduler.ByteCost
}

// UpdateDeadlines computes the rate at which each rebuild meets its deadline. That raises the floor of this node's throttle,
// and the share of their disks that it asks of its sources. It must be called periodically, and reads only memory.
func (r *Rebuilder) UpdateDeadlines() {
	allocations := r.rebuilds.ListKeys()
	slices.SortFunc(allocations, cluster.AllocationID.Compare) // A sum of floats depends on its order.
	var coreShare, fetchRate float64
	var totalBytes int64
	for _, allocation := range allocations {
		// A handover's slot still has its member, and a rebuild that keeps failing gains nothing from speed.
		if r.IsIncoming(allocation.Group) || r.isStalled(allocation) {
			continue
		}
		entry, remainingTime := r.Inventory.GetEntry(allocation), r.getRemainingTime(allocation)
		missingBytes := estimateMissingBytes(&entry)
		totalBytes += missingBytes
		coreShare += float64(getRebuildCost(int64(entry.MissingFragments), missingBytes*cluster.DataCount)) / float64(remainingTime)
		fetchRate += float64(missingBytes*cluster.DataCount) / remainingTime.Seconds()
	}
	r.Throttle.SetDeadlineShare(coreShare)
	// When a rack is rebuilt, each source serves as much as each target fetches.
	r.SetRequestedDiskPercent(uint8(min(math.Ceil(100*fetchRate/runBytesPerSecond), 100)))
	r.hasLargeBacklog.Store(totalBytes >= minRankedBytes)
	r.startRanking()
}

func (r *Rebuilder) getRemainingTime(allocation cluster.AllocationID) time.Duration {
	now := r.Environment.Clock.GetElapsed()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	deadline := rebuildDeadlines[max(r.countSurvivors(allocation)-cluster.DataCount, 0)]
	if state := r.rebuildStates[allocation]; state != nil {
		return max(deadline-(now-state.creationTime), deadline/overdueDivisor)
	}
	return deadline
}
