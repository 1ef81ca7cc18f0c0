package catchup

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// commitSuffix commits the batches that the member has accepted above a gap, as far as it has their ancestors.
// A copy from peers could never end, because further batches are decided during each round trip.
func (r *Replicator) commitSuffix(allocation cluster.AllocationID) (err error) {
	for hasNext := true; hasNext && err == nil; {
		hasNext = false
		r.Replicas.WithReplica(allocation, func(replica *replica.Replica) {
			if encoded := replica.GetNextSuffixBatch(); encoded != nil {
				hasNext, err = true, replica.CopyCommitted([][]byte{encoded})
			} else {
				err = replica.CloseGap()
			}
		})
	}
	return err
}

// retryGap follows a catch-up that has left a gap. The peers that have its batches may not know that those are decided.
func (r *Replicator) retryGap(allocation cluster.AllocationID, suffix replica.Suffix) {
	group, _ := r.FindMembership(allocation.Group)
	if group == nil {
		return
	}
	for _, peer := range r.ListPeers(group) {
		for _, decided := range []history.Head{suffix.Parent, suffix.Decided} {
			r.Environment.Transport.Send(peer.Node, wire.ClassRepair, &wire.Commit{Allocation: allocation, Decided: decided})
		}
	}
	r.urgentCatchUps.Add(allocation, comparisonRetryDelay)
}
