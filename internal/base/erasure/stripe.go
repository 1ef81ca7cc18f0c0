package erasure

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

var (
	// ErrTooFewFragments means that fewer than cluster.DataCount fragments are present.
	ErrTooFewFragments = errors.New("too few fragments")
	// ErrInconsistent means that fragments which verify one by one are not the encoding of one stripe of the given size.
	ErrInconsistent = errors.New("inconsistent fragments")
)

// vectorSize is the block size of the SIMD kernels. A shorter remainder takes a slow scalar path.
const vectorSize = 64

var (
	getEncoder     = sync.OnceValue(func() reedsolomon.Encoder { return newEncoder(len(Fragments{})) })
	getWideEncoder = sync.OnceValue(func() reedsolomon.Encoder { return newEncoder(len(WideFragments{})) })
)

func newEncoder(fragmentCount int) reedsolomon.Encoder {
	encoder, err := reedsolomon.New(cluster.DataCount, fragmentCount-cluster.DataCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("erasure: create encoder: %v", err))
	}
	return encoder
}

// shardTables recycles the argument of the encoder, which escapes to the heap.
var shardTables = sync.Pool{New: func() any { return new(WideFragments) }}

func releaseShardTable(shards *WideFragments) {
	clear(shards[:])
	shardTables.Put(shards)
}

func alignToVector(size int) int { return (size + vectorSize - 1) &^ (vectorSize - 1) }

// GetBufferSize returns the buffer capacity that EncodeInto needs for a stripe of stripeSize bytes.
func GetBufferSize(stripeSize int) int {
	return cluster.MemberCount * alignToVector(GetFragmentSize(stripeSize))
}

// Encode returns the fragments of one stripe, which share one allocation and
// do not alias data. It panics if data exceeds StripeSize.
func Encode(blob cluster.UniqueID, stripe uint32, data []byte) Fragments {
	return EncodeInto(nil, blob, stripe, data)
}

// EncodeInto is Encode with the fragments stored in buffer, which must not overlap
// data. It allocates if the capacity of buffer is below GetBufferSize(len(data)).
func EncodeInto(buffer []byte, blob cluster.UniqueID, stripe uint32, data []byte) (fragments Fragments) {
	encodeFragments(getEncoder(), fragments[:], buffer, blob, stripe, data)
	return fragments
}

func encodeFragments(encoder reedsolomon.Encoder, fragments [][]byte, buffer []byte, blob cluster.UniqueID, stripe uint32, data []byte) {
	if len(data) > StripeSize {
		panic(fmt.Sprintf("erasure: stripe of %d bytes exceeds %d", len(data), StripeSize))
	}
	shardSize, fragmentSize := GetShardSize(len(data)), GetFragmentSize(len(data))
	stride := alignToVector(fragmentSize)
	if cap(buffer) < len(fragments)*stride {
		buffer = make([]byte, len(fragments)*stride)
	}

	// Each byte offset is coded independently, so the encoder may run over whole
	// vectors: what it computes past shardSize is overwritten or discarded.
	shards := shardTables.Get().(*WideFragments)
	defer releaseShardTable(shards)
	for slot := range fragments {
		shards[slot] = buffer[slot*stride : slot*stride+alignToVector(shardSize)]
		if slot < cluster.DataCount {
			clear(shards[slot][copy(shards[slot], getShardRange(data, slot)):])
		}
	}
	if err := encoder.Encode(shards[:len(fragments)]); err != nil {
		panic(fmt.Sprintf("erasure: encode stripe of %d bytes: %v", len(data), err))
	}

	stripeChecksum := xxh3.Hash(data)
	for slot := range fragments {
		fragments[slot] = shards[getShardIndex(blob, cluster.Slot(slot))][:fragmentSize:fragmentSize]
		writeTrailer(blob, stripe, cluster.Slot(slot), fragments[slot], stripeChecksum)
	}
}

// getShardRange returns the part of a stripe's data that the data shard at index holds.
func getShardRange(data []byte, index int) []byte {
	shardSize := GetShardSize(len(data))
	end := min(len(data), (index+1)*shardSize)
	return data[min(end, index*shardSize):end:end]
}

