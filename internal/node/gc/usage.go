package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// usageDelay separates the members' counts of one allocation, so that the first usually serves all.
const usageDelay = time.Minute

// VerifyUsage schedules a count of the allocation's usage on one member. The format 3 release could commit a straggler's wrong count.
func (c *Collector) VerifyUsage(allocation cluster.AllocationID) {
	if group, slot := c.findMembership(allocation.Group); group != nil && getTurn(allocation.Group, slot) == 0 {
		c.usageCounts.Add(allocation, 0)
	}
}

// runUsageCount commits the usage of what an allocation stored before format 3, or corrects that count once.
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
	if group, _ := c.findMembership(allocation.Group); group == nil || state.IsRecounted || state.Head.Version == 0 {
		done(nil)
		return
	}
	if state.Format == 0 {
		c.upgradeFormat(allocation, state.Head.Version, done)
		return
	}
	correction := history.ComputeUsageCorrection(snapshot, allocation, &state)
	if correction.IsCounted = state.Usage.IsCounted; correction == (history.Usage{IsCounted: true}) {
		done(nil)
		return
	}
	change := history.Change{Kind: history.ChangeCorrectUsage, Usage: &correction}
	c.submitChanges(allocation, state.Head.Version, []history.Change{change}, func(_ uint64, err error) { done(err) })
}

// upgradeFormat commits an empty change of the settings, and counts once this member has that batch.
// Until then, the member may lack batches of an earlier format, and each of those changes what the usage omits.
func (c *Collector) upgradeFormat(allocation cluster.AllocationID, head uint64, done func(error)) {
	c.submitChanges(allocation, head, []history.Change{{Kind: history.ChangeSettings}}, func(version uint64, err error) {
		if err == nil {
			c.repairer.CatchUpThen(allocation, version, false, func() {
				if c.repairer.Inventory.GetEntry(allocation).Version >= version {
					c.usageCounts.Add(allocation, 0)
				}
			})
		}
		done(err)
	})
}
