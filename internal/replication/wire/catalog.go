package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// NameAllocation gives a member the catalog entry of a new allocation, so that the name survives a loss
// of the controllers from the first write on. The reply is a StatusReply.
type NameAllocation struct {
	Allocation cluster.AllocationID
	Name       string
	// CreatedAt is in Unix milliseconds.
	CreatedAt int64
	// PredecessorSerial is the serial of the deleted allocation that last had Name, or 0.
	PredecessorSerial uint64
}

// GetKind implements Request.
func (*NameAllocation) GetKind() Kind { return KindNameAllocation }

// Code implements codec.Value.
func (m *NameAllocation) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	c.String(&m.Name)
	codec.Int(c, &m.CreatedAt)
	codec.Uint(c, &m.PredecessorSerial)
}
