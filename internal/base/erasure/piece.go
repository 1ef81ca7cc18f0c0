package erasure

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A piece is a range of a shard, followed by the stripe checksum and a checksum of its own. It is never stored:
// a member cuts it from a fragment for a reader that needs only that range. journal/pieces.md has the reasons.

// PieceAddress names Length bytes at Offset of a shard with ShardSize bytes.
type PieceAddress struct {
	Blob                      cluster.UniqueID
	Stripe                    uint32
	Slot                      cluster.Slot
	ShardSize, Offset, Length int
}

func (a PieceAddress) computeChecksum(data []byte, stripeChecksum uint64) uint64 {
	var buffer [64]byte
	input := a.Blob.AppendKey(buffer[:0])
	fields := [...]uint64{xxh3.Hash(data), stripeChecksum, uint64(a.Stripe), uint64(a.Slot), uint64(a.ShardSize), uint64(a.Offset)}
	for _, field := range fields {
		input = binary.LittleEndian.AppendUint64(input, field)
	}
	return xxh3.Hash(input)
}

// CutPiece returns the piece at address, or nil unless fragment is the intact one that has it. An address.ShardSize of 0 accepts any.
// The fragment is verified after the piece is hashed, so no byte is ever without a checksum.
func CutPiece(address PieceAddress, fragment []byte) []byte {
	if address.ShardSize == 0 {
		address.ShardSize = len(fragment) - trailerSize
	}
	if address.ShardSize != len(fragment)-trailerSize || address.Length <= 0 || address.Offset < 0 ||
		address.Length > address.ShardSize-address.Offset {
		return nil
	}
	data, stripeChecksum := fragment[address.Offset:][:address.Length], getStripeChecksum(fragment)
	checksum := address.computeChecksum(data, stripeChecksum)
	if !Verify(address.Blob, address.Stripe, address.Slot, fragment) {
		return nil
	}
	piece := append(make([]byte, 0, len(data)+trailerSize), data...)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(piece, stripeChecksum), checksum)
}

// VerifyPiece reports whether piece is intact, and was cut at address.
func VerifyPiece(address PieceAddress, piece []byte) bool {
	return len(piece) == address.Length+trailerSize &&
		binary.LittleEndian.Uint64(piece[len(piece)-checksumSize:]) == address.computeChecksum(GetShard(piece), getStripeChecksum(piece))
}

// DecodePiece returns the bytes of the data shard at index. pieces is by shard, and has verified pieces of one range.
// The stripe checksum cannot be recomputed from a range, but all pieces must name the same.
func DecodePiece(pieces *Fragments, index int) ([]byte, error) {
	if pieces[index] != nil {
		return GetShard(pieces[index]), nil
	}
	var shards [cluster.MemberCount][]byte
	var first []byte
	for i, piece := range pieces {
		if piece == nil {
			continue
		}
		if first == nil {
			first = piece
		}
		if getStripeChecksum(piece) != getStripeChecksum(first) {
			return nil, fmt.Errorf("%w: the piece of shard %d has a different stripe checksum", ErrInconsistent, i)
		}
		shards[i] = GetShard(piece)
	}
	isRequired := make([]bool, cluster.MemberCount)
	isRequired[index] = true
	if err := getEncoder().ReconstructSome(shards[:], isRequired); err != nil {
		return nil, fmt.Errorf("reconstruct a piece of shard %d: %w", index, err)
	}
	return shards[index], nil
}
