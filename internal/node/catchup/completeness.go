package catchup

import (
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A replica is truncated if it lacks replicated keys although its state digest is correct. Earlier releases could
// install such state transfers. So a node checks each replica once after the upgrade, and again in each pass of the scrub.

// completenessKey exists while every stored replica has passed history.CheckCompleteness.
var completenessKey = append([]byte{byte(kv.SpaceNode)}, "complete"...)

// truncationSet has the replicas that are not known to be complete.
type truncationSet struct {
	// mutex also orders the writes of completenessKey. It is taken after a replica's lock.
	mutex sync.Mutex
	// isTruncated is false for a replica that awaits its first check.
	isTruncated map[cluster.AllocationID]bool
	// mayHaveUnchecked spares each read the mutex.
	mayHaveUnchecked atomic.Bool
}

func (s *truncationSet) findEntry(allocation cluster.AllocationID) (isTruncated, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isTruncated, isFound = s.isTruncated[allocation]
	return isTruncated, isFound
}

// IsTruncated reports whether a check has found that the replica lacks keys. It may be called with the replica locked.
func (r *Replicator) IsTruncated(allocation cluster.AllocationID) bool {
	isTruncated, _ := r.truncations.findEntry(allocation)
	return isTruncated
}

// loadUncheckedReplicas precedes all other use of the Replicator.
func (r *Replicator) loadUncheckedReplicas() {
	r.truncations.isTruncated = map[cluster.AllocationID]bool{}
	if r.Store.Get(completenessKey) != nil {
		return
	}
	for allocation, header := range replica.ScanReplicas(r.Store, 0) {
		if inventory.Summarize(header).Committed.Version > 0 {
			r.truncations.isTruncated[allocation] = false
			r.truncations.mayHaveUnchecked.Store(true)
		}
	}
}

// storeCompletenessMarker requires the mutex of truncations.
func (r *Replicator) storeCompletenessMarker() {
	if len(r.truncations.isTruncated) == 0 {
		r.truncations.mayHaveUnchecked.Store(false)
		r.Store.Write([]kv.Mutation{{Key: completenessKey, Value: []byte{1}}})
	}
}

// RecordCompleteness requires the replica's lock.
func (r *Replicator) RecordCompleteness(allocation cluster.AllocationID, isComplete bool) {
	s := &r.truncations
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isListed := s.isTruncated[allocation]; !isComplete {
		s.isTruncated[allocation] = true
		r.Store.Write([]kv.Mutation{{Key: completenessKey}})
	} else if isListed {
		delete(s.isTruncated, allocation)
		r.storeCompletenessMarker()
	}
}

// ObserveTruncation schedules the replacement of a truncated replica, which must be locked.
func (r *Replicator) ObserveTruncation(allocation cluster.AllocationID) {
	if !r.IsTruncated(allocation) {
		r.Logger.Error("the replica has absent or wrong keys, and is replaced by a state transfer", "allocation", allocation)
		r.RecordCompleteness(allocation, false)
		r.truncationRepairs.Add(allocation, 0)
	}
}

// CheckCompleteness reads all keys of the replica without its lock, and schedules the replacement of a truncated one.
func (r *Replicator) CheckCompleteness(allocation cluster.AllocationID) {
	var transfer *replica.StateTransfer
	r.Replicas.WithReplica(allocation, func(locked *replica.Replica) { transfer = locked.OpenStateTransfer() })
	if transfer == nil {
		return
	}
	err := transfer.CheckCompleteness()
	transfer.Close()
	r.Replicas.WithReplica(allocation, func(locked *replica.Replica) {
		locked.SetTruncated(err != nil || locked.IsTruncated())
		r.RecordCompleteness(allocation, !locked.IsTruncated())
	})
	if err != nil {
		r.Logger.Error("the replica lacks keys, and is replaced by a state transfer", "allocation", allocation, "error", err)
		r.truncationRepairs.Add(allocation, 0)
	}
}

// runCompletenessCheck has its own queue, because reads wait for it, and a repair may wait for a peer.
func (r *Replicator) runCompletenessCheck(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	if isTruncated, isListed := r.truncations.findEntry(allocation); isListed && !isTruncated {
		r.CheckCompleteness(allocation)
	}
	done(scheduler.Finished)
}

// runTruncationRepair ends once a state transfer has replaced the replica.
func (r *Replicator) runTruncationRepair(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	group, _ := r.FindMembership(allocation.Group)
	if group == nil || !r.IsTruncated(allocation) {
		done(scheduler.Finished)
		return
	}
	// The keys stay until a state transfer is confirmed, because the other members may be truncated too.
	r.requestStateTransfer(allocation, stateTransferRequest{isUrgent: true, waiters: []func(bool){func(isInstalled bool) {
		if isInstalled {
			done(scheduler.Finished)
		} else {
			r.discardTruncatedState(allocation, group, func() { done(scheduler.Failed) })
		}
	}}})
}

// discardTruncatedState is for a busy allocation, in which the replica is ahead of each state transfer when that arrives.
// It needs a write quorum of other members. Truncated ones do not answer, so at most three discard their states.
func (r *Replicator) discardTruncatedState(allocation cluster.AllocationID, group *cluster.Group, done func()) {
	entry := r.Inventory.GetEntry(allocation)
	request := &wire.FetchDigest{Allocation: allocation, Version: entry.Version}
	r.PollDigests(r.ListPeers(group), request, cluster.WriteQuorum, func(holders DigestHolders) {
		if holders[entry.StateDigest].Count() >= cluster.WriteQuorum {
			r.Replicas.RewriteReplica(allocation, func(locked *replica.Replica) {
				if locked.IsTruncated() {
					locked.DiscardState()
				}
			})
			r.requestStateTransfer(allocation, stateTransferRequest{isUrgent: true})
		}
		done()
	})
}

// requireCompleteness reports whether the replica may supply or confirm a copy. If it awaits its check, that runs next.
func (r *Replicator) requireCompleteness(allocation cluster.AllocationID) bool {
	isTruncated, isListed := r.truncations.findEntry(allocation)
	if isListed && !isTruncated {
		r.CompletenessChecks.Add(allocation, scheduler.Urgent)
	}
	return !isListed
}

// ExpediteFirstCheck reports whether the replica awaits its first check, which then runs next. It may be called with the replica locked.
func (r *Replicator) ExpediteFirstCheck(allocation cluster.AllocationID) (isUnchecked bool) {
	return r.truncations.mayHaveUnchecked.Load() && !r.requireCompleteness(allocation) && !r.IsTruncated(allocation)
}

// StoreInitialCompleteness records that a new store needs no check.
func (r *Replicator) StoreInitialCompleteness() {
	r.truncations.mutex.Lock()
	defer r.truncations.mutex.Unlock()
	if r.Store.Get(completenessKey) == nil {
		r.storeCompletenessMarker()
	}
}
