package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// WideFragments holds the Fragments of an inline blob, followed by one extra fragment for each member.
// At width 2, an extra fragment has one parity shard, and at width 3 it has two. Any cluster.DataCount shards decode the blob.
type WideFragments [2 * cluster.MemberCount][]byte

// tripleShards has the shards of width 3. The first are those of width 2, and the last is each member's second extra one.
type tripleShards [3 * cluster.MemberCount][]byte

var getTripleEncoder = sync.OnceValue(func() reedsolomon.Encoder { return newEncoder(len(tripleShards{})) })

// GetExtraSlot returns the index in WideFragments of the extra fragment of the member in slot. Verify takes it as the slot.
func GetExtraSlot(slot cluster.Slot) cluster.Slot { return slot + cluster.MemberCount }

// IsExtraSlot reports whether slot is a result of GetExtraSlot.
func IsExtraSlot(slot cluster.Slot) bool { return slot >= cluster.MemberCount }

// IsWideSize reports whether size bytes of inline content are worth extra fragments.
// Beyond it, they take as long as the round that they save, and halve the throughput: journal/wide-batches.md.
func IsWideSize(size int64) bool { return IsInlineSize(2 * size) }

// GetExtraFragmentSize returns the length of each extra fragment of a blob of size bytes. isTriple selects width 3 instead of 2.
func GetExtraFragmentSize(size int, isTriple bool) int {
	if isTriple {
		size = 2 * cluster.DataCount * GetShardSize(size)
	}
	return GetFragmentSize(size)
}

// EncodeWide is Encode for the only stripe of an inline blob, with the extra fragments.
func EncodeWide(blob cluster.UniqueID, data []byte, isTriple bool) (fragments WideFragments) {
	if isTriple {
		return encodeTriple(blob, data)
	}
	encodeFragments(getWideEncoder(), fragments[:], nil, blob, 0, data)
	return fragments
}

func encodeTriple(blob cluster.UniqueID, data []byte) (fragments WideFragments) {
	shardSize, fragmentSize, extraSize := GetShardSize(len(data)), GetFragmentSize(len(data)), GetExtraFragmentSize(len(data), true)
	// As in encodeFragments, the encoder runs over whole vectors.
	alignedSize, stride := alignToVector(shardSize), alignToVector(fragmentSize)
	extraStride := max(2*alignedSize, alignToVector(extraSize))
	buffer, shards := make([]byte, cluster.MemberCount*(stride+extraStride)), new(tripleShards)
	for slot := range cluster.MemberCount {
		usual, extra := buffer[:stride], buffer[stride:stride+extraStride]
		buffer = buffer[stride+extraStride:]
		shards[slot], shards[slot+cluster.MemberCount] = usual[:alignedSize], extra[:alignedSize]
		shards[slot+2*cluster.MemberCount] = extra[alignedSize : 2*alignedSize]
		fragments[slot], fragments[slot+cluster.MemberCount] = usual[:fragmentSize:fragmentSize], extra[:extraSize:extraSize]
		if slot < cluster.DataCount {
			copy(usual, getShardRange(data, slot))
		}
	}
	if err := getTripleEncoder().Encode(shards[:]); err != nil {
		panic(fmt.Sprintf("erasure: encode %d bytes at width 3: %v", len(data), err))
	}
	stripeChecksum := xxh3.Hash(data)
	for index, fragment := range fragments {
		if IsExtraSlot(cluster.Slot(index)) {
			copy(fragment[shardSize:], shards[index+cluster.MemberCount][:shardSize])
		}
		writeTrailer(blob, 0, cluster.Slot(index), fragment, stripeChecksum)
	}
	return fragments
}

// RebuildWide is Rebuild for the result of EncodeWide.
func RebuildWide(blob cluster.UniqueID, fragments *WideFragments, size int, isTriple bool) (err error) {
	var data []byte
	if isTriple {
		data, err = decodeTriple(fragments, size)
	} else {
		data, err = decodeFragments(getWideEncoder(), nil, fragments[:], size)
	}
	if err == nil {
		*fragments = EncodeWide(blob, data, isTriple)
	}
	return err
}

func decodeTriple(fragments *WideFragments, size int) ([]byte, error) {
	var shards tripleShards
	var stripeChecksum uint64
	shardSize, shardCount := GetShardSize(size), 0
	for index, fragment := range fragments {
		isExtra := IsExtraSlot(cluster.Slot(index))
		if fragment == nil {
			continue
		}
		if expected := GetExtraFragmentSize(size, isExtra); len(fragment) != expected {
			return nil, fmt.Errorf("%w: slot %d has %d bytes, expected %d", ErrInconsistent, index, len(fragment), expected)
		}
		shards[index], stripeChecksum = fragment[:shardSize], getStripeChecksum(fragment)
		shardCount++
		if isExtra {
			shards[index+cluster.MemberCount] = fragment[shardSize : 2*shardSize]
			shardCount++
		}
	}
	if shardCount < cluster.DataCount {
		return nil, fmt.Errorf("%w: %d shards present, %d required", ErrTooFewFragments, shardCount, cluster.DataCount)
	}
	if err := getTripleEncoder().ReconstructData(shards[:]); err != nil {
		return nil, fmt.Errorf("reconstruct %d bytes at width 3: %w", size, err)
	}
	data := make([]byte, size)
	for slot, shard := range shards[:cluster.DataCount] {
		copy(getShardRange(data, slot), shard)
	}
	return data, compareStripeChecksum(xxh3.Hash(data), stripeChecksum)
}
