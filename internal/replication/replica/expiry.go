package replica

import (
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// hasOutdatedExpiry reports whether a new batch has a collector's prune whose sender did not know the last change of the retention.
// The result depends only on the history, so all members refuse the batch, and no recovery can keep it.
// batches are consecutive, and the history has their parent.
func (r *Replica) hasOutdatedExpiry(request *wire.Accept, batches []*history.SealedBatch) bool {
	for batchIndex, batch := range batches {
		if !r.isNewProposal(request, batch) {
			continue
		}
		for index := range batch.Operations {
			if !batch.Operations[index].IsExpiry() {
				continue
			}
			knownVersion := batch.Operations[index].GetExpiryVersion()
			if history.SetsRetention(batch.Operations[:index]) || r.isRetentionSetAbove(knownVersion, batches[:batchIndex+1]) {
				return true
			}
		}
	}
	return false
}

// isNewProposal is false for a batch that other members may have decided, or that this one has.
func (r *Replica) isNewProposal(request *wire.Accept, batch *history.SealedBatch) bool {
	return batch.Ballot == request.Ballot && batch.Version > request.Decided.Version && !r.hasBatch(batch.GetHead())
}

// isRetentionSetAbove searches the versions between knownVersion and that of the last of batches, without either.
func (r *Replica) isRetentionSetAbove(knownVersion uint64, batches []*history.SealedBatch) bool {
	firstVersion, parentVersion := batches[0].Version, batches[len(batches)-1].Version-1
	// A version that is too old to search, or is pruned, may have set it. The collector repeats the prune with a later version.
	if history.IsOutsideWindow(knownVersion, parentVersion) {
		return true
	}
	for version := parentVersion; version > knownVersion; version-- {
		if version >= firstVersion {
			if history.SetsRetention(batches[version-firstVersion].Operations) {
				return true
			}
		} else if record, isFound := history.LoadRecord(r.store, r.allocation, version); !isFound || record.SetsRetention() {
			return true
		}
	}
	return false
}
