package repair

import (
	"sync"
	"sync/atomic"
	"time"
)

// Backlog is a node's pending background work.
type Backlog struct {
	LaggingCount, JoiningCount, MissingFragmentCount int
	// ItemRate is the recent number of finished catch-ups, admissions and fragments each second.
	ItemRate float64
	// Share is the part of one core that the throttle allows, or 0 if it does not limit the work.
	Share float64
}

// GetBacklog reads only memory.
func (r *Repairer) GetBacklog() Backlog {
	backlog := Backlog{
		JoiningCount: r.admissions.countTasks(), LaggingCount: len(r.findLaggingAllocations()),
		ItemRate: r.progress.getRate(r.Environment.Clock.GetElapsed()), Share: r.throttle.getShare(),
	}
	r.visitAllEntries(func(entry *inventoryEntry) { backlog.MissingFragmentCount += int(entry.missingFragments) })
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
