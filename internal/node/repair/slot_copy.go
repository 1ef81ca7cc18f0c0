package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// This file has what package handover needs of the incoming node's repair.

// IsPaused reports whether an operator has paused background work.
func (r *Repairer) IsPaused() bool { return r.Throttle.IsPaused() }

// HasFinishedCopy reports whether the node has copied all that it knows to lack in the group,
// apart from fragments whose rebuild has failed. Those may be lost, and must not hold up a handover.
func (r *Repairer) HasFinishedCopy(group *cluster.Group) bool {
	// Work moves from the group queues to the allocation queues and then into the inventory, so this order overlooks none.
	if !r.isStarted(group) || r.Listings.HasTask(group.ID) || r.Comparisons.HasTask(group.ID) {
		return false
	}
	for allocation := range r.FindLaggingAllocations() {
		if allocation.Group == group.ID {
			return false
		}
	}
	return r.HasAttemptedAllRebuilds(group.ID)
}

// PaceCopy charges the throttle for copied fragments, and calls next when the throttle and any pause allow more.
func (r *Repairer) PaceCopy(fragments [][]byte, next func()) {
	r.Throttle.RecordCost(scheduler.RoleTarget,
		time.Duration(len(fragments))*scheduler.FragmentRepairCost+time.Duration(wire.CountBytes(fragments))*scheduler.ByteCost)
	r.waitForThrottle(next)
}

func (r *Repairer) waitForThrottle(next func()) {
	delay := r.Throttle.GetDelay(scheduler.RoleTarget)
	if r.IsPaused() {
		delay = scheduler.IdleTimeout
	}
	if delay == 0 {
		next()
		return
	}
	r.Environment.Clock.AfterFunc(delay, func() { r.waitForThrottle(next) })
}
