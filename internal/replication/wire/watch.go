package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// WatchDuration is the time after which a member answers Watch without a change. A connection of ClassProbe may be silent for that long.
const WatchDuration = 12 * time.Second

// Watch waits until the member has committed a batch above After that may write a path with Prefix. It needs version 5.
type Watch struct {
	Allocation cluster.AllocationID
	After      uint64
	Prefix     string
}

// GetKind implements Request.
func (*Watch) GetKind() Kind { return KindWatch }

// GetAllocation implements AllocationRequest.
func (m *Watch) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Watch) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.After)
	c.String(&m.Prefix)
}

// WatchReply answers Watch. It carries no change, so the sender continues with a quorum read of the log.
type WatchReply struct {
	Status Status
	// UnchangedVersion is at least Watch.After. The batches between them are committed, and write no path with the prefix.
	UnchangedVersion uint64
}

// Code implements codec.Value.
func (r *WatchReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	codec.Uint(c, &r.UnchangedVersion)
}
