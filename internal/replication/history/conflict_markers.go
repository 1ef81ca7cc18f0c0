package history

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// If a path is written and deleted during an upload, only its tombstone shows the conflict. Before that is pruned,
// the collector stores a conflict marker: an empty upload of the same path, whose ID derives from the upload's.
// Every release applies the changes that create and test it alike.

// conflictMarkerBit is set in the Sequence of no other upload's ID.
const conflictMarkerBit = 1 << 63

func isConflictMarker(upload cluster.UniqueID) bool { return upload.Sequence&conflictMarkerBit != 0 }

// toggleMarkerBit converts between the IDs of an upload and of its marker.
func toggleMarkerBit(upload cluster.UniqueID) cluster.UniqueID {
	upload.Sequence ^= conflictMarkerBit
	return upload
}

// IsForConflictMarker reports whether the change creates, tests or removes a conflict marker.
func (h *Change) IsForConflictMarker() bool { return isConflictMarker(h.Upload) }

func parseUploadKey(key []byte) (path string, upload cluster.UniqueID) {
	return parseEscapedPath(key, cluster.UniqueKeyLength), cluster.ParseUniqueKey(key[len(key)-cluster.UniqueKeyLength:])
}

// FindMissingMarkers returns up to limit changes, each of which marks an upload whose conflict only a tombstone shows.
func FindMissingMarkers(reader kv.Reader, allocation cluster.AllocationID, limit int) (changes []Change) {
	keys := keyBuilder{allocation}
	for key, value := range kv.ScanPrefix(reader, keys.makeUploadPrefix("")) {
		path, upload := parseUploadKey(key)
		base, marker := decodeUploadRecord(value).base, toggleMarkerBit(upload)
		if !base.isSet || base.hasFile || reader.Get(keys.makeFileKey(path)) != nil || reader.Get(keys.makeUploadKey(path, marker)) != nil ||
			findSupersededValue(reader, keys, path, base.version) == nil {
			continue
		}
		if changes = append(changes, Change{Kind: ChangeCreateUpload, Path: path, Upload: marker}); len(changes) == limit {
			break
		}
	}
	return changes
}

// AddMarkerCheck makes the completion of an upload fail with StatusConflict if the upload has a marker, because the marker's
// ID is then in use. It reports whether it has changed the operation, which requires that no condition replaces the check.
func (o *Operation) AddMarkerCheck() bool {
	completion, guarded := &o.Changes[0], o.findGuardedPaths()
	if len(o.Changes) != 1 || completion.Kind != ChangeCompleteUpload || guarded.hasPath(completion.Path) {
		return false
	}
	marker := toggleMarkerBit(completion.Upload)
	o.Changes = append(slices.Clip(o.Changes),
		Change{Kind: ChangeCreateUpload, Path: completion.Path, Upload: marker},
		Change{Kind: ChangeAbortUpload, Path: completion.Path, Upload: marker})
	return true
}
