package recovery

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// admissionDelay bounds a random delay that gives each joining member its own order
// of allocations. It is also the time for which a member awaits its own recovery's Accept.
const admissionDelay = 200 * time.Millisecond

// runListing schedules the admission to each allocation that is older than the node's membership.
// It uses the catalog, because peers know nothing of an allocation that was never written.
func (r *Recoverer) runListing(id cluster.GroupID, done func(scheduler.Outcome)) {
	group, slot := r.FindMembership(id)
	if group == nil {
		done(scheduler.Finished)
		return
	}
	if group.Incoming.Node == r.Node {
		r.loadReplicas(id)
		r.replicator.ScheduleComparison(id)
		done(scheduler.Finished)
		return
	}
	if group.Members[slot].HandoverEpoch != 0 {
		// No admission follows a handover, so nothing else would load the replicas of idle allocations.
		r.loadReplicas(id)
	}
	r.Catalog.ListAllocations(id, func(allocations []cluster.AllocationID, err error) {
		if err != nil {
			r.Logger.Warn("cannot list the allocations of a group", "group", id, "error", err)
			done(scheduler.Failed)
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
				r.Admissions.Add(allocation, scheduler.DrawDelay(r.Environment, admissionDelay))
			}
		}
		done(scheduler.Finished)
	})
}

// runAdmission makes this joining member a voting one: it copies the history, and then runs a recovery.
// The catch-up holds no slot of the recovery window, because a throttled or paused one would delay rollbacks.
func (r *Recoverer) runAdmission(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	if !r.isJoining(allocation) {
		done(scheduler.Finished)
		return
	}
	if !r.windows.hasCapacity(allocation.Group) {
		done(scheduler.Failed)
		return
	}
	r.Throttle.RecordCost(scheduler.RoleTarget, scheduler.RecoveryCost)
	r.replicator.CatchUpForAdmission(allocation, func() {
		// A writer's recovery may have admitted the node meanwhile, and should then keep its ballot.
		if !r.isJoining(allocation) {
			done(scheduler.Finished)
			return
		}
		r.windows.runTask(allocation.Group, done, func(done func(scheduler.Outcome)) { r.recoverForAdmission(allocation, done) })
	})
}

func (r *Recoverer) recoverForAdmission(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	r.RunRecovery(allocation, func(err error) {
		switch {
		case err != nil:
			r.Logger.Debug("recovery for admission failed", "allocation", allocation, "error", err)
			done(scheduler.Failed)
		case r.isJoining(allocation):
			// The quorum did not need this node. Checking again must not wait behind the whole backlog.
			r.Environment.Clock.AfterFunc(admissionDelay, func() { r.Admissions.Add(allocation, scheduler.Urgent) })
			done(scheduler.RepeatAfter(admissionDelay))
		default:
			r.Progress.AddItems(1)
			done(scheduler.Finished)
		}
	})
}

func (r *Recoverer) isJoining(allocation cluster.AllocationID) (isJoining bool) {
	r.Replicas.WithReplica(allocation, func(replica *replica.Replica) { isJoining = !replica.IsVoting() })
	return isJoining
}

// loadReplicas applies the node's membership to each stored replica of the group. That converts those
// of another slot, and shows the others to the collector.
func (r *Recoverer) loadReplicas(id cluster.GroupID) {
	for _, entry := range r.Inventory.GetGroup(id).CopyEntries() {
		r.Replicas.WithReplica(entry.Allocation, func(*replica.Replica) {})
	}
}
