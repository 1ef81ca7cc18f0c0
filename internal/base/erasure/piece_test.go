package erasure

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestPieceIsBoundToItsAddressAndBytes(t *testing.T) {
	// Equal bytes at each address leave only the binding to tell the pieces apart.
	address := PieceAddress{Blob: cluster.UniqueID{Origin: 1}, Stripe: 2, Slot: 3, ShardSize: 100, Offset: 10, Length: 20}
	fragment := Encode(address.Blob, address.Stripe, make([]byte, 600))[address.Slot]
	piece := CutPiece(address, fragment)
	require.True(t, VerifyPiece(address, piece))
	for index, change := range []func(*PieceAddress){
		func(a *PieceAddress) { a.Blob.Sequence++ }, func(a *PieceAddress) { a.Stripe++ }, func(a *PieceAddress) { a.Slot++ },
		func(a *PieceAddress) { a.ShardSize++ }, func(a *PieceAddress) { a.Offset = 81 }, func(a *PieceAddress) { a.Length = 91 },
	} {
		changed := address
		change(&changed)
		require.False(t, VerifyPiece(changed, piece), "change %d", index)
		require.Nil(t, CutPiece(changed, fragment), "change %d", index)
	}
	flipBit := func(data []byte, index int) []byte {
		flipped := bytes.Clone(data)
		flipped[index] ^= 1
		return flipped
	}
	for index := range piece {
		require.False(t, VerifyPiece(address, flipBit(piece, index)), "byte %d", index)
	}
	for index := range fragment {
		require.Nil(t, CutPiece(address, flipBit(fragment, index)), "byte %d", index)
	}
	address.ShardSize = 0
	require.Nil(t, CutPiece(address, nil))
}

func TestPieceIsDecodedFromAnySixOthers(t *testing.T) {
	const shardSize, offset, length = 1000, 123, 77
	data := makeRandomData(cluster.DataCount * shardSize)
	cutPieces := func(data []byte, slots cluster.SlotSet) (pieces Fragments) {
		fragments := Encode(cluster.UniqueID{}, 0, data)
		for slot := range slots.All() {
			pieces[slot] = CutPiece(PieceAddress{Slot: slot, Offset: offset, Length: length}, fragments[slot])
		}
		return pieces
	}
	for slots := range cluster.AllSlots + 1 {
		for index := 0; slots.Count() == cluster.DataCount && index < cluster.DataCount; index++ {
			actual, err := DecodePiece(new(cutPieces(data, slots)), index)
			require.NoError(t, err)
			require.Equal(t, data[index*shardSize+offset:][:length], actual)
		}
	}
	mixed := cutPieces(data, cluster.AllSlots)
	mixed[0], mixed[1] = nil, cutPieces(make([]byte, len(data)), cluster.AllSlots)[1]
	_, err := DecodePiece(&mixed, 0)
	require.ErrorIs(t, err, ErrInconsistent)
}
