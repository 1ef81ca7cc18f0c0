package history

import (
	"crypto/md5"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// Format selects the rules by which a batch is applied. Formats 1 and 2 have the value 0.
type Format = uint64

const (
	// BaseFormat is that of an ordinary new batch below cluster version 5.
	// The rules of State.Format apply to it.
	BaseFormat Format = 3
	// CurrentFormat is the highest. A batch above BaseFormat upgrades its allocation, and needs the cluster version with the same number.
	CurrentFormat Format = 5
)

// isLegacy reports whether the batch is of format 1 or 2. Such a batch is still applied from a stored tail, and by a straggler.
// Its results, keys and values must equal those that its release computed, because the digest covers them.
func (a *applier) isLegacy() bool { return a.state.Format == 0 }

// hasFormat reports whether the rules of format apply to the batch.
func (a *applier) hasFormat(format Format) bool { return a.state.Format >= format }

// convertLegacyFields sets the explicit fields for which a decoded batch of format 2 has other encodings.
func (b *Batch) convertLegacyFields() {
	for index := range b.Operations {
		changes, conditions := b.Operations[index].Changes, b.Operations[index].Conditions
		if len(changes) == 1 && changes[0].Kind == ChangePrune && len(conditions) == 1 && conditions[0].Kind == ConditionOtherPathsUnchanged {
			b.Operations[index].MarkExpiry(conditions[0].Version)
		}
	}
}

// guardsAllLegacyPaths reports whether conditions disable the whole conflict check in a batch of format 1 or 2.
func guardsAllLegacyPaths(conditions []Condition) (guardsAll bool) {
	for index := range conditions {
		switch conditions[index].Kind {
		case ConditionOtherPathsUnchanged:
			return false
		case ConditionSourceVersion, ConditionNotRenamedOnto:
		default:
			guardsAll = true
		}
	}
	return guardsAll
}

// hasSameETag is isEquivalent for formats 1 and 2, which applied it to the first write of each path. other may be nil.
func (f *File) hasSameETag(other *File) bool {
	return other != nil && f.Size == other.Size && f.ETag == other.ETag && slices.Equal(f.Attributes, other.Attributes) &&
		(f.ETag.MD5 != [md5.Size]byte{} || slices.Equal(f.Extents, other.Extents))
}

// conflictMarkerBit is set in the ID of a conflict marker: an empty upload that format 2 stored in place of a tombstone.
// The other bits are the ID of the upload that has the conflict.
const conflictMarkerBit = 1 << 63

func isConflictMarker(upload cluster.UniqueID) bool { return upload.Sequence&conflictMarkerBit != 0 }

// toggleMarkerBit converts between the IDs of an upload and of its marker.
func toggleMarkerBit(upload cluster.UniqueID) cluster.UniqueID {
	upload.Sequence ^= conflictMarkerBit
	return upload
}

// IsForConflictMarker reports whether a change of format 2 creates, tests or removes a conflict marker.
func (h *Change) IsForConflictMarker() bool { return isConflictMarker(h.Upload) }

// hasConflictMarker is false in format 2, where further changes of the operation test for the marker.
func (a *applier) hasConflictMarker(completion *Change) bool {
	return !a.isLegacy() && a.getValue(a.keys.makeUploadKey(completion.Path, toggleMarkerBit(completion.Upload))) != nil
}
