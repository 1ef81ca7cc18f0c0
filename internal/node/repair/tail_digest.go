package repair

import (
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// emptyTailDigest is the digest of a member without a tentative write.
const emptyTailDigest = 1

// ComputeTailDigest combines the last tentative write of each replica that had a tail at the baseline.
// It returns 0 unless the node votes on every allocation, with whole replicas and every fragment of their tails.
//
// Pending comparisons and catch-ups do not count. While a tail cannot be decided, each attempt schedules them again,
// and equal digests of a read quorum show what they would find.
func (r *Repairer) ComputeTailDigest(baseline *Baseline) uint64 {
	if baseline.mayLackReplicas {
		return 0
	}
	digest := uint64(emptyTailDigest)
	for _, entry := range baseline.entries {
		if entry.IsInstalling {
			return 0
		}
		if !entry.HasTail {
			continue
		}
		hasAllFragments := false
		r.Replicas.WithReplica(entry.Allocation, func(replica *replica.Replica) {
			hasAllFragments = replica.HasAllFragments()
			// A recovery that a new epoch interrupts leaves its empty batch on only some members.
			if head := replica.GetLastWrite(); head.Version > entry.Version {
				digest ^= inventory.ComputeFingerprint(entry.Allocation, &inventory.Summary{Committed: head})
			}
		})
		if !hasAllFragments {
			return 0
		}
	}
	return digest
}
