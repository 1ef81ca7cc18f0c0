package protocol

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/history"
)

// These limits bound what any sender can make a member hold in memory. Sizes are those of estimateBatchBytes,
// and leave out the last batch, which may have any valid size. A coordinator stays well below all but the last.
const (
	maxAcceptBatches = 2 * maxRetainedBatches
	maxAcceptBytes   = 64 << 20
	// minInlineBlobBytes of an encoded batch describe each of its inline blobs, which bounds the number of its fragments.
	minInlineBlobBytes = 24

	maxFetchAddresses = 4096

	maxTailBatches = 4 * maxRecoveryBatches
	maxTailBytes   = 4 * maxUndecidedBytes
	// maxUndoneBatches undone batches make a member refuse further fragments until something is committed.
	// A recovery that must complete a kept batch has twice the limit.
	maxUndoneBatches = 64
)

// estimateBatchBytes is proportional to the memory of a parsed batch, which a short encoding may not be. It includes all fragments.
func estimateBatchBytes(batch *history.SealedBatch) (byteCount int) {
	for i := range batch.Operations {
		byteCount += batch.Operations[i].GetEncodedSize()
	}
	byteCount = max(byteCount, len(batch.Encoded)) + len(batch.Undone)*cluster.UniqueKeyLength
	for _, blob := range batch.InlineBlobs {
		byteCount += erasure.GetFragmentSize(int(blob.Size)) * cluster.MemberCount
	}
	return byteCount
}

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
		if batchCount++; batchCount > 1 {
			byteCount += estimateBatchBytes(batch)
		}
	}
	return batchCount > maxTailBatches || byteCount > maxTailBytes
}

func (r *Replica) isBacklogged() bool { return len(r.header.undone) >= maxUndoneBatches }

// exceedsUndoneLimit reports whether the member retains too many undone batches to store the fragments of request.
func (r *Replica) exceedsUndoneLimit(request *Accept) bool {
	return len(r.header.undone) >= 2*maxUndoneBatches || r.isBacklogged() && !request.Recovery
}
