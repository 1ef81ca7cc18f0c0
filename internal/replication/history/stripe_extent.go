package history

import "github.com/picoleta/ostraka/internal/base/erasure"

// MakeRange returns the range of an extent that lies within one stripe.
func (e *Extent) MakeRange() *erasure.Range {
	stripe := erasure.GetStripeIndex(e.Offset)
	start := int(e.Offset - erasure.GetStripeOffset(stripe))
	return erasure.NewRange(e.Blob.ID, stripe, erasure.GetStripeSize(e.Blob.Size, stripe), start, start+int(e.Length))
}

// MakeStripeRange returns nil unless all extents of the answer are one part of one stripe, which the answering group stores.
func (a *Answer) MakeStripeRange() *erasure.Range {
	if a.File == nil || len(a.File.Extents) != 1 {
		return nil
	}
	e := &a.File.Extents[0]
	if e.IsHole() || e.Blob.IsRemote() || erasure.GetStripeIndex(e.Offset) != erasure.GetStripeIndex(e.Offset+e.Length-1) {
		return nil
	}
	return e.MakeRange()
}
