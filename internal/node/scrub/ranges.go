package scrub

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The scrub lists the blobs of a page of references at one instant, and checks them in order of ID.
// So renames and copies within a page neither hide a blob nor prolong the pass.

// defaultPageLength takes about 4 MiB.
const defaultPageLength = 1 << 15

// stripeRange has the stripes of blob in [first, end).
type stripeRange struct {
	blob       history.Blob
	first, end uint32
}

// scanPage iterates over the references of the page, and sets its end.
func (s *scrubStep) scanPage(yield func(history.Reference) bool) {
	length := 0
	for reference := range history.ScanReferences(s.view, s.cursor.allocation, s.page.start) {
		if length >= s.scrubber.MaxPageLength {
			s.page.end = bytes.Clone(reference.Key)
			return
		}
		if length += max(len(reference.Extents), 1); !yield(reference) {
			return
		}
	}
}

// listRanges lists what the page's references cover, from the cursor's blob on. Its cost is charged as the ranges are read.
func (s *scrubStep) listRanges() {
	firstBlob, isListed := cluster.ParseUniqueKey(s.cursor.key), map[stripeRange]bool{}
	for reference := range s.scanPage {
		for _, extent := range reference.Extents {
			if extent.Blob.ID.Compare(firstBlob) >= 0 {
				first, end := extent.GetStripeRange()
				isListed[stripeRange{extent.Blob, first, end}] = true
			}
		}
	}
	s.ranges = slices.SortedFunc(maps.Keys(isListed), func(a, b stripeRange) int {
		return cmp.Or(a.blob.ID.Compare(b.blob.ID), cmp.Compare(a.first, b.first), cmp.Compare(a.end, b.end))
	})
	s.replaceAbsentInlineFragments()
}

// replaceAbsentInlineFragments does not wait for the cursor, because only a current reference tells such a blob from a released one.
func (s *scrubStep) replaceAbsentInlineFragments() {
	allocation, isAbsent := s.cursor.allocation, map[cluster.UniqueID]bool{}
	for _, stripes := range s.ranges {
		id := stripes.blob.ID
		key := replica.MakeFragmentKey(allocation, wire.FragmentAddress{Blob: id, Slot: s.slot})
		if id.IsInline() && s.view.Get(key) == nil && !replica.IsBlobMissing(s.view, allocation, id) {
			isAbsent[id] = true
		}
	}
	if len(isAbsent) == 0 {
		return
	}
	s.ranges = slices.DeleteFunc(s.ranges, func(stripes stripeRange) bool { return isAbsent[stripes.blob.ID] })
	for reference := range s.scanPage {
		for _, extent := range reference.Extents {
			address := wire.FragmentAddress{Blob: extent.Blob.ID, Slot: s.slot}
			if isAbsent[address.Blob] && s.scrubber.rebuilder.RequestReplacement(allocation, reference.Key, extent.Blob, address) {
				delete(isAbsent, address.Blob)
				s.CheckedCount++
				s.DamagedCount++
			}
		}
	}
}
