package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	// tailTimeout is how long a tail may stay tentative, with no commit, before its coordinator is presumed dead.
	tailTimeout = 2 * time.Second
	// staggerInterval separates the members' attempts, so that one recovery usually serves all.
	staggerInterval = 300 * time.Millisecond
)

// runRollback watches one tail, and resolves it once it has stalled.
func (r *Repairer) runRollback(allocation cluster.AllocationID, done func(outcome)) {
	entry := r.inventory.getEntry(allocation)
	group, slot := r.findMembership(allocation.Group)
	if !entry.hasTail || group == nil {
		done(outcomeFinished)
		return
	}
	// The order of the members rotates with the allocation, to spread the recoveries.
	rank := (getBucket(allocation) + int(slot)) % cluster.MemberCount
	deadline := entry.progressTime + tailTimeout + time.Duration(rank)*staggerInterval
	if remaining := deadline - r.Environment.Clock.GetElapsed(); remaining > 0 {
		done(repeatAfter(remaining + drawDelay(r.Environment, staggerInterval/4)))
		return
	}
	r.ResolveTail(allocation, func(err error) {
		if err != nil {
			r.Logger.Debug("recovery of a tentative tail failed", "allocation", allocation, "error", err)
			done(outcomeFailed)
		} else {
			// This node may not have received the Commit yet.
			done(repeatAfter(staggerInterval))
		}
	})
}

// HasStalledTail reports whether the allocation has had a tail, and no commit, for duration.
func (r *Repairer) HasStalledTail(allocation cluster.AllocationID, duration time.Duration) bool {
	entry := r.inventory.getEntry(allocation)
	return entry.hasTail && r.Environment.Clock.GetElapsed()-entry.progressTime >= duration
}

// ResolveTail gets the allocation's next version decided. If a peer has already
// committed it, a copy is enough and fences nobody. Otherwise it runs a recovery.
func (r *Repairer) ResolveTail(allocation cluster.AllocationID, done func(error)) {
	nextVersion := r.inventory.getEntry(allocation).version + 1
	r.requestCatchUp(catchUpKey{allocation, true}, catchUpRequest{version: nextVersion, waiters: []func(){func() {
		if r.inventory.getEntry(allocation).version < nextVersion {
			r.runRecovery(allocation, done)
			return
		}
		// The Commit that this node missed may have carried the only hint for another member.
		if group, _ := r.findMembership(allocation.Group); group != nil {
			r.announceVersion(allocation, group, cluster.AllSlots)
		}
		done(nil)
	}}})
}

// runRecovery joins the node's running recovery of the allocation, or starts one.
func (r *Repairer) runRecovery(allocation cluster.AllocationID, done func(error)) {
	r.mutex.Lock()
	isRunning := len(r.recoveryWaiters[allocation]) > 0
	r.recoveryWaiters[allocation] = append(r.recoveryWaiters[allocation], done)
	r.mutex.Unlock()
	if isRunning {
		return
	}
	coordinator := protocol.NewCoordinator(r.Environment, allocation, protocol.CoordinatorOptions{WaitForAllMembers: true})
	coordinator.Recover(func(err error) {
		r.mutex.Lock()
		waiters := r.recoveryWaiters[allocation]
		delete(r.recoveryWaiters, allocation)
		r.mutex.Unlock()
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}