// Decode appends the size bytes of a stripe to output and checks them against the
// stripe checksum. The caller has verified each fragment, and applied OrderByShard. Decode writes nothing past
// the appended bytes, does not modify fragments, and returns output unextended on error.
func Decode(output []byte, fragments *Fragments, size int) ([]byte, error) {
	return decodeFragments(getEncoder(), output, fragments[:], size)
}

func decodeFragments(encoder reedsolomon.Encoder, output []byte, fragments [][]byte, size int) ([]byte, error) {
	stripeChecksum, err := checkFragments(fragments, size)
	if err != nil {
		return output, err
	}
	extended := slices.Grow(output, size)[:len(output)+size]
	data := extended[len(output):]

	shards := shardTables.Get().(*WideFragments)
	defer releaseShardTable(shards)
	for slot, fragment := range fragments {
		if fragment != nil {
			shards[slot] = GetShard(fragment)
		} else if slot < cluster.DataCount {
			// The encoder reconstructs into this capacity, unless the shard is padded and does not fit.
			shards[slot] = getShardRange(data, slot)[:0]
		}
	}
	if err := encoder.ReconstructData(shards[:len(fragments)]); err != nil {
		return output, fmt.Errorf("reconstruct stripe of %d bytes: %w", size, err)
	}
	for slot, shard := range shards[:cluster.DataCount] {
		copy(getShardRange(data, slot), shard)
	}
	if err := compareStripeChecksum(xxh3.Hash(data), stripeChecksum); err != nil {
		return output, err
	}
	return extended, nil
}

// SliceData returns bytes [start, end) of a stripe of size bytes as parts of its data shards, without
// a copy, or nil if those shards are not all present and consistent. The caller has verified each fragment.
// Nothing is reconstructed, so the fragment checksums cover each byte, and the stripe checksum is not recomputed.
func SliceData(fragments *Fragments, size, start, end int) [][]byte {
	shardSize := GetShardSize(size)
	first, parts := fragments[start/shardSize], make([][]byte, 0, cluster.DataCount)
	for slot := start / shardSize; slot*shardSize < end; slot++ {
		fragment, offset := fragments[slot], slot*shardSize
		if len(fragment) != GetFragmentSize(size) || getStripeChecksum(fragment) != getStripeChecksum(first) {
			return nil
		}
		parts = append(parts, fragment[max(start-offset, 0):min(end-offset, shardSize)])
	}
	return parts
}

// RestoreDataShards fills each nil data shard with a fragment in a buffer from acquire, and checks the stripe checksum.
// Such a fragment has no checksum of its own, so it serves only SliceData. The caller has verified each fragment.
func RestoreDataShards(fragments *Fragments, size int, acquire func(index, size int) []byte) error {
	stripeChecksum, err := checkFragments(fragments[:], size)
	if err != nil {
		return err
	}
	restored, shards := *fragments, shardTables.Get().(*WideFragments)
	defer releaseShardTable(shards)
	for slot, fragment := range fragments {
		if fragment != nil {
			shards[slot] = GetShard(fragment)
		} else if slot < cluster.DataCount {
			restored[slot] = acquire(slot, GetFragmentSize(size))
			shards[slot] = GetShard(restored[slot])[:0]
			binary.LittleEndian.PutUint64(restored[slot][GetShardSize(size):], stripeChecksum)
		}
	}
	if err := getEncoder().ReconstructData(shards[:len(fragments)]); err != nil {
		return fmt.Errorf("reconstruct stripe of %d bytes: %w", size, err)
	}
	if err := checkDataShards(shards, size, stripeChecksum); err != nil {
		return err
	}
	*fragments = restored
	return nil
}

// Rebuild fills each nil fragment with the bytes that Encode produced. The
// caller has verified each fragment. On error, fragments is unchanged.
func Rebuild(blob cluster.UniqueID, stripe uint32, fragments *Fragments, size int) error {
	// Going through the data checks the stripe checksum, so inconsistent input never gains a valid fragment checksum.
	data, err := Decode(nil, new(OrderByShard(blob, fragments)), size)
	if err != nil {
		return err
	}
	for slot, fragment := range Encode(blob, stripe, data) {
		if fragments[slot] == nil {
			fragments[slot] = fragment
		}
	}
	return nil
}

