package protocol

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/history"
)

// These limits bound the index keys and the seeks that one CheckStripes costs a member.
const (
	maxCheckedStripes = 8192
	maxCheckedRanges  = 1024
)

// StripeRange is Count consecutive stripes of a blob.
type StripeRange struct {
	Blob         history.Blob
	First, Count uint32
	// isCommitted is not encoded. It means that the committed history names the blob.
	isCommitted bool
}

func makeStripeRange(extent history.Extent, isCommitted bool) StripeRange {
	first, end := uint32(extent.Offset/erasure.StripeSize), erasure.CountStripes(extent.Offset+extent.Length)
	return StripeRange{Blob: extent.Blob, First: first, Count: end - first, isCommitted: isCommitted}
}

// Code implements codec.Value.
func (r *StripeRange) Code(c *codec.Codec) {
	r.Blob.Code(c)
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Count)
}

// splitIntoPages returns ranges as lists that each fit one CheckStripes.
func splitIntoPages(ranges []StripeRange) (pages [][]StripeRange) {
	var capacity uint32
	for _, remainder := range ranges {
		for remainder.Count > 0 {
			if capacity == 0 || len(pages[len(pages)-1]) == maxCheckedRanges {
				pages, capacity = append(pages, nil), maxCheckedStripes
			}
			taken := remainder
			taken.Count = min(remainder.Count, capacity)
			pages[len(pages)-1] = append(pages[len(pages)-1], taken)
			capacity -= taken.Count
			remainder.First += taken.Count
			remainder.Count -= taken.Count
		}
	}
	return pages
}

// CheckStripes asks which fragments a member has on disk. No fragment is read or sent.
//
// Its items are the stripes of Ranges, in order. Without Ranges it has one item:
// all content that the history names up to Decided, which is also a piggybacked Commit.
type CheckStripes struct {
	Allocation cluster.AllocationID
	// Epoch is that of the sender's map. A member with a newer map answers StatusNotMember.
	Epoch   cluster.Epoch
	Decided history.Head
	Ranges  []StripeRange
}

// GetKind implements Request.
func (*CheckStripes) GetKind() Kind { return KindCheckStripes }

// Code implements codec.Value.
func (m *CheckStripes) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	m.Decided.Code(c)
	codec.LimitedSlice(c, &m.Ranges, maxCheckedRanges, (*StripeRange).Code)
	if itemCount := m.countItems(); itemCount > maxCheckedStripes {
		c.Fail("%d stripes exceed the limit of %d", itemCount, maxCheckedStripes)
	}
}

func (m *CheckStripes) countItems() (itemCount uint64) {
	for _, stripes := range m.Ranges {
		itemCount += uint64(stripes.Count)
	}
	return max(itemCount, 1)
}

// CheckStripesReply answers CheckStripes. It is sent once all that it reports is synced.
type CheckStripesReply struct {
	Status Status
	// Held has one bit for each item, starting with the lowest bit of the first byte.
	Held []byte
}

// Code implements codec.Value.
func (r *CheckStripesReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	if r.Status == StatusOK {
		c.Bytes(&r.Held)
	}
}

func (r *CheckStripesReply) isHeld(item int) bool {
	return item/8 < len(r.Held) && r.Held[item/8]>>(item%8)&1 != 0
}

func (r *CheckStripesReply) markHeld(item int) { r.Held[item/8] |= 1 << (item % 8) }

// ReportStaging says which members lack staged stripes of an upload that is still running. It has no reply.
// It only informs the controllers, and expires after StagingReportLifetime.
type ReportStaging struct {
	Allocation cluster.AllocationID
	// Epoch is that of the members which Incomplete describes. A member that has joined since lacks the stripes too.
	Epoch      cluster.Epoch
	Incomplete cluster.SlotSet
}

// GetKind implements Request.
func (*ReportStaging) GetKind() Kind { return KindReportStaging }

// Code implements codec.Value.
func (m *ReportStaging) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Incomplete)
}
