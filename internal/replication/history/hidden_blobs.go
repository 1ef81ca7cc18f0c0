package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A request for a fragment names only its blob, so a key without access to the history must not be able to name an earlier one.
// New IDs are secret. For a blob with a guessable ID, the record says from format 4 since when only earlier versions use it.

// countSupersededExtents follows the move of extents to kv.SpaceOld.
func (a *applier) countSupersededExtents(extents []Extent) {
	for index := range extents {
		if extent := &extents[index]; extent.Blob.ID.IsGuessable() && !extent.IsHole() && a.hasFormat(4) {
			key := a.keys.makeBlobKey(extent.Blob.ID)
			record, _ := a.getBlobRecord(key)
			record.supersededCount, record.supersedingVersion = record.supersededCount+1, a.version
			a.setBlobRecord(key, record)
		}
	}
}

// discountSupersededExtents precedes the release of an old file. The count omits the files that an earlier format has
// superseded, so it may become too low, which hides nothing.
func (a *applier) discountSupersededExtents(extents []Extent) {
	for index := range extents {
		if extent := &extents[index]; extent.Blob.ID.IsGuessable() && !extent.IsHole() && a.hasFormat(4) {
			key := a.keys.makeBlobKey(extent.Blob.ID)
			if record, _ := a.getBlobRecord(key); record.supersededCount > 0 {
				record.supersededCount--
				a.setBlobRecord(key, record)
			}
		}
	}
}

// IsBlobHidden reports whether the blob's ID is guessable, and only versions below oldestVersion use it.
func IsBlobHidden(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID, oldestVersion uint64) bool {
	if oldestVersion == 0 || !blob.IsGuessable() {
		return false
	}
	record := loadBlobRecord(reader, allocation, blob)
	return record.supersededCount > 0 && record.supersededCount == record.referenceCount && record.supersedingVersion <= oldestVersion
}