// scratchBuffers recycles the memory for the data shards that RebuildFragment reconstructs only to check the stripe checksum.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// RebuildFragment is Rebuild for one slot. It reads the shards where they are, computes
// no other slot's parity, and does not modify fragments.
func RebuildFragment(blob cluster.UniqueID, stripe uint32, slot cluster.Slot, fragments *Fragments, size int) ([]byte, error) {
	if fragments[slot] != nil {
		return fragments[slot], nil
	}
	stripeChecksum, err := checkFragments(fragments[:], size)
	if err != nil {
		return nil, err
	}
	shardSize, rebuilt := GetShardSize(size), make([]byte, GetFragmentSize(size))
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], cluster.DataCount*shardSize)

	shards := shardTables.Get().(*WideFragments)
	defer releaseShardTable(shards)
	isRequired := make([]bool, cluster.MemberCount)
	for index, fragment := range OrderByShard(blob, fragments) {
		switch {
		case fragment != nil:
			shards[index] = GetShard(fragment)
		case index == getShardIndex(blob, slot):
			shards[index], isRequired[index] = rebuilt[:0:shardSize], true
		case index < cluster.DataCount:
			shards[index], isRequired[index] = (*scratch)[index*shardSize:index*shardSize:(index+1)*shardSize], true
		}
	}
	if err := getEncoder().ReconstructSome(shards[:len(fragments)], isRequired); err != nil {
		return nil, fmt.Errorf("reconstruct slot %d of a stripe of %d bytes: %w", slot, size, err)
	}
	if err := checkDataShards(shards, size, stripeChecksum); err != nil {
		return nil, err
	}
	writeTrailer(blob, stripe, slot, rebuilt, stripeChecksum)
	return rebuilt, nil
}

// checkDataShards verifies that the data shards are a stripe of size bytes with stripeChecksum, padded with zeros.
func checkDataShards(shards *WideFragments, size int, stripeChecksum uint64) error {
	var hasher xxh3.Hasher
	for index, shard := range shards[:cluster.DataCount] {
		dataSize := max(0, min(len(shard), size-index*len(shard)))
		if slices.ContainsFunc(shard[dataSize:], func(value byte) bool { return value != 0 }) {
			return fmt.Errorf("%w: the padding of slot %d is not zero", ErrInconsistent, index)
		}
		_, _ = hasher.Write(shard[:dataSize]) // A Hasher never fails.
	}
	return compareStripeChecksum(hasher.Sum64(), stripeChecksum)
}

func compareStripeChecksum(actual, expected uint64) error {
	if actual != expected {
		return fmt.Errorf("%w: stripe checksum is %016x, expected %016x", ErrInconsistent, actual, expected)
	}
	return nil
}

// checkFragments returns the stripe checksum of fragments that suffice for a stripe of size bytes.
func checkFragments(fragments [][]byte, size int) (stripeChecksum uint64, err error) {
	if size < 0 || size > StripeSize {
		return 0, fmt.Errorf("%w: stripe size %d is outside [0, %d]", ErrInconsistent, size, StripeSize)
	}
	presentCount := 0
	for slot, fragment := range fragments {
		if fragment == nil {
			continue
		}
		if expected := GetFragmentSize(size); len(fragment) != expected {
			return 0, fmt.Errorf("%w: slot %d has %d bytes, expected %d", ErrInconsistent, slot, len(fragment), expected)
		}
		if presentCount > 0 && getStripeChecksum(fragment) != stripeChecksum {
			return 0, fmt.Errorf("%w: slot %d has a different stripe checksum", ErrInconsistent, slot)
		}
		stripeChecksum = getStripeChecksum(fragment)
		presentCount++
	}
	if presentCount < cluster.DataCount {
		return 0, fmt.Errorf("%w: %d present, %d required", ErrTooFewFragments, presentCount, cluster.DataCount)
	}
	return stripeChecksum, nil
}
