package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// CheckPrune asks how far within (After, Version] the horizon may advance without
// releasing an earlier version of a path whose current file the member lacks.
type CheckPrune struct {
	Allocation cluster.AllocationID
	// Epoch is that of the sender's map. Under another, the receiver may hold another slot, or none.
	Epoch          cluster.Epoch
	After, Version uint64
}

// GetKind implements Request.
func (*CheckPrune) GetKind() Kind { return KindCheckPrune }

// Code implements codec.Value.
func (m *CheckPrune) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.Version)
}

// CheckPruneReply describes only durable state. It is zero for a member without a usable replica, or with another epoch.
type CheckPruneReply struct {
	Committed  uint64
	MaxHorizon uint64
	// IsBlocked means that the version after MaxHorizon superseded paths whose current files lack fragments,
	// and that repair has proved all of those files lost. For a member below CheckPrune.Version, see LacksSpace.
	IsBlocked bool
}

// LacksSpace reports whether the member is behind request because its next batch does not fit.
func (r *CheckPruneReply) LacksSpace(request *CheckPrune) bool {
	return r.IsBlocked && r.Committed < request.Version
}

// Code implements codec.Value.
func (r *CheckPruneReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Committed)
	codec.Uint(c, &r.MaxHorizon)
	c.Bool(&r.IsBlocked)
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

// ReportLowSpace asks the group's responsible member to shorten the retention, and any other member to prune too. It has no reply.
type ReportLowSpace struct{ Group cluster.GroupID }

// GetKind implements Request.
func (*ReportLowSpace) GetKind() Kind { return KindReportLowSpace }

// Code implements codec.Value.
func (m *ReportLowSpace) Code(c *codec.Codec) { codec.Uint(c, &m.Group) }
