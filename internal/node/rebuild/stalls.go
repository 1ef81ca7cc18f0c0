package rebuild

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// lostBlob includes isSuperseded, so that a change of the blob's file changes the value.
type lostBlob struct {
	id           cluster.UniqueID
	isSuperseded bool
	// fragmentCount is the number that this node lacks.
	fragmentCount uint32
}

// suspectBlob has a stripe that the fragments of the possible slots cannot rebuild.
type suspectBlob struct {
	lostBlob
	possible cluster.SlotSet
}

// stalledRebuild describes an allocation whose last two complete passes have failed.
type stalledRebuild struct {
	// blobs is sorted by ID.
	blobs []lostBlob
	files lostFiles
	since time.Duration
	// isOutdated means that a fragment was found damaged after the pass, or that the pass was undecided.
	isOutdated bool
}

// IsBlobLost reports whether the last pass of repair has proved that a stripe of blob cannot be rebuilt.
func (r *Rebuilder) IsBlobLost(allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stalled := r.stalledRebuilds[allocation]
	return stalled != nil && containsBlob(stalled.blobs, blob)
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

func (p *rebuildPass) addSuspect(blob *replica.MissingBlob, possible cluster.SlotSet) {
	// The stripes of one blob are consecutive.
	isListed := len(p.suspects) > 0 && p.suspects[len(p.suspects)-1].id == blob.ID
	if !isListed {
		p.suspects = append(p.suspects, suspectBlob{lostBlob{blob.ID, blob.IsSuperseded, blob.FragmentCount}, possible})
	}
}

// recordFailures takes the result of a complete pass. failureCount includes that pass.
func (r *Rebuilder) recordFailures(allocation cluster.AllocationID, pass *rebuildPass, failureCount int) {
	lostBlobs := pass.lostBlobs
	slices.SortFunc(lostBlobs, func(a, b lostBlob) int { return a.id.Compare(b.id) })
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
		blobs: lostBlobs, since: r.Environment.Clock.GetElapsed(), isOutdated: pass.isUndecided,
	}
	if previous != nil {
		stalled.since = previous.since
	}
	hasSameBlobs := previous != nil && slices.Equal(previous.blobs, lostBlobs)
	if hasSameBlobs && r.areFilesCurrent(allocation, &previous.files) {
		stalled.files = previous.files
	} else if len(lostBlobs) > 0 {
		stalled.files = r.findFiles(allocation, lostBlobs)
	}
	if !hasSameBlobs && len(lostBlobs) > 0 {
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
