package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// admissionDelay bounds a random delay that gives each joining member its own order
// of allocations. It is also the time for which a member awaits its own recovery's Accept.
const admissionDelay = 200 * time.Millisecond

// runListing schedules the admission to each allocation that is older than the node's membership.
// It uses the catalog, because peers know nothing of an allocation that was never written.
func (r *Repairer) runListing(id cluster.GroupID, done func(outcome)) {
	group, slot := r.findMembership(id)
	if group == nil {
		done(outcomeFinished)
		return
	}
	if group.Incoming.Node == r.Node {
		r.loadReplicas(id)
		r.comparisons.add(id, 0)
		done(outcomeFinished)
		return
	}
	if group.Members[slot].HandoverEpoch != 0 {
		// No admission follows a handover, so nothing else would load the replicas of idle allocations.
		r.loadReplicas(id)
	}
	r.Catalog.ListAllocations(id, func(allocations []cluster.AllocationID, err error) {
		if err != nil {
			r.Logger.Warn("cannot list the allocations of a group", "group", id, "error", err)
			done(outcomeFailed)
			return
		}
		joinEpoch := group.Members[slot].JoinEpoch
		admitted := map[cluster.AllocationID]bool{}
		snapshot := r.Store.NewSnapshot()
		for allocation, header := range replica.ScanReplicas(snapshot, id) {
			admitted[allocation] = header.IsVoting(allocation, joinEpoch)
		}
		snapshot.Close()
		for _, allocation := range allocations {
			if allocation.CreationEpoch < joinEpoch && !admitted[allocation] {
				r.admissions.add(allocation, drawDelay(r.Environment, admissionDelay))
			}
		}
		done(outcomeFinished)
	})
}

// runAdmission makes this joining member a voting one: it copies the history, and then runs a recovery.
// The catch-up holds no slot of the recovery window, because a throttled or paused one would delay rollbacks.
func (r *Repairer) runAdmission(allocation cluster.AllocationID, done func(outcome)) {
	if !r.isJoining(allocation) {
		done(outcomeFinished)
		return
	}
	if !r.windows.hasCapacity(allocation.Group) {
		done(outcomeFailed)
		return
	}
	r.throttle.recordCost(roleTarget, recoveryCost)
	r.admissionCatchUpCount.Add(1)
	r.CatchUpThen(allocation, 0, false, func() {
		r.admissionCatchUpCount.Add(-1)
		// A writer's recovery may have admitted the node meanwhile, and should then keep its ballot.
		if !r.isJoining(allocation) {
			done(outcomeFinished)
			return
		}
		r.windows.runTask(allocation.Group, done, func(done func(outcome)) { r.recoverForAdmission(allocation, done) })
	})
}

func (r *Repairer) recoverForAdmission(allocation cluster.AllocationID, done func(outcome)) {
	r.runRecovery(allocation, func(err error) {
		switch {
		case err != nil:
			r.Logger.Debug("recovery for admission failed", "allocation", allocation, "error", err)
			done(outcomeFailed)
		case r.isJoining(allocation):
			// The quorum did not need this node. Checking again must not wait behind the whole backlog.
			r.Environment.Clock.AfterFunc(admissionDelay, func() { r.admissions.add(allocation, urgent) })
			done(repeatAfter(admissionDelay))
		default:
			r.progress.addItems(1)
			done(outcomeFinished)
		}
	})
}

// mustAdmissionYield ignores the catch-ups that admissions have requested, or each admission would delay the next.
func (r *Repairer) mustAdmissionYield() bool {
	return r.catchUps.hasReadyTask() && int64(r.catchUps.countTasks()) > r.admissionCatchUpCount.Load()
}

func (r *Repairer) isJoining(allocation cluster.AllocationID) (isJoining bool) {
	r.replicas.WithReplica(allocation, func(replica *replica.Replica) { isJoining = !replica.IsVoting() })
	return isJoining
}
