package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// ReserveSpace keeps other reservations from the space that the rest of an upload needs. No guarantee depends on it.
// A member answers StatusNoSpace if it lacks that space, and StatusBacklogged if others have reserved it.
type ReserveSpace struct {
	Allocation cluster.AllocationID
	// The fragments of Blob use up the reservation. It replaces that of Previous, which may be zero.
	Blob, Previous cluster.UniqueID
	// ByteCount is the size on one member. 0 only ends the reservation of Previous.
	ByteCount uint64
}

// GetKind implements Request.
func (*ReserveSpace) GetKind() Kind { return KindReserveSpace }

// GetAllocation implements AllocationRequest.
func (m *ReserveSpace) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *ReserveSpace) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Blob.Code(c)
	m.Previous.Code(c)
	codec.Uint(c, &m.ByteCount)
}
