package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// The bounds of the delay of a maintenance limit the effect of a wall clock that is ahead, and of one that steps forward.
const (
	minMaintenanceDelay = time.Second
	maxMaintenanceDelay = 10 * time.Minute
)

// scheduleMaintenance runs the task once remaining has passed, or earlier.
func (c *Collector) scheduleMaintenance(allocation cluster.AllocationID, remaining time.Duration) {
	c.maintenances.Add(allocation, min(max(remaining, minMaintenanceDelay), maxMaintenanceDelay))
}

// getMaintenanceDelay returns the time until the member with rank submits the maintenance, by this node's wall clock.
func (c *Collector) getMaintenanceDelay(state *history.State, rank int) time.Duration {
	return time.Unix(0, state.Snapshots.MaintenanceTime).Add(time.Duration(rank) * minTakeoverDelay).Sub(c.env.Clock.GetWallTime())
}

// runMaintenance commits the change that deletes expired snapshots and follows the schedule.
// This node's wall clock only says when to try. The change itself uses the median of the members' clocks.
func (c *Collector) runMaintenance(allocation cluster.AllocationID, done func(error)) {
	var state history.State
	c.replicas.WithReplica(allocation, func(locked *replica.Replica) { state = locked.GetHeader().State })
	group, _ := c.findMembership(allocation.Group)
	if group == nil || state.Snapshots.MaintenanceTime == 0 {
		done(nil)
		return
	}
	finishRun := func(remaining time.Duration, err error) {
		if err == nil {
			c.scheduleMaintenance(allocation, remaining)
		}
		done(err)
	}
	if remaining := c.getMaintenanceDelay(&state, c.getRank(group)); remaining > 0 {
		finishRun(remaining, nil)
		return
	}
	// Without a write quorum, the change would stay undecided, and keep the other members from answering reads of the state.
	coordinator.NewCoordinator(c.env, allocation, coordinator.Options{}).ReadTimeOfWriteQuorum(func(now int64, err error) {
		if remaining := time.Duration(state.Snapshots.MaintenanceTime - now); err != nil || remaining > 0 {
			finishRun(remaining, err)
			return
		}
		changes := []history.Change{{Kind: history.ChangeMaintainSnapshots}}
		// The commit schedules the next run. A member that cannot commit it must not repeat the change soon.
		c.submitChanges(allocation, state.Head.Version, changes, func(version uint64, err error) {
			if version != 0 {
				err = nil
			}
			finishRun(maxMaintenanceDelay, err)
		})
	})
}
