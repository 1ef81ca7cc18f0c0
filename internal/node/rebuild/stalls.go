package rebuild

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// stalledRebuild describes an allocation whose last two complete passes have failed.
type stalledRebuild struct {
	losses lossList
	files  lostFiles
	since  time.Duration
	// isOutdated means that a fragment was found damaged after the pass, or that the pass was undecided.
	isOutdated bool
}

// IsBlobLost reports whether the last pass of repair has proved that a stripe of blob cannot be rebuilt.
func (r *Rebuilder) IsBlobLost(allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stalled := r.stalledRebuilds[allocation]
	return stalled != nil && len(stalled.losses.findBlob(blob)) > 0
}

func (r *Rebuilder) isStalled(allocation cluster.AllocationID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stalled := r.stalledRebuilds[allocation]
	return stalled != nil && !stalled.isOutdated
}

func (r *Rebuilder) invalidateStall(allocation cluster.AllocationID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stalled := r.stalledRebuilds[allocation]; stalled != nil {
		stalled.isOutdated = true
	}
}

// InvalidateStalls makes a scrub wait for new passes, because nodes may have returned or been removed since the last ones.
func (r *Rebuilder) InvalidateStalls() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stalled := range r.stalledRebuilds {
		stalled.isOutdated = true
	}
}

// recordFailures takes the result of a complete pass. failureCount includes that pass.
func (r *Rebuilder) recordFailures(allocation cluster.AllocationID, pass *rebuildPass, failureCount int) {
	losses := pass.losses
	sortLosses(losses)
	r.mutex.Lock()
	previous := r.stalledRebuilds[allocation]
	if failureCount < 2 {
		delete(r.stalledRebuilds, allocation)
	}
	r.mutex.Unlock()
	if failureCount < 2 {
		return
	}
	stalled := &stalledRebuild{
		losses: losses, since: r.Environment.Clock.GetElapsed(), isOutdated: pass.isUndecided,
	}
	if previous != nil {
		stalled.since = previous.since
	}
	hasSameLosses := previous != nil && slices.Equal(previous.losses, losses)
	if hasSameLosses && r.areFilesCurrent(allocation, previous) {
		stalled.files = previous.files
	} else if len(losses) > 0 {
		stalled.files = r.findFiles(allocation, losses)
	}
	r.dismissUncoveredLosses(allocation, stalled.files.uncoveredBlobs, losses)
	if !hasSameLosses && len(stalled.files.named) > 0 {
		r.Logger.Error("files cannot be rebuilt; `ostraka status` names them", "allocation", allocation,
			"needed_count", stalled.files.NeededCount, "earlier_version_count", stalled.files.EarlierVersionCount)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stalledRebuilds[allocation] = stalled
}

// CountStalledFragments counts the missing fragments of the allocations whose rebuild keeps failing.
func (r *Rebuilder) CountStalledFragments() (fragmentCount uint64) {
	r.mutex.Lock()
	stalled := slices.Collect(maps.Keys(r.stalledRebuilds))
	r.mutex.Unlock()
	for _, allocation := range stalled {
		fragmentCount += r.Inventory.GetEntry(allocation).MissingFragments
	}
	return fragmentCount
}

// AppendRebuildStall omits the allocations with a lost file, which GetUnrebuildableFiles reports.
func (r *Rebuilder) AppendRebuildStall(stalls []scheduler.Stall) []scheduler.Stall {
	stall := scheduler.Stall{Operation: "rebuild", Cause: "the members that answer have too few fragments, or the disk has no space for them"}
	now := r.Environment.Clock.GetElapsed()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for allocation, stalled := range r.stalledRebuilds {
		if len(stalled.files.named) == 0 {
			stall.AddWait(allocation, now-stalled.since, nil)
		}
	}
	return stall.AppendTo(stalls)
}
