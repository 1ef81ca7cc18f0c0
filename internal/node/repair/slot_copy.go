package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// This file has what package handover needs of the incoming node's repair.

// IsPaused reports whether an operator has paused background work.
func (r *Repairer) IsPaused() bool { return r.isPaused.Load() }

// HasFinishedCopy reports whether the node has copied all that it knows to lack in the group,
// apart from fragments whose rebuild has failed. Those may be lost, and must not hold up a handover.
func (r *Repairer) HasFinishedCopy(group *cluster.Group) bool {
	// Work moves from the group queues to the allocation queues and then into the inventory, so this order overlooks none.
	if !r.isStarted(group) || r.listings.hasTask(group.ID) || r.comparisons.hasTask(group.ID) {
		return false
	}
	for allocation := range r.findLaggingAllocations() {
		if allocation.Group == group.ID {
			return false
		}
	}
	entries := r.inventory.getGroup(group.ID).copyEntries()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range entries {
		state := r.rebuildStates[entry.allocation]
		hasFailed := state != nil && state.hasFailedPass.Load()
		if entry.missingFragments > 0 && !hasFailed {
			return false
		}
	}
	return true
}

// PaceCopy charges the throttle for copied fragments, and calls next when the throttle and any pause allow more.
func (r *Repairer) PaceCopy(fragments [][]byte, next func()) {
	r.throttle.recordCost(roleTarget, time.Duration(len(fragments))*fragmentRepairCost+time.Duration(wire.CountBytes(fragments))*byteCost)
	r.waitForThrottle(next)
}

func (r *Repairer) waitForThrottle(next func()) {
	delay := r.throttle.getDelay(roleTarget)
	if r.IsPaused() {
		delay = idleTimeout
	}
	if delay == 0 {
		next()
		return
	}
	r.Environment.Clock.AfterFunc(delay, func() { r.waitForThrottle(next) })
}
