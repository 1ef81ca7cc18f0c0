package collection

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	// reportsPerMinRetention sets the interval of a node's low-space reports.
	reportsPerMinRetention = 4
	// pressureIntervalCount is the number of intervals for which a report holds.
	pressureIntervalCount = 3
)

// pressure limits the retention in a group while one of its members is low on space.
// The limit halves in each report interval, so the oldest versions go first, and newer ones only if that was too little.
type pressure struct {
	retentionLimit       time.Duration
	loweredAt, expiresAt time.Duration
}

func (c *Collector) getReportInterval() time.Duration {
	return max(c.Timeouts.MinRetention/reportsPerMinRetention, timelineResolution)
}

// ObserveSpaceLevel must be called for each write request. It starts the reports if space is low.
func (c *Collector) ObserveSpaceLevel() {
	if c.store.GetSpaceLevel() != kv.SpaceAvailable && !c.isReporting.Swap(true) {
		c.logger.Warn("disk space is low; new data is refused, and retention is shortened")
		c.env.Clock.AfterFunc(0, c.reportLowSpace)
	}
}

func (c *Collector) reportLowSpace() {
	if c.store.GetSpaceLevel() == kv.SpaceAvailable {
		c.logger.Info("disk space is available again")
		c.isReporting.Store(false)
		return
	}
	for _, group := range c.catalog.GetGroups() {
		if responsible := group.Members[getResponsibleSlot(group.ID)].Node; responsible == c.node {
			c.recordPressure(group.ID)
		} else {
			c.env.Transport.Send(responsible, protocol.ClassRepair, &ReportLowSpace{Group: group.ID})
		}
	}
	c.env.Clock.AfterFunc(c.getReportInterval(), c.reportLowSpace)
}

func (c *Collector) recordPressure(group cluster.GroupID) {
	now, interval := c.getUptime(), c.getReportInterval()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.pressures[group]
	isNew := p == nil || now >= p.expiresAt
	if isNew {
		p = &pressure{retentionLimit: 2 * history.DefaultRetention}
		c.pressures[group] = p
	}
	p.expiresAt = now + pressureIntervalCount*interval
	limit := max(p.retentionLimit/2, c.Timeouts.MinRetention)
	if !isNew && (limit == p.retentionLimit || now-p.loweredAt < interval) {
		return
	}
	p.retentionLimit, p.loweredAt = limit, now
	for _, allocation := range slices.SortedFunc(maps.Keys(c.trackers), cluster.AllocationID.Compare) {
		if allocation.Group == group {
			c.schedulePrune(allocation, c.trackers[allocation])
		}
	}
}
