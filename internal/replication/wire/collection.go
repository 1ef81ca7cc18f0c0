package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// CheckPrune asks for the state of a replica, before a prune up to Version.
type CheckPrune struct {
	Allocation cluster.AllocationID
	// Epoch is that of the sender's map. Under another, the receiver may hold another slot, or none.
	Epoch   cluster.Epoch
	Version uint64
	// Successors are blobs of a data allocation for whose further fragments its owner's prune waits.
	Successors []history.Blob
}

// GetKind implements Request.
func (*CheckPrune) GetKind() Kind { return KindCheckPrune }

// Code implements codec.Value.
func (m *CheckPrune) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Version)
	codec.LimitedSlice(c, &m.Successors, MaxCheckedRanges, (*history.Blob).Code)
}

// CheckPruneReply describes only durable state. It is zero for a member without a usable replica, or with another epoch.
type CheckPruneReply struct {
	Committed uint64
	// IsComplete means that the member has every fragment that its committed history names.
	IsComplete bool
	// LacksSpace means that the batch after Committed does not fit.
	LacksSpace bool
	// MayLackKeys means that the replica is truncated, or not yet checked. The other fields are then unset.
	MayLackKeys bool
}

// Code implements codec.Value.
func (r *CheckPruneReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Committed)
	c.Bool(&r.IsComplete)
	c.Bool(&r.LacksSpace)
	c.Bool(&r.MayLackKeys)
}

// CheckReleased asks which of Blobs the member has released. The sender's committed history names them, and ends with the batch that
// Ballot created at Version. Its reply lists those blobs.
type CheckReleased struct {
	Allocation cluster.AllocationID
	Epoch      cluster.Epoch
	Version    uint64
	Ballot     cluster.Ballot
	Blobs      []cluster.UniqueID
}

// GetKind implements Request.
func (*CheckReleased) GetKind() Kind { return KindCheckReleased }

// Code implements codec.Value.
func (m *CheckReleased) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Version)
	m.Ballot.Code(c)
	codec.Slice(c, &m.Blobs, (*cluster.UniqueID).Code)
}

// CheckRanges asks whether the sender's list of each sealed range has every published blob. It needs cluster version 4.
type CheckRanges struct {
	Allocation, Location cluster.AllocationID
	// Version is the sender's committed one.
	Version uint64
	Ranges  []history.SpreadChange
}

// GetKind implements Request.
func (*CheckRanges) GetKind() Kind { return KindCheckRanges }

// Code implements codec.Value.
func (m *CheckRanges) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Location.Code(c)
	codec.Uint(c, &m.Version)
	codec.Slice(c, &m.Ranges, (*history.SpreadChange).Code)
}

// CheckRangesReply is zero unless the member has a checked replica at the request's version or above.
type CheckRangesReply struct{ IsCompared, HasOmittedBlob bool }

// Code implements codec.Value.
func (r *CheckRangesReply) Code(c *codec.Codec) {
	c.Bool(&r.IsCompared)
	c.Bool(&r.HasOmittedBlob)
}

// CheckStaging asks which of the staged blobs have a running uploader. Its reply lists those.
type CheckStaging struct {
	Allocation cluster.AllocationID
	Blobs      []cluster.UniqueID
}

// GetKind implements Request.
func (*CheckStaging) GetKind() Kind { return KindCheckStaging }

// Code implements codec.Value.
func (m *CheckStaging) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Slice(c, &m.Blobs, (*cluster.UniqueID).Code)
}

// ReportLowSpace asks a member to shorten the retention in the group. It has no reply.
type ReportLowSpace struct{ Group cluster.GroupID }

// GetKind implements Request.
func (*ReportLowSpace) GetKind() Kind { return KindReportLowSpace }

// Code implements codec.Value.
func (m *ReportLowSpace) Code(c *codec.Codec) { codec.Uint(c, &m.Group) }
