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
}

// GetKind implements Request.
func (*FetchFragments) GetKind() Kind { return KindFetchFragments }

// GetAllocation implements AllocationRequest.
func (m *FetchFragments) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *FetchFragments) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.LimitedSlice(c, &m.Addresses, maxFetchAddresses, (*FragmentAddress).Code)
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
