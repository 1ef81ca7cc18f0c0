package scrub

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The scrub lists the blobs of an allocation at one instant, and reads them in order of ID.
// So renames and copies neither hide a blob nor prolong the pass.

// stripeRange has the stripes of blob in [first, end).
type stripeRange struct {
	blob       history.Blob
	first, end uint32
}

// rangeListing is a scan of an allocation's references that lasts for several steps.
type rangeListing struct {
	view     kv.Snapshot
	nextKey  []byte
	isListed map[stripeRange]bool
}

// CloseListing releases the snapshot of an unfinished listing. No step may be running.
func (s *Scrubber) CloseListing() {
	if s.listing != nil {
		s.listing.view.Close()
		s.listing = nil
	}
}

// listRanges continues to list what the references cover, from the cursor's blob on, and reports whether it has finished.
func (s *scrubStep) listRanges() bool {
	if s.scrubber.listing == nil {
		s.scrubber.listing = &rangeListing{view: s.scrubber.Store.NewSnapshot(), isListed: map[stripeRange]bool{}}
	}
	listing, firstBlob := s.scrubber.listing, cluster.ParseUniqueKey(s.cursor.key)
	for reference := range history.ScanReferences(listing.view, s.cursor.allocation, listing.nextKey) {
		if s.cost >= scheduler.BurstCost {
			listing.nextKey = bytes.Clone(reference.Key)
			return false
		}
		s.cost += scheduler.ReadCost / 4
		for _, extent := range reference.Extents {
			if extent.Blob.ID.Compare(firstBlob) >= 0 && !s.replaceAbsentInlineFragment(listing.view, reference.Key, extent.Blob) {
				first, end := erasure.CountStripes(extent.Offset+1)-1, erasure.CountStripes(extent.Offset+extent.Length)
				listing.isListed[stripeRange{extent.Blob, first, end}] = true
			}
		}
	}
	s.ranges = slices.SortedFunc(maps.Keys(listing.isListed), func(a, b stripeRange) int {
		return cmp.Or(a.blob.ID.Compare(b.blob.ID), cmp.Compare(a.first, b.first), cmp.Compare(a.end, b.end))
	})
	s.scrubber.CloseListing()
	return true
}

// replaceAbsentInlineFragment does not wait for the cursor, because only a current reference tells such a blob from a released one.
func (s *scrubStep) replaceAbsentInlineFragment(view kv.Reader, referenceKey []byte, blob history.Blob) (isAbsent bool) {
	allocation, address := s.cursor.allocation, wire.FragmentAddress{Blob: blob.ID, Slot: s.slot}
	isAbsent = blob.ID.IsInline() && view.Get(replica.MakeFragmentKey(allocation, address)) == nil &&
		!replica.IsBlobMissing(view, allocation, blob.ID)
	if isAbsent && s.scrubber.rebuilder.RequestReplacement(allocation, referenceKey, blob, address) {
		s.CheckedCount++
		s.DamagedCount++
	}
	return isAbsent
}
