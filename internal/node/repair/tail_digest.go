package repair

import "github.com/picoleta/ostraka/internal/replication/replica"

// ComputeTailDigest combines the heads of the replicas that had a tail at the baseline.
// It returns 0 if there is none, or if one of them lacks a fragment.
func (r *Repairer) ComputeTailDigest(baseline *Baseline) (digest uint64) {
	for _, entry := range baseline.entries {
		if !entry.hasTail {
			continue
		}
		hasAllFragments := false
		r.replicas.WithReplica(entry.allocation, func(replica *replica.Replica) {
			hasAllFragments = replica.HasAllFragments()
			digest ^= computeFingerprint(entry.allocation, &Summary{Committed: replica.GetHead()})
		})
		if !hasAllFragments {
			return 0
		}
	}
	return digest
}
