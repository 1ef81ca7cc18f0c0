package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// FetchTime asks a member of the allocation for its clock.
type FetchTime struct {
	Allocation cluster.AllocationID
}

// GetKind implements Request.
func (*FetchTime) GetKind() Kind { return KindFetchTime }

// GetAllocation implements AllocationRequest.
func (m *FetchTime) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *FetchTime) Code(c *codec.Codec) { m.Allocation.Code(c) }

// FetchTimeReply answers FetchTime.
type FetchTimeReply struct {
	Status Status
	// WallTime is in Unix nanoseconds.
	WallTime int64
}

// Code implements codec.Value.
func (r *FetchTimeReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	codec.Int(c, &r.WallTime)
}
