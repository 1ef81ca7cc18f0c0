package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// FragmentAddress names one fragment within an allocation.
type FragmentAddress struct {
	Blob   cluster.UniqueID
	Stripe uint32
	// Slot is that of a member, or its erasure.GetExtraSlot.
	Slot cluster.Slot
}

// Code implements codec.Value.
func (a *FragmentAddress) Code(c *codec.Codec) {
	a.Blob.Code(c)
	codec.Uint(c, &a.Stripe)
	codec.Uint(c, &a.Slot)
}

// FetchFragments reads fragments by address. Blobs are immutable, so any node that has them may answer.
type FetchFragments struct {
	Allocation cluster.AllocationID
	Addresses  []FragmentAddress
	// DiskRun applies to a request with one address. It needs version 5, and affects only the cost of the read.
	DiskRun DiskRun
	// PieceLength, unless 0, asks for the erasure.CutPiece of each fragment. Below version 5, the reply has the whole fragments.
	PieceOffset, PieceLength uint32
}

// MaxDiskRunStripes bounds what a member reads ahead. It makes a run 3 MiB on each member,
// which a hard disk reads in twice the time of its seek.
const MaxDiskRunStripes = 12

// DiskRun has consecutive stripes of a blob, whose fragments a client fetches one by one. A member that must
// read one of them from its disk reads them all, for one seek. The zero value has no stripes.
type DiskRun struct {
	First uint32
	Count uint8
}

// HasStripe reports whether the run includes stripe.
func (r DiskRun) HasStripe(stripe uint32) bool {
	return stripe >= r.First && stripe-r.First < uint32(r.Count)
}

// Code implements codec.Value.
func (r *DiskRun) Code(c *codec.Codec) {
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Count)
}

// GetKind implements Request.
func (*FetchFragments) GetKind() Kind { return KindFetchFragments }

// GetAllocation implements AllocationRequest.
func (m *FetchFragments) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *FetchFragments) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.LimitedSlice(c, &m.Addresses, maxFetchAddresses, (*FragmentAddress).Code)
	if c.HasVersion(5) {
		m.DiskRun.Code(c)
		codec.Uint(c, &m.PieceOffset)
		codec.Uint(c, &m.PieceLength)
	}
}

// FetchFragmentsReply has one element for each address: nil if the fragment is absent or damaged.
type FetchFragmentsReply struct {
	Status    Status
	Fragments [][]byte
	// HasUnreadable means that a nil element may stand for an intact fragment whose read has failed.
	HasUnreadable bool
	Payload       []byte
}

// SetPayload implements PayloadOwner.
func (r *FetchFragmentsReply) SetPayload(payload []byte) { r.Payload = payload }

// Code implements codec.Value.
func (r *FetchFragmentsReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	c.Bool(&r.HasUnreadable)
	c.ByteSlices(&r.Fragments)
}
