package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// These limits bound what any sender can make a member hold in memory. Sizes are those of estimateBatchBytes,
// and leave out the last batch, which may have any valid size. A coordinator stays well below all but the last.
const (
	maxAcceptBatches = 2 * MaxRetainedBatches
	MaxAcceptBytes   = 64 << 20
	// minInlineBlobBytes of an encoded batch describe each of its inline blobs, which bounds the number of its fragments.
	minInlineBlobBytes = 24

	// maxFetchAddresses bounds one FetchFragments.
	maxFetchAddresses = 4096

	// MaxTailBatches and maxTailBytes bound a tentative tail.
	MaxTailBatches = 4 * MaxRecoveryBatches
	MaxTailBytes   = 4 * MaxUndecidedBytes
	// MaxUndoneBatches undone batches make a member refuse further fragments until something is committed.
	// A recovery that must complete a kept batch has twice the limit.
	MaxUndoneBatches = 64
)

// EstimateBatchBytes is proportional to the memory of a parsed batch, which a short encoding may not be. It includes all fragments.
func EstimateBatchBytes(batch *history.SealedBatch) (byteCount int) {
	for i := range batch.Operations {
		byteCount += batch.Operations[i].GetEncodedSize()
	}
	byteCount = max(byteCount, len(batch.Encoded)) + len(batch.Undone)*cluster.UniqueKeyLength
	fragmentCount := cluster.MemberCount * int(batch.GetWidth())
	for _, blob := range batch.InlineBlobs {
		byteCount += erasure.GetFragmentSize(int(blob.Size)) * fragmentCount
	}
	return byteCount
}

// These limits bind a coordinator. Those of the members derive from them.
const (
	// MaxUndecidedBytes stops the pipeline.
	MaxUndecidedBytes = 8 << 20
	// MaxRecoveryBatches kept batches are decided before a recovery adds its own. Otherwise
	// each recovery that reaches K members but not W would lengthen the tail, without limit.
	MaxRecoveryBatches = 8
	// MaxRetainedBatches decided batches are kept for the members that lack them.
	MaxRetainedBatches = 256
)
