package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// Stage stores one fragment outside any batch. The reply is a StatusReply, sent after the sync.
type Stage struct {
	Allocation cluster.AllocationID
	// Epoch is that of the sender's map.
	Epoch   cluster.Epoch
	Address FragmentAddress
	// Committed marks a rebuilt fragment of a blob that the committed history already names.
	Committed bool
	Fragment  []byte
}

// GetKind implements Request.
func (*Stage) GetKind() Kind { return KindStage }

// GetAllocation implements AllocationRequest.
func (m *Stage) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *Stage) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	m.Address.Code(c)
	c.Bool(&m.Committed)
	c.Bytes(&m.Fragment)
}

// RenewStaging says that the uploader of staged blobs is still running, so that members do not abort them.
type RenewStaging struct {
	Allocation cluster.AllocationID
	Blobs      []cluster.UniqueID
}

// GetKind implements Request.
func (*RenewStaging) GetKind() Kind { return KindRenewStaging }

// GetAllocation implements AllocationRequest.
func (m *RenewStaging) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *RenewStaging) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Slice(c, &m.Blobs, (*cluster.UniqueID).Code)
}

// RenewStagingReply answers RenewStaging.
type RenewStagingReply struct {
	Status Status
	// Interval is the time until the member expects the next renewal.
	Interval time.Duration
}

// Code implements codec.Value.
func (r *RenewStagingReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	if r.Status == StatusOK {
		codec.Int(c, &r.Interval)
	}
}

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

// GetAllocation implements AllocationRequest.
func (m *ReportStaging) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *ReportStaging) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Incomplete)
}
