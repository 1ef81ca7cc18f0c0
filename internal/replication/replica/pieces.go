package replica

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ReadPieces returns a verified partial fragment, or else the result of ReadFragment, which tells absent piece checksums from damage.
func ReadPieces(
	store kv.Store, allocation cluster.AllocationID, address wire.FragmentAddress, selection wire.PieceSelection,
) ([]byte, error) {
	if pieces, stripeSize := selection.Pieces, int(min(selection.StripeSize, erasure.StripeSize)); pieces != 0 && pieces != erasure.AllPieces {
		partial, err := store.ReadFragmentSpans(MakeFragmentKey(allocation, address), pieces.ScanSpans(stripeSize))
		if err == nil && erasure.VerifyPieces(address.Blob, address.Stripe, address.Slot, stripeSize, pieces, partial) {
			return partial, nil
		}
	}
	return ReadFragment(store, allocation, address)
}

// addStripe serves wire.Read.WithStripe. content may be nil. The reader fetches what the reply lacks, which also reports any damage.
func (r *Replica) addStripe(request *wire.Read, content *erasure.Range, reply *wire.ReadReply) {
	if content == nil {
		return
	}
	address := wire.FragmentAddress{Blob: content.Blob, Stripe: content.Stripe, Slot: r.header.Slot}
	selection := wire.SelectPieces(content, content.SelectPieces(address.Slot, request.Avoided))
	// The wait for a hard disk would make the reader ask further members, whose disks would read too.
	if selection.Pieces != 0 && !r.store.IsOnBulkDevice(r.store.Get(MakeFragmentKey(r.allocation, address))) {
		reply.Fragment, _ = ReadPieces(r.store, r.allocation, address, selection)
	}
}
