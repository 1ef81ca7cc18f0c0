package node

import (
	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// cutPieces replaces each fragment by the piece that request asks for. One without that range stays whole, and the reader rejects it.
func cutPieces(request *wire.FetchFragments, fragments [][]byte) {
	for i, fragment := range fragments {
		address := request.Addresses[i]
		piece := erasure.CutPiece(erasure.PieceAddress{
			Blob: address.Blob, Stripe: address.Stripe, Slot: address.Slot, Offset: int(request.PieceOffset), Length: int(request.PieceLength),
		}, fragment)
		if piece != nil {
			bufferpool.Release(fragment)
			fragments[i] = piece
		}
	}
}
