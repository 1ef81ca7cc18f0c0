package replica

import (
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// exceedsTailLimit reports whether too much would be tentative once batches, which fit the history, are stored and decided is committed.
func (r *Replica) exceedsTailLimit(batches []*history.SealedBatch, decided history.Head) bool {
	batchCount, byteCount := 0, 0
	for version, first := batches[len(batches)-1].Version, batches[0].Version; version > r.GetCommitted().Version; version-- {
		var batch *history.SealedBatch
		if version >= first {
			batch = batches[version-first]
		} else {
			batch = r.getTailEntry(version).batch
		}
		if batch.GetHead() == decided {
			break
		}
		batchCount++
		if batchCount > 1 {
			byteCount += wire.EstimateBatchBytes(batch)
		}
	}
	return batchCount > wire.MaxTailBatches || byteCount > wire.MaxTailBytes
}

func (r *Replica) isBacklogged() bool { return len(r.header.undone) >= wire.MaxUndoneBatches }

// exceedsUndoneLimit reports whether the member retains too many undone batches to store the fragments of request.
func (r *Replica) exceedsUndoneLimit(request *wire.Accept) bool {
	return len(r.header.undone) >= 2*wire.MaxUndoneBatches || (r.isBacklogged() && !request.Recovery)
}
