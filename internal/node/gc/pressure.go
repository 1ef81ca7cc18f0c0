package gc

import (
	"cmp"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// reportsPerMinRetention sets the interval of a node's low-space reports.
	reportsPerMinRetention = 4
	// pressureIntervalCount is the number of intervals for which a report holds.
	pressureIntervalCount = 3
	// defaultReportInterval applies without a MinRetention.
	defaultReportInterval = 2500 * time.Millisecond
)

// pressure limits the retention in a group while one of its members is low on space.
// The limit starts at half the age of the oldest version, and halves in each report interval,
// so newer versions go only if the older ones freed too little.
type pressure struct {
	retentionLimit       time.Duration
	loweredAt, expiresAt time.Duration
}

func (c *Collector) getReportInterval() time.Duration {
	return max(cmp.Or(c.Timeouts.MinRetention/reportsPerMinRetention, defaultReportInterval), timelineResolution)
}

// ObserveSpaceLevel must be called for each write request. It starts the reports if space is low.
func (c *Collector) ObserveSpaceLevel() {
	if c.store.GetSpaceLevel() != kv.SpaceAvailable && !c.isReporting.Swap(true) {
		c.logger.Warn("disk space is low; new data is refused")
		c.env.Clock.AfterFunc(0, c.reportLowSpace)
	}
}

func (c *Collector) reportLowSpace() {
	if c.store.GetSpaceLevel() == kv.SpaceAvailable {
		c.logger.Info("disk space is available again")
		c.isReporting.Store(false)
		return
	}
	c.startDiscards()
	c.startPlans()
	if c.Timeouts.MinRetention != 0 {
		c.sendLowSpaceReports()
	}
	c.env.Clock.AfterFunc(c.getReportInterval(), c.reportLowSpace)
}

func (c *Collector) sendLowSpaceReports() {
	for _, group := range c.catalog.GetGroups() {
		c.recordPressure(group.ID)
		for _, peer := range listMembers(group, c.node) {
			c.env.Transport.Send(peer.Node, wire.ClassRepair, &wire.ReportLowSpace{Group: group.ID})
		}
	}
}

func (c *Collector) recordPressure(group cluster.GroupID) {
	if c.Timeouts.MinRetention == 0 {
		return
	}
	now, interval := c.getUptime(), c.getReportInterval()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.pressures[group]
	if p == nil || now >= p.expiresAt {
		p = &pressure{retentionLimit: maxRetention, loweredAt: now - interval}
		c.pressures[group] = p
	}
	p.expiresAt = now + pressureIntervalCount*interval
	if p.retentionLimit == c.Timeouts.MinRetention || now-p.loweredAt < interval {
		return
	}
	var allocations []cluster.AllocationID
	var maxAge time.Duration
	for allocation, t := range c.trackers {
		if allocation.Group == group && len(t.timeline) > 0 {
			allocations, maxAge = append(allocations, allocation), max(maxAge, now-t.timeline[0].uptime)
		}
	}
	p.retentionLimit, p.loweredAt = max(min(p.retentionLimit, maxAge)/2, c.Timeouts.MinRetention), now
	slices.SortFunc(allocations, cluster.AllocationID.Compare)
	for _, allocation := range allocations {
		c.schedulePrune(allocation, c.trackers[allocation])
	}
}
