package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// MaxRelayedBatches limits the batches of one RelayHistory.
const MaxRelayedBatches = 256

// RelayHistory gives a member consecutive batches that another member has committed. It has no ballot, and its reply is no vote.
type RelayHistory struct {
	Allocation cluster.AllocationID
	Batches    [][]byte
}

// GetKind implements Request.
func (*RelayHistory) GetKind() Kind { return KindRelayHistory }

// GetAllocation implements AllocationRequest.
func (m *RelayHistory) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *RelayHistory) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.LimitedSlice(c, &m.Batches, MaxRelayedBatches, codeBytes)
}
