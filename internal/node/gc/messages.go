package gc

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The requests of this package, which only nodes may send.
const (
	KindCheckPrune = wire.KindCollectionBase + iota
	KindCheckStaging
	KindReportLowSpace
)

// CheckPrune asks how far within (After, Version] the horizon may advance without
// releasing an earlier version of a path whose current file the member lacks.
type CheckPrune struct {
	Allocation cluster.AllocationID
	// Epoch is that of the sender's map. Under another, the receiver may hold another slot, or none.
	Epoch          cluster.Epoch
	After, Version uint64
}

// GetKind implements wire.Request.
func (*CheckPrune) GetKind() wire.Kind { return KindCheckPrune }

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
	// IsBlocked means that the version after MaxHorizon superseded a path whose current file lacks fragments.
	IsBlocked bool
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

// GetKind implements wire.Request.
func (*CheckStaging) GetKind() wire.Kind { return KindCheckStaging }

// Code implements codec.Value.
func (m *CheckStaging) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Slice(c, &m.Blobs, (*cluster.UniqueID).Code)
}

// ReportLowSpace asks the group's responsible member to shorten the retention. It has no reply.
type ReportLowSpace struct{ Group cluster.GroupID }

// GetKind implements wire.Request.
func (*ReportLowSpace) GetKind() wire.Kind { return KindReportLowSpace }

// Code implements codec.Value.
func (m *ReportLowSpace) Code(c *codec.Codec) { codec.Uint(c, &m.Group) }
