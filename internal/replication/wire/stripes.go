package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// These limits bound the index keys and the seeks that one CheckStripes costs a member.
const (
	MaxCheckedStripes = 8192
	MaxCheckedRanges  = 1024
)

// StripeRange is Count consecutive stripes of a blob.
type StripeRange struct {
	Blob         history.Blob
	First, Count uint32
	// IsCommitted is not encoded. It means that the committed history names the blob.
	IsCommitted bool
}

// Code implements codec.Value.
func (r *StripeRange) Code(c *codec.Codec) {
	r.Blob.Code(c)
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Count)
}

// CheckStripes asks which fragments a member has on disk. No fragment is sent, and none is read without VerifiesChecksums.
//
// Its items are the stripes of Ranges, in order. Without Ranges it has one item:
// all content that the history names up to Decided, which is also a piggybacked Commit.
type CheckStripes struct {
	Allocation cluster.AllocationID
	// Epoch is that of the sender's map. A member with a newer map answers StatusNotMember.
	Epoch   cluster.Epoch
	Decided history.Head
	Ranges  []StripeRange
	// VerifiesChecksums counts only fragments with a correct checksum, of at most MaxVerifiedStripes.
	VerifiesChecksums bool
}

// GetKind implements Request.
func (*CheckStripes) GetKind() Kind { return KindCheckStripes }

// GetAllocation implements AllocationRequest.
func (m *CheckStripes) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *CheckStripes) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	m.Decided.Code(c)
	codec.LimitedSlice(c, &m.Ranges, MaxCheckedRanges, (*StripeRange).Code)
	c.Bool(&m.VerifiesChecksums)
	limit := uint64(MaxCheckedStripes)
	if m.VerifiesChecksums {
		limit = MaxVerifiedStripes
	}
	if itemCount := m.CountItems(); itemCount > limit {
		c.Fail("%d stripes exceed the limit of %d", itemCount, limit)
	}
}

// MaxVerifiedStripes bounds the fragments that a member reads for one CheckStripes.
const MaxVerifiedStripes = 64

// CountItems returns the number of bits that the reply has.
func (m *CheckStripes) CountItems() (itemCount uint64) {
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

// IsHeld is false for an item beyond the reply.
func (r *CheckStripesReply) IsHeld(item int) bool {
	return item/8 < len(r.Held) && r.Held[item/8]>>(item%8)&1 != 0
}

// MarkHeld sets the bit of item.
func (r *CheckStripesReply) MarkHeld(item int) { r.Held[item/8] |= 1 << (item % 8) }
