package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// usageDelay separates the members' counts of one allocation, so that the first usually serves all.
const usageDelay = time.Minute

// runUsageCount commits the usage of what an allocation stored before format 3.
func (c *Collector) runUsageCount(allocation cluster.AllocationID, done func(error)) {
	if c.repairer.ExpediteFirstCheck(allocation) {
		done(errMayLackKeys)
		return
	}
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		done(nil)
		return
	}
	defer snapshot.Close()
	if group, _ := c.findMembership(allocation.Group); group == nil || state.Usage.IsCounted {
		done(nil)
		return
	}
	change := history.Change{Kind: history.ChangeCorrectUsage, Usage: new(history.ComputeUsageCorrection(snapshot, allocation, &state))}
	c.submitChanges(allocation, state.Head.Version, []history.Change{change}, func(_ uint64, err error) { done(err) })
}
