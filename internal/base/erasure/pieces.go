package erasure

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// PieceSize is the unit in which a shard can be read and verified, if its stripe exceeds InlineLimit.
const PieceSize = 8 << 10

// PieceSet has one bit for each piece of a shard. A partial fragment is a fragment without the other pieces.
type PieceSet uint32

// AllPieces selects the whole fragment, whatever its size.
const AllPieces PieceSet = math.MaxUint32

// Contains reports whether s has each piece of other.
func (s PieceSet) Contains(other PieceSet) bool { return other&^s == 0 }

// makePieceSet returns the pieces that overlap bytes [start, end) of a shard.
func makePieceSet(start, end int) PieceSet {
	return PieceSet(uint64(1)<<((end+PieceSize-1)/PieceSize) - uint64(1)<<(start/PieceSize))
}

// locateByte returns where the byte at offset of a shard is in the partial fragment with the pieces s.
func (s PieceSet) locateByte(offset int) int {
	return bits.OnesCount32(uint32(s&makePieceSet(0, offset/PieceSize*PieceSize)))*PieceSize + offset%PieceSize
}

// countPieces returns the number of piece checksums in each fragment of a stripe.
func countPieces(stripeSize int) int {
	if stripeSize <= InlineLimit {
		return 0
	}
	return (GetShardSize(stripeSize) + PieceSize - 1) / PieceSize
}

// ScanSpans yields, in order, the start and the end of each part of a fragment that the partial fragment with the pieces s has.
func (s PieceSet) ScanSpans(stripeSize int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		shardSize := GetShardSize(stripeSize)
		for rest := s & makePieceSet(0, shardSize); rest != 0; {
			first := bits.TrailingZeros32(uint32(rest))
			end := min((first+bits.TrailingZeros32(^uint32(rest>>first)))*PieceSize, shardSize)
			if !yield(first*PieceSize, end) {
				return
			}
			rest &^= makePieceSet(0, end)
		}
		yield(shardSize, GetFragmentSize(stripeSize))
	}
}

// VerifyPieces is Verify for the partial fragment with pieces, of a stripe of stripeSize bytes.
func VerifyPieces(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, stripeSize int, pieces PieceSet, partial []byte) bool {
	expectedSize, pieceCount, shardSize := 0, countPieces(stripeSize), GetShardSize(stripeSize)
	for start, end := range pieces.ScanSpans(stripeSize) {
		expectedSize += end - start
	}
	if pieceCount == 0 || len(partial) != expectedSize {
		return false
	}
	checksums, binding := partial[len(partial)-trailerSize-pieceCount*checksumSize:], getStripeChecksum(partial)
	for index := range pieceCount {
		if pieces>>index&1 == 0 {
			continue
		}
		piece := partial[pieces.locateByte(index*PieceSize):][:min(PieceSize, shardSize-index*PieceSize)]
		if binary.LittleEndian.Uint64(checksums[index*checksumSize:]) != computePieceChecksum(blob, stripe, slot, binding, index, piece) {
			return false
		}
	}
	return true
}

func writePieceChecksums(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, fragment []byte, stripeSize int) {
	shard, binding := GetShard(fragment, stripeSize), getStripeChecksum(fragment)
	for index := range countPieces(stripeSize) {
		checksum := computePieceChecksum(blob, stripe, slot, binding, index, shard[index*PieceSize:min((index+1)*PieceSize, len(shard))])
		binary.LittleEndian.PutUint64(fragment[len(shard)+index*checksumSize:], checksum)
	}
}

// computePieceChecksum also covers the stripe checksum, which no other field of a partial fragment verifies.
func computePieceChecksum(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, stripeChecksum uint64, index int, piece []byte) uint64 {
	var buffer [40]byte
	input := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], xxh3.Hash(piece)), stripeChecksum)
	return hashWithAddress(append(input, byte(index)), blob, stripe, slot)
}
