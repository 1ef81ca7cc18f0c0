package recovery

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const (
	// tailTimeout is how long a tail may stay tentative, with no commit, before its coordinator is presumed dead.
	tailTimeout = 2 * time.Second
	// takeoverTimeout replaces tailTimeout once another recovery has begun. It is as long as that recovery may stall.
	takeoverTimeout = 4 * time.Second
	// Each byte of the tail extends those timeouts by tailByteTime, and after a takeover by up to maxTakeoverFactor times more.
	tailByteTime      = time.Microsecond
	maxTakeoverFactor = 10
	// recoveryBallotLimit lets a recovery replace a first ballot that was too low. Whoever preempts the second one finishes the work.
	recoveryBallotLimit = 2
	// staggerInterval separates the members' attempts, so that one recovery usually serves all.
	staggerInterval = 300 * time.Millisecond
	// userStaggerInterval replaces staggerInterval while a user's write waits.
	userStaggerInterval = 20 * time.Millisecond
)

// runRollback watches one tail, and resolves it once it has stalled.
func (r *Recoverer) runRollback(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	delay, hasTail := r.getRollbackDelay(allocation)
	if !hasTail {
		done(scheduler.Finished)
		return
	}
	if delay > 0 {
		done(scheduler.RepeatAfter(delay + scheduler.DrawDelay(r.Environment, staggerInterval/4)))
		return
	}
	r.windows.runTask(allocation.Group, done, func(done func(scheduler.Outcome)) { r.resolveStalledTail(allocation, done) })
}

func (r *Recoverer) resolveStalledTail(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	// Another member's recovery may begin during the catch-up.
	isDue := func() bool {
		delay, hasTail := r.getRollbackDelay(allocation)
		return hasTail && delay <= 0
	}
	r.resolveTailIf(allocation, isDue, func(err error) {
		if err != nil {
			r.Logger.Debug("recovery of a tentative tail failed", "allocation", allocation, "error", err)
			done(scheduler.Failed)
		} else {
			// This node may not have received the Commit yet.
			done(scheduler.RepeatAfter(staggerInterval))
		}
	})
}

// getRollbackDelay returns the time until this member's turn to resolve the allocation's tail.
func (r *Recoverer) getRollbackDelay(allocation cluster.AllocationID) (delay time.Duration, hasTail bool) {
	entry := r.Inventory.GetEntry(allocation)
	group, slot := r.FindMembership(allocation.Group)
	if !entry.HasTail || group == nil {
		return 0, false
	}
	deadline := entry.ProgressTime + tailTimeout
	if entry.TakeoverTime != 0 {
		deadline = entry.TakeoverTime + takeoverTimeout
	}
	if deadline <= r.Environment.Clock.GetElapsed() {
		deadline += r.getTransferAllowance(&entry)
	}
	deadline += r.Environment.GetGroupLoad(group).GetAllowance()
	return deadline + getStagger(&entry, slot) - r.Environment.Clock.GetElapsed(), true
}

// getStagger rotates the members' order with the coordinator, to spread the recoveries and to pass over a member whose own have failed.
func getStagger(entry *inventory.Entry, slot cluster.Slot) time.Duration {
	return time.Duration((entry.Coordinator+uint64(slot))%cluster.MemberCount) * staggerInterval
}

// getTransferAllowance keeps the members from preempting a recovery that is still transferring a large tail.
// It grows with the age of the tail, so successive attempts back off.
func (r *Recoverer) getTransferAllowance(entry *inventory.Entry) (allowance time.Duration) {
	r.Replicas.WithReplica(entry.Allocation, func(locked *replica.Replica) {
		allowance = time.Duration(locked.CountTailBytes()) * tailByteTime
	})
	if entry.TakeoverTime != 0 {
		allowance += min(entry.TakeoverTime-entry.ProgressTime, maxTakeoverFactor*allowance)
	}
	return allowance
}

// HasStalledTail reports whether the allocation has had a tail, and no commit, for duration.
func (r *Recoverer) HasStalledTail(allocation cluster.AllocationID, duration time.Duration) bool {
	entry := r.Inventory.GetEntry(allocation)
	return entry.HasTail && r.Environment.Clock.GetElapsed()-entry.ProgressTime >= duration
}

// ResolveTail gets the allocation's next version decided. If a peer has already
// committed it, a copy is enough and fences nobody. Otherwise it runs a recovery.
func (r *Recoverer) ResolveTail(allocation cluster.AllocationID, done func(error)) {
	r.resolveTailIf(allocation, func() bool { return true }, done)
}

// ResolveForUser runs a recovery in place of a user's, under userBallot, that cannot finish by itself. It does nothing if the
// version advances first, as it does when seven members hold the batch, or if another recovery has begun.
// Waiting users take a new ballot within a few hundred milliseconds, so it waits for no member beyond a quorum.
func (r *Recoverer) ResolveForUser(allocation cluster.AllocationID, slot cluster.Slot, userBallot cluster.Ballot) {
	version := r.Inventory.GetEntry(allocation).Version
	r.Environment.Clock.AfterFunc(time.Duration(slot+1)*userStaggerInterval, func() {
		isDue := false
		r.Replicas.WithReplica(allocation, func(locked *replica.Replica) { isDue = locked.GetHeader().Promised == userBallot })
		if isDue && r.Inventory.GetEntry(allocation).Version == version {
			r.runRecoveryWithOptions(allocation, coordinator.Options{}, func(error) {})
		}
	})
}

// resolveTailIf is ResolveTail, but omits the recovery unless isDue holds after the catch-up.
func (r *Recoverer) resolveTailIf(allocation cluster.AllocationID, isDue func() bool, done func(error)) {
	nextVersion := r.Inventory.GetEntry(allocation).Version + 1
	r.replicator.CatchUpThen(allocation, nextVersion, true, func() {
		if r.Inventory.GetEntry(allocation).Version < nextVersion {
			if isDue() {
				r.RunRecovery(allocation, done)
			} else {
				done(nil)
			}
			return
		}
		// The Commit that this node missed may have carried the only hint for another member.
		if group, _ := r.FindMembership(allocation.Group); group != nil {
			r.replicator.AnnounceVersion(allocation, group, cluster.AllSlots)
		}
		done(nil)
	})
}

// RunRecovery joins the node's running recovery of the allocation, or starts one.
func (r *Recoverer) RunRecovery(allocation cluster.AllocationID, done func(error)) {
	r.runRecoveryWithOptions(allocation, coordinator.Options{WaitForAllMembers: true}, done)
}

func (r *Recoverer) runRecoveryWithOptions(allocation cluster.AllocationID, options coordinator.Options, done func(error)) {
	r.mutex.Lock()
	isRunning := len(r.recoveryWaiters[allocation]) > 0
	r.recoveryWaiters[allocation] = append(r.recoveryWaiters[allocation], done)
	r.mutex.Unlock()
	if isRunning {
		return
	}
	options.RecoveryPreemptionLimit = recoveryBallotLimit
	coordinator := coordinator.NewCoordinator(r.Environment, allocation, options)
	startedAt := r.Environment.Clock.GetElapsed()
	coordinator.Recover(func(err error) {
		r.windows.observeRecovery(allocation.Group, startedAt, err)
		r.mutex.Lock()
		waiters := r.recoveryWaiters[allocation]
		delete(r.recoveryWaiters, allocation)
		r.mutex.Unlock()
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}
