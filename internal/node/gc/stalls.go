package gc

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// ListPruneStalls has an element if expired versions have kept waiting for their prune. It reads only memory.
// It does not count failed tasks, because a check of the members may succeed between two prunes that fail.
func (c *Collector) ListPruneStalls() []scheduler.Stall {
	stall, now := scheduler.Stall{Operation: "pruning", Cause: "its last step has not ended"}, c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for allocation, t := range c.trackers {
		if group, _ := c.findMembership(allocation.Group); group == nil {
			// A former member never commits the prune that it awaits, so no task would remove the tracker.
			c.removeTracker(allocation)
		} else if t.isPruning {
			stall.AddWait(allocation, now-t.progressUptime, t.lastError)
		} else if t.keptCause != nil && t.rank == 0 {
			stall.AddWait(allocation, now-t.keptUptime, t.keptCause)
		}
	}
	return stall.AppendTo(nil)
}

func (c *Collector) recordPruneError(allocation cluster.AllocationID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t := c.trackers[allocation]; t != nil {
		t.lastError = err
	}
}

// ListCleanupStalls is ListPruneStalls for the collector's other operations.
func (c *Collector) ListCleanupStalls() []scheduler.Stall {
	stalls := c.uploads.AppendStall(nil, "expiry of multipart uploads", "")
	stalls = c.stagings.AppendStall(stalls, "expiry of abandoned uploads", "")
	stalls = c.releases.AppendStall(stalls, "deletion in data allocations", "")
	return c.deletions.AppendStall(stalls, "deletion", "")
}
