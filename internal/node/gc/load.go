package gc

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// An allocation keeps a member busy after busyPeriodCount consecutive periods of loadPeriod, in each of which its fragments either
	// arrived at busyByteRate, which is a third of a gigabit link, or queued for the disk deeper than those of one upload can.
	loadPeriod      = 5 * time.Second
	busyPeriodCount = 3
	busyByteRate    = 40 << 20
	busyQueueLength = 8
)

// loadMeter measures the staged fragments of each allocation. It is safe for concurrent use.
type loadMeter struct {
	mutex sync.Mutex
	// current has the allocations with fragments in period, and previous those of the period before.
	period            int64
	current, previous map[cluster.AllocationID]periodLoad
}

type periodLoad struct {
	byteCount int64
	waitTime  time.Duration
	// busyCount is 0, or the number of consecutive busy periods up to this one.
	busyCount int
}

// addFragment reports whether the allocation is busy. It does so once in a period.
func (m *loadMeter) addFragment(allocation cluster.AllocationID, byteCount int, latency, now time.Duration) (isBusy bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if period := int64(now / loadPeriod); m.current == nil || period > m.period {
		if m.previous = m.current; period > m.period+1 {
			m.previous = nil
		}
		m.period, m.current = period, map[cluster.AllocationID]periodLoad{}
	}
	load := m.current[allocation]
	load.byteCount, load.waitTime = load.byteCount+int64(byteCount), load.waitTime+latency
	if load.busyCount == 0 && (load.byteCount >= busyByteRate*int64(loadPeriod/time.Second) || load.waitTime > busyQueueLength*loadPeriod) {
		load.busyCount = m.previous[allocation].busyCount + 1
		isBusy = load.busyCount >= busyPeriodCount
	}
	m.current[allocation] = load
	return isBusy
}

// ObserveStageLatency must be called when a staged fragment of byteCount bytes is durable. It does not block.
func (c *Collector) ObserveStageLatency(allocation cluster.AllocationID, byteCount int, latency time.Duration) {
	if c.PlanLocations != nil && c.load.addFragment(allocation, byteCount, latency, c.getUptime()) {
		c.mutex.Lock()
		c.getSpreader(allocation).isBusy = true
		c.mutex.Unlock()
		c.requestPlan(allocation, 0)
	}
}
