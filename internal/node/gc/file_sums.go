package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// summingDelay separates two steps, each of which holds the replicas for a few milliseconds.
const summingDelay = 50 * time.Millisecond

// observeSums schedules the first sums of a large allocation. turn is the member's position in the order of its group.
func (c *Collector) observeSums(allocation cluster.AllocationID, state *history.State, turn int) {
	if state.NeedsSums() {
		c.summings.Add(allocation, summingDelay+time.Duration(turn)*usageDelay)
	}
}

// runSumming takes one step, whose commit schedules the next.
func (c *Collector) runSumming(allocation cluster.AllocationID, done func(error)) {
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		done(nil)
		return
	}
	snapshot.Close()
	group, _ := c.findMembership(allocation.Group)
	change := history.Change{Kind: history.ChangeSumFiles}
	switch {
	case group == nil || !state.NeedsSums():
		done(nil)
		return
	case c.catalog.GetClusterVersion() < 5 || c.repairer.IsPaused():
		c.summings.Add(allocation, usageDelay)
		done(nil)
		return
	case state.Format < 5:
		// Any batch upgrades the allocation, but an idle one has no other.
		change.Kind = history.ChangeSettings
	}
	c.submitChanges(allocation, state.Head.Version, []history.Change{change}, func(_ uint64, err error) { done(err) })
}
