package repair

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Backlog is a node's pending background work.
type Backlog struct {
	LaggingCount, JoiningCount, MissingFragmentCount int
	// UnverifiedGroupCount groups may have further work that the node does not know yet.
	UnverifiedGroupCount int
	// StalledFragmentCount of the missing fragments are in allocations whose rebuild keeps failing.
	StalledFragmentCount uint64
	// ItemRate is the recent number of finished catch-ups, admissions and fragments each second.
	ItemRate float64
	// Share is the part of one core that the throttle allows, or 0 if it does not limit the work.
	Share float64
}

// GetBacklog reads only memory.
func (r *Repairer) GetBacklog() Backlog {
	// Work moves from the group queues to the allocation queues and then into the inventory, so this order overlooks none.
	unverifiedCount := 0
	for _, group := range r.Catalog.GetGroups() {
		if !r.isStarted(group) || r.listings.hasTask(group.ID) || r.comparisons.hasTask(group.ID) {
			unverifiedCount++
		}
	}
	backlog := Backlog{
		UnverifiedGroupCount: unverifiedCount,
		JoiningCount:         r.admissions.countTasks(), LaggingCount: len(r.findLaggingAllocations()),
		ItemRate: r.progress.getRate(r.Environment.Clock.GetElapsed()), Share: r.throttle.getShare(),
	}
	r.visitAllEntries(func(entry *inventoryEntry) { backlog.MissingFragmentCount += int(entry.missingFragments) })
	r.mutex.Lock()
	stalled := slices.Collect(maps.Keys(r.stalledRebuilds))
	r.mutex.Unlock()
	for _, allocation := range stalled {
		backlog.StalledFragmentCount += r.inventory.getEntry(allocation).missingFragments
	}
	return backlog
}

// visitAllEntries visits the replicas of the node's groups, with the inventory locked.
func (r *Repairer) visitAllEntries(visit func(*inventoryEntry)) {
	for _, group := range r.Catalog.GetGroups() {
		r.inventory.getGroup(group.ID).visitEntries(visit)
	}
}

// progress measures the rate of finished work since the last sample but one.
type progress struct {
	itemCount atomic.Int64

	mutex            sync.Mutex
	previous, latest progressSample
}

type progressSample struct {
	time      time.Duration
	itemCount int64
}

func (p *progress) addItems(count int) { p.itemCount.Add(int64(count)) }

func (p *progress) takeSample(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.previous, p.latest = p.latest, progressSample{now, p.itemCount.Load()}
}

func (p *progress) getRate(now time.Duration) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(p.itemCount.Load()-p.previous.itemCount) / max(now-p.previous.time, timerResolution).Seconds()
}
