package erasure

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
)

// Range collects the whole or partial fragments that give a range of one stripe. Only VerifyFragment is safe for concurrent use.
//
// Each byte offset of the shards is coded by itself, so a piece of a data shard can be rebuilt from that piece of any 6 others.
type Range struct {
	Blob       cluster.UniqueID
	Stripe     uint32
	StripeSize int
	// Fragments are verified. They are whole if the range is.
	Fragments Fragments

	start, end   int
	needed, held [cluster.MemberCount]PieceSet
	// buffers belong to bufferpool.
	buffers [][]byte
}

// NewRange returns bytes [start, end) of a stripe of stripeSize bytes, without any fragment.
func NewRange(blob cluster.UniqueID, stripe uint32, stripeSize, start, end int) *Range {
	r := &Range{Blob: blob, Stripe: stripe, StripeSize: stripeSize, start: start, end: end}
	for slot := range cluster.Slot(cluster.DataCount) {
		switch first, last := r.clipToShard(slot); {
		case r.IsWhole():
			r.needed[slot] = AllPieces
		case first >= last:
		case countPieces(stripeSize) == 0 || makePieceSet(first, last) == makePieceSet(0, GetShardSize(stripeSize)):
			r.needed[slot] = AllPieces
		default:
			r.needed[slot] = makePieceSet(first, last)
		}
	}
	return r
}

// NewWholeRange is NewRange for all of a stripe of a blob of blobSize bytes.
func NewWholeRange(blob cluster.UniqueID, stripe uint32, blobSize int64) *Range {
	stripeSize := GetStripeSize(blobSize, stripe)
	return NewRange(blob, stripe, stripeSize, 0, stripeSize)
}

// IsWhole reports whether the range is its whole stripe. Any 6 fragments then cost the same bytes.
func (r *Range) IsWhole() bool { return r.end-r.start == r.StripeSize }

func (r *Range) clipToShard(slot cluster.Slot) (start, end int) {
	shardSize := GetShardSize(r.StripeSize)
	return max(r.start-int(slot)*shardSize, 0), min(r.end-int(slot)*shardSize, shardSize)
}

// GetPieces returns the union of the pieces that have bytes of the range in the shards of slots.
func (r *Range) GetPieces(slots cluster.SlotSet) (pieces PieceSet) {
	for slot := range slots.All() {
		pieces |= r.needed[slot]
	}
	return pieces
}

// SelectPieces returns what the member of slot should send if those in avoided may send nothing.
func (r *Range) SelectPieces(slot cluster.Slot, avoided cluster.SlotSet) PieceSet {
	if r.IsWhole() {
		return AllPieces
	}
	return r.needed[slot] | r.GetPieces(avoided&cluster.AllSlots)
}

// GetHeldPieces returns those of the fragment of slot.
func (r *Range) GetHeldPieces(slot cluster.Slot) PieceSet { return r.held[slot] }

