// Package erasure divides blobs into stripes and codes each stripe as 6 data
// and 4 parity fragments with Reed-Solomon. All functions are safe for
// concurrent use and start no goroutine.
//
// A fragment is self-contained:
//
//	shard             ceil(stripe size / 6) bytes
//	stripe checksum   8 bytes: XXH3 of the stripe's data, equal in all 10 fragments
//	fragment checksum 8 bytes: binds the fields above to (blob, stripe, shard index)
package erasure

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// ShardSize is the size of each shard of a full stripe.
	ShardSize = 256 << 10
	// StripeSize is the data size of each stripe of a blob but the last.
	StripeSize = cluster.DataCount * ShardSize
	// InlineLimit is the size of the largest file whose fragments travel with its batch.
	InlineLimit = 256 << 10
	// MaxFragmentSize is the size of each fragment of a full stripe.
	MaxFragmentSize = ShardSize + trailerSize

	checksumSize = 8
	trailerSize  = 2 * checksumSize
)

// Fragments holds the fragments of one stripe by slot. An absent fragment is nil.
type Fragments [cluster.MemberCount][]byte

// layoutStripeSize divides blobs into stripes. It is StripeSize in every process but the simulator's.
var layoutStripeSize int64 = StripeSize

// SetSimulatedStripeSize makes blobs of several stripes cheap for the simulator. It affects the
// whole process, so no stored blob is readable afterwards. It must precede all other calls.
func SetSimulatedStripeSize(size int64) { layoutStripeSize = size }

// IsInlineSize reports whether a blob of size bytes is read as one stripe, together with its metadata.
func IsInlineSize(size int64) bool { return size <= min(InlineLimit, layoutStripeSize) }

// GetStripeIndex returns the stripe that has the byte at offset of a blob.
func GetStripeIndex(offset int64) uint32 { return uint32(offset / layoutStripeSize) }

// CountStripes returns the number of stripes of a blob of blobSize bytes.
func CountStripes(blobSize int64) uint32 {
	return GetStripeIndex(blobSize + layoutStripeSize - 1)
}

// GetStripeSize returns the data size of a stripe, or 0 if it lies past the end of the blob.
func GetStripeSize(blobSize int64, stripe uint32) int {
	return int(max(0, min(layoutStripeSize, blobSize-int64(stripe)*layoutStripeSize)))
}

// GetShardSize returns the shard size for a stripe of stripeSize bytes. Data
// shard i is bytes [i*shardSize, (i+1)*shardSize) of the stripe, padded with zeros.
func GetShardSize(stripeSize int) int {
	return max(1, (stripeSize+cluster.DataCount-1)/cluster.DataCount)
}

// GetFragmentSize returns the size of each fragment of a stripe of stripeSize bytes.
func GetFragmentSize(stripeSize int) int { return GetShardSize(stripeSize) + trailerSize }

// GetShard returns the shard of a verified fragment, without copying it.
func GetShard(fragment []byte) []byte {
	shardSize := len(fragment) - trailerSize
	return fragment[:shardSize:shardSize]
}

// Verify reports whether fragment is intact and was encoded for this blob, stripe and slot.
func Verify(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, fragment []byte) bool {
	if len(fragment) <= trailerSize || len(fragment) > MaxFragmentSize {
		return false
	}
	stored := binary.LittleEndian.Uint64(fragment[len(fragment)-checksumSize:])
	return stored == computeFragmentChecksum(blob, stripe, slot, fragment)
}

// writeTrailer completes a fragment whose shard is already written.
func writeTrailer(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, fragment []byte, stripeChecksum uint64) {
	trailer := fragment[len(fragment)-trailerSize:]
	binary.LittleEndian.PutUint64(trailer, stripeChecksum)
	binary.LittleEndian.PutUint64(trailer[checksumSize:], computeFragmentChecksum(blob, stripe, slot, fragment))
}

func getStripeChecksum(fragment []byte) uint64 {
	return binary.LittleEndian.Uint64(fragment[len(fragment)-trailerSize:])
}

// computeFragmentChecksum hashes in two steps, because a seeded XXH3 derives a new secret on each call.
// It binds the shard's index instead of the slot, so a build that knows no rotation rejects a rotated fragment.
func computeFragmentChecksum(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, fragment []byte) uint64 {
	var buffer [32]byte
	input := binary.LittleEndian.AppendUint64(buffer[:0], xxh3.Hash(fragment[:len(fragment)-checksumSize]))
	input = binary.LittleEndian.AppendUint32(blob.AppendKey(input), stripe)
	return xxh3.Hash(append(input, byte(getShardIndex(blob, slot))))
}
