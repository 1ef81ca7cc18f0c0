package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A rename is no deletion, so from format 4 a prune keeps the earlier versions of its source too. With them it keeps the *moved file*:
// the source's last file, which has the extents of the file at the target. The collector judges them by that content.

// movedValue replaces presenceValue in the index key of a moved file.
var movedValue = []byte{1}

// maxScannedOldFiles bounds the search for a path's last file. With more, the collector decides.
const maxScannedOldFiles = 16

// keepAtAbsentPath keeps the file that version superseded at path, which has no current file, if a renamed file may need it.
func (a *applier) keepAtAbsentPath(path string, version uint64) (isKept bool) {
	var last []byte
	laterCount := 0
	for _, value := range kv.ScanRange(a.effects.Writes, a.keys.makeOldFileKey(path, version+1), a.keys.makeOldFileKey(path, latestVersion)) {
		last = append(last[:0], value...)
		if laterCount++; laterCount > maxScannedOldFiles {
			break
		}
	}
	a.work += scannedPathWork + laterCount*keyWork + len(last)
	if laterCount == 0 {
		return a.keepMovedFile(path, version)
	}
	// The last file was not renamed if nothing shares its content.
	isKept = laterCount > maxScannedOldFiles || a.isShared(decodeFile(last))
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
	return true
}

// isShared reports whether file has content, and each of its blobs has a reference that is not its own.
func (a *applier) isShared(file *File) bool {
	ownCounts := map[cluster.UniqueID]uint64{}
	for _, extent := range file.Extents {
		if !extent.IsHole() {
			ownCounts[extent.Blob.ID]++
		}
	}
	for blob, ownCount := range ownCounts {
		if loadReferenceCount(a.effects.Writes, a.keys.allocation, blob) <= ownCount {
			return false
		}
	}
	return len(ownCounts) > 0
}