// FindHolders returns the slots whose fragments have pieces.
func (r *Range) FindHolders(pieces PieceSet) (slots cluster.SlotSet) {
	for slot, held := range r.held {
		if held != 0 && held.Contains(pieces) {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

// FindMissingSlots returns the data slots whose part of the range has not arrived.
func (r *Range) FindMissingSlots() (slots cluster.SlotSet) {
	for slot, needed := range r.needed {
		if !r.held[slot].Contains(needed) {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

// IsCompleteWith reports whether Decode would succeed after the arrival of whole fragments of further.
func (r *Range) IsCompleteWith(further cluster.SlotSet) bool {
	for slot := range (r.FindMissingSlots() &^ further).All() {
		if (r.FindHolders(r.needed[slot]) | further).Count() < cluster.DataCount {
			return false
		}
	}
	return true
}

// VerifyFragment returns the intact pieces of a reply to a request for requested, or 0.
// A member may send the whole fragment instead, as it must if that has no piece checksums.
func (r *Range) VerifyFragment(slot cluster.Slot, requested PieceSet, fragment []byte) PieceSet {
	return r.VerifyFragmentOf(r.Blob, slot, requested, fragment)
}

// VerifyFragmentOf is VerifyFragment for a reply that may arrive after Blob has changed.
func (r *Range) VerifyFragmentOf(blob cluster.UniqueID, slot cluster.Slot, requested PieceSet, fragment []byte) PieceSet {
	switch {
	case hasFragmentSize(fragment, r.StripeSize) && Verify(blob, r.Stripe, slot, fragment):
		return AllPieces
	case requested != AllPieces && VerifyPieces(blob, r.Stripe, slot, r.StripeSize, requested, fragment):
		return requested
	default:
		return 0
	}
}

// AddFragment takes a fragment with the result of VerifyFragment, unless it has less than an earlier one.
// The range then owns buffer, which fragment aliases. buffer may be nil.
func (r *Range) AddFragment(slot cluster.Slot, pieces PieceSet, fragment, buffer []byte) {
	if pieces != r.held[slot] && pieces.Contains(r.held[slot]) {
		r.Fragments[slot], r.held[slot] = fragment, pieces
		if buffer != nil {
			r.buffers = append(r.buffers, buffer)
		}
	}
}

// ReleaseBuffers ends the use of the fragments, and of the result of Decode.
func (r *Range) ReleaseBuffers() {
	bufferpool.Release(r.buffers...)
	r.buffers, r.Fragments, r.held = nil, Fragments{}, [cluster.MemberCount]PieceSet{}
}

// Decode returns the bytes of the range in order, one part for each shard. It copies none that a data fragment has.
func (r *Range) Decode() ([][]byte, error) {
	if !r.IsCompleteWith(0) {
		return nil, fmt.Errorf("%w: slots %v of stripe %d are missing", ErrTooFewFragments, r.FindMissingSlots(), r.Stripe)
	}
	stripeChecksum, err := findStripeChecksum(r.Fragments[:])
	if err != nil {
		return nil, err
	}
	missing := r.FindMissingSlots()
	var shards WideFragments
	if r.IsWhole() && missing != 0 {
		if shards, err = r.reconstructShards(missing, 0, GetShardSize(r.StripeSize)); err == nil {
			err = checkDataShards(&shards, r.StripeSize, stripeChecksum)
		}
	}
	parts := make([][]byte, 0, cluster.DataCount)
	for slot := cluster.Slot(0); slot < cluster.DataCount && err == nil; slot++ {
		switch start, end := r.clipToShard(slot); {
		case start >= end:
		case !missing.Has(slot):
			parts = append(parts, r.sliceShard(slot, start, end))
		case r.IsWhole():
			parts = append(parts, shards[slot][:end])
		default:
			shards, err = r.reconstructShards(1<<slot, start, end)
			parts = append(parts, shards[slot])
		}
	}
	if err != nil {
		return nil, err
	}
	return parts, nil
}

func (r *Range) sliceShard(slot cluster.Slot, start, end int) []byte {
	return r.Fragments[slot][r.held[slot].locateByte(start):][: end-start : end-start]
}

// reconstructShards returns bytes [start, end) of the shards of targets, and of those that have them.
func (r *Range) reconstructShards(targets cluster.SlotSet, start, end int) (shards WideFragments, err error) {
	for slot := range r.FindHolders(r.GetPieces(targets)).All() {
		shards[slot] = r.sliceShard(slot, start, end)
	}
	isRequired := make([]bool, cluster.MemberCount)
	for slot := range targets.All() {
		buffer := bufferpool.Acquire(end - start)
		shards[slot], isRequired[slot], r.buffers = buffer[:0], true, append(r.buffers, buffer)
	}
	if err := getEncoder().ReconstructSome(shards[:cluster.MemberCount], isRequired); err != nil {
		return shards, fmt.Errorf("reconstruct slots %v of a stripe of %d bytes: %w", targets, r.StripeSize, err)
	}
	return shards, nil
}
