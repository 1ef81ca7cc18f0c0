package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// MirrorSnapshotName is that of the last complete state of a mirror's target.
const MirrorSnapshotName = "mirror"

// MirrorPhase says who may change the files of an allocation. Values never change.
type MirrorPhase uint8

// The phases, in the only order in which they occur.
const (
	MirrorNone MirrorPhase = iota
	MirrorFollowing
	MirrorPromoting
	MirrorPromoted
)

// MirrorState is the cursor of a mirror, which its target stores. Members interpret only Phase and Token.
type MirrorState struct {
	Phase MirrorPhase
	// Token is new in each ChangeSetMirror, so that no delayed write of an earlier attempt applies.
	Token uint64
	// Owner identifies the process that last copied.
	Owner uint64
	// Source identifies the source allocation, and its cluster.
	Source string
	// SourceVersion and SourceTime describe the source's snapshot that equals MirrorSnapshotName. SourceTime is 0 before the first.
	SourceVersion uint64
	SourceTime    int64
	// PendingVersion and PendingTime describe the snapshot that is being copied. PendingTime is 0 if there is none.
	PendingVersion uint64
	PendingTime    int64
	// Each file above the target's StartVersion is that of the pending snapshot. ChangeSetMirror replaces 0 by its own version.
	StartVersion uint64
	// ComparesAllFiles means that paths may differ which have not changed in the source since SourceVersion.
	ComparesAllFiles bool
}

// Code implements codec.Value.
func (m *MirrorState) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.End()
	codec.Uint(c, &m.Phase)
	codec.Uint(c, &m.Token)
	codec.Uint(c, &m.Owner)
	c.String(&m.Source)
	codec.Uint(c, &m.SourceVersion)
	codec.Int(c, &m.SourceTime)
	codec.Uint(c, &m.PendingVersion)
	codec.Int(c, &m.PendingTime)
	codec.Uint(c, &m.StartVersion)
	c.Bool(&m.ComparesAllFiles)
}

func (m *MirrorState) getEncodedSize() int {
	const fixedSize = 88
	if m == nil {
		return 0
	}
	return fixedSize + len(m.Source)
}

func (m *MirrorState) validate() error {
	switch {
	case m == nil:
		return errors.New("mirror state is absent")
	case m.Phase == MirrorNone || m.Phase > MirrorPromoted || m.Token == 0:
		return fmt.Errorf("mirror state has phase %d and token %d", m.Phase, m.Token)
	default:
		return checkLimit("length of the mirror's source", len(m.Source), MaxAuthorLength)
	}
}

// IsActive reports whether only operations with ConditionMirror may change files.
func (m *MirrorState) IsActive() bool {
	return m.Phase == MirrorFollowing || m.Phase == MirrorPromoting
}

// IsReadOnly reports whether a user's change of a file is refused.
func (s *State) IsReadOnly() bool { return s.Settings.ReadOnly || s.Mirror.IsActive() }

// isOutsideMirror reports whether the allocation is a mirror's target, and the operation comes from someone else.
func (a *applier) isOutsideMirror() bool {
	return a.state.Mirror.IsActive() && !a.operation.hasMirrorCondition()
}

func (o *Operation) hasMirrorCondition() bool {
	return slices.ContainsFunc(o.Conditions, func(condition Condition) bool { return condition.Kind == ConditionMirror })
}

// isReservedForMirror omits the reservations of a spread allocation, which the mirror's own uploads need.
func (h *Change) isReservedForMirror() bool {
	if h.Kind.hasField(fieldSnapshot) {
		return h.Snapshot.Name == MirrorSnapshotName
	}
	return h.Kind.writesFiles() || h.Kind == ChangeDeleteAllocation || (h.Kind.hasField(fieldUpload) && h.Kind != ChangeAbortUpload)
}

// getConsistentVersion returns the version that a new snapshot names by default. In a mirror's target, the newest may be incomplete.
func (a *applier) getConsistentVersion() uint64 {
	if a.isOutsideMirror() {
		if value := a.getValue(a.keys.makeSnapshotKey(MirrorSnapshotName)); value != nil {
			return decodeSnapshot(value).Version
		}
	}
	return a.state.Head.Version
}

func (a *applier) applySetMirror(change *Change) Status {
	a.state.Mirror = *change.Mirror
	a.state.Mirror.StartVersion = cmp.Or(change.Mirror.StartVersion, a.version)
	return StatusOK
}
