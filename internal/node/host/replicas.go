package host

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// Replicas gives access to the node's replicas. Its methods wait for the disk, but not while a request could wait for the lock.
type Replicas interface {
	// WithReplica calls use, which does not read the store, with the replica locked, and reports any change to
	// ObserveReplica. It returns false, without the call, if the node is not a member, or has stopped.
	WithReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool
	// RetryOnReplica is WithReplica for a use that reads the store. After a cache miss, use runs on a
	// copy of the replica and then again, so only its last run counts, and none does if the result is false.
	RetryOnReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool
	// RewriteReplica is WithReplica for a use that scans all of the replica's keys. Requests are refused meanwhile.
	RewriteReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool
	// IsStopped reports whether the node is a member of group that has stopped for a handover. It takes no lock.
	IsStopped(group *cluster.Group) bool
}

// ApplyToReplica returns the result of apply, as Replicas.RetryOnReplica runs it, or fallback if the node cannot use the replica.
func ApplyToReplica[T any](replicas Replicas, allocation cluster.AllocationID, fallback T, apply func(*replica.Replica) T) (result T) {
	if !replicas.RetryOnReplica(allocation, func(locked *replica.Replica) { result = apply(locked) }) {
		return fallback
	}
	return result
}
