package history

import (
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A rename is no deletion, so from format 4 a prune keeps the earlier versions of its source too. With them it keeps the *moved file*:
// the source's last file, which has the extents of the file at the target. It is their successor for as long as anything but
// a moved file refers to those extents. So no later rename needs to be followed.

// movedValue replaces presenceValue in the index key of a moved file.
var movedValue = []byte{1}

// maxScannedOldFiles bounds the search for a path's last file. With more, the collector decides.
const maxScannedOldFiles = 16

// makeMovedCountKey returns the key of the number of references that moved files have to blob.
func (k keyBuilder) makeMovedCountKey(blob cluster.UniqueID) []byte {
	return blob.AppendKey(k.makeNumberKey(tagMovedCount))
}

func decodeMovedCount(value []byte) uint64 {
	count, _ := binary.Uvarint(value)
	return count
}

// keepAtAbsentPath keeps the file that version superseded at path, which has no current file, if a renamed file may need it.
func (a *applier) keepAtAbsentPath(path string, version uint64) (isKept bool) {
	var next, last []byte
	laterCount := 0
	for _, value := range kv.ScanRange(a.effects.Writes, a.keys.makeOldFileKey(path, version+1), a.keys.makeOldFileKey(path, latestVersion)) {
		if last = append(last[:0], value...); laterCount == 0 {
			next = append(next, value...)
		}
		if laterCount++; laterCount > maxScannedOldFiles {
			break
		}
	}
	a.work += scannedPathWork + laterCount*keyWork + len(last)
	if laterCount == 0 {
		return a.keepMovedFile(path, version)
	}
	// A file that was itself deleted or renamed has no successor at this path. Neither has one whose path's last file is shared by nothing.
	isKept = decodeFileHeader(next).Version == version &&
		(laterCount > maxScannedOldFiles || isReferencedElsewhere(a.effects.Writes, a.keys, decodeFile(last), false))
	if isKept {
		a.keepFile(path, version)
	}
	return isKept
}

// keepMovedFile keeps the last file of path if version has renamed it, and earlier ones are kept.
func (a *applier) keepMovedFile(path string, version uint64) (isKept bool) {
	if a.state.KeptFileCount == 0 || findKeptKey(a.effects.Writes, a.keys, path, 0) == nil {
		return false
	}
	if a.successors == nil {
		a.successors = newSuccessorFinder(a.effects.Writes, a.keys.allocation)
	}
	target := a.successors.applyRenames(path, version)
	if a.work += len(a.successors.renames[version]); target == path {
		return false
	}
	a.setValue(a.keys.makeKeptKey(path, version), movedValue)
	a.state.KeptFileCount++
	a.countMovedReferences(path, version, 1)
	return true
}

// countMovedReferences adds difference for each extent of the moved file that version superseded at path.
func (a *applier) countMovedReferences(path string, version uint64, difference int64) {
	for _, extent := range a.mustGetOldFile(path, version).Extents {
		if extent.IsHole() {
			continue
		}
		key := a.keys.makeMovedCountKey(extent.Blob.ID)
		switch count := int64(decodeMovedCount(a.getValue(key))) + difference; {
		case count < 0:
			a.failForAbsentKey("a count of the file that version %d renamed", version)
		case count == 0:
			a.setValue(key, nil)
		default:
			a.setValue(key, binary.AppendUvarint(nil, uint64(count)))
		}
	}
}

// isReferencedElsewhere reports whether file has content, and each of its blobs has a reference that is neither its own
// nor that of a moved file. isMoved says that file is one of those.
func isReferencedElsewhere(reader kv.Reader, keys keyBuilder, file *File, isMoved bool) bool {
	ownCounts := map[cluster.UniqueID]uint64{}
	for _, extent := range file.Extents {
		if !extent.IsHole() {
			ownCounts[extent.Blob.ID]++
		}
	}
	for blob, ownCount := range ownCounts {
		record, ignoredCount := implicitBlobRecord, decodeMovedCount(reader.Get(keys.makeMovedCountKey(blob)))
		if value := reader.Get(keys.makeBlobKey(blob)); value != nil {
			decodeStored(value, &record)
		}
		if !isMoved {
			ignoredCount += ownCount
		}
		if record.referenceCount <= ignoredCount {
			return false
		}
	}
	return len(ownCounts) > 0
}
