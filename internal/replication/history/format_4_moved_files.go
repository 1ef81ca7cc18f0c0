package history

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Format 4 has no rename log, so its prune infers renames, and keeps the earlier versions of a source. With them it keeps the *moved
// file*: the source's last file, which has the extents of the file at the target. The collector judges them by that content.

// hasFormat4Rule reports whether this file's rules apply to the files that version superseded.
func (a *applier) hasFormat4Rule(version uint64) bool {
	return a.hasFormat(4) && version <= a.state.getLastUnloggedVersion()
}

// movedValue replaces presenceValue in the index key of a moved file.
var movedValue = []byte{1}

// maxScannedOldFiles bounds the search for a path's last file. With more, the collector decides.
const maxScannedOldFiles = 16

// oldFile is a superseded file with fields that only pruning reads. Decoding it as a File drops those fields.
type oldFile struct {
	File
	// movedExtents are those of the file that replaced this one, if the same batch renamed it,
	// or those of a later file that was renamed while a snapshot may have pinned this one. They hold no references.
	movedExtents []Extent
	// movedPath is the target of the rename, if a snapshot may have pinned this file or an earlier one.
	// The moved content can be released before that snapshot ends, so the file that replaces it there counts as a successor too.
	movedPath string
}

// Code implements codec.Value.
func (f *oldFile) Code(c *codec.Codec) {
	f.codeHeader(c, f)
	codec.Slice(c, &f.Extents, (*Extent).Code)
}

// decodeOldFile returns the zero value for an absent value.
func decodeOldFile(data []byte) *oldFile {
	old := new(oldFile)
	if data != nil {
		decodeStored(data, old)
	}
	return old
}

// recordMovedExtents precedes the rename of file. If this batch wrote it, it is never stored at path, so its predecessor stands for it.
func (a *applier) recordMovedExtents(path string, file *File) {
	if file.Version != a.version || len(file.Extents) == 0 || !a.hasFormat(4) {
		return
	}
	key := a.keys.makeOldFileKey(path, a.version)
	if old := decodeOldFile(a.getValue(key)); old.Version != 0 && !slices.Equal(old.Extents, file.Extents) {
		old.movedExtents = file.Extents
		a.setValue(key, codec.Encode(old))
	}
}

// keepAtAbsentPath keeps the file that version superseded at path, which has no current file, if a renamed file may need it.
func (a *applier) keepAtAbsentPath(path string, version uint64) (isKept bool) {
	// candidates has the later files that left the path absent. It also has this one, if earlier files are kept for it.
	var candidates [][]byte
	var last []byte
	laterCount, lastEnd, hasLeftPath := 0, version, false
	firstKey := a.keys.makeOldFileKey(path, version+1)
	for key, value := range kv.ScanRange(a.effects.Writes, firstKey, a.keys.makeOldFileKey(path, latestVersion)) {
		if isAfterGap := decodeFileHeader(value).Version > lastEnd; laterCount == 0 {
			hasLeftPath = isAfterGap
		} else if isAfterGap {
			candidates, last = append(candidates, last), nil
		}
		last, lastEnd = append(last[:0], value...), parseSupersedingVersion(key)
		if laterCount++; laterCount > maxScannedOldFiles {
			break
		}
	}
	a.work += scannedPathWork + laterCount*keyWork
	if laterCount == 0 {
		return a.keepMovedFile(path, version)
	}
	if hasLeftPath && a.state.KeptFileCount > 0 && findKeptKey(a.effects.Writes, a.keys, path, 0) != nil {
		candidates = append(candidates, a.getValue(a.keys.makeOldFileKey(path, version)))
	}
	isKept = laterCount > maxScannedOldFiles || slices.ContainsFunc(append(candidates, last), a.mayBeRenamed)
	if isKept {
		a.keepFile(path, version)
	}
	return isKept
}

// mayBeRenamed judges an encoded oldFile that left its path absent. It was not renamed if nothing shares its content.
func (a *applier) mayBeRenamed(encoded []byte) bool {
	a.work += len(encoded)
	old := decodeOldFile(encoded)
	return old.movedExtents != nil || a.isShared(&old.File)
}

// keepMovedFile keeps the last file of path if version has renamed its replacement, or has renamed it while earlier ones are kept.
// It also keeps one that a snapshot has pinned, if the target of its rename has other content now.
func (a *applier) keepMovedFile(path string, version uint64) (isKept bool) {
	old := a.getSuccessorFinder().loadOldFile(path, version)
	a.work += keyWork
	isKept = old.movedExtents != nil || a.isRenamedAfterKeptFile(path, version) || a.hasReplacement(old)
	if isKept {
		// The batch's record, from which both may have been derived, is pruned next.
		a.storeRename(path, version, old.movedExtents, a.findMovedPath(path, version))
		a.setValue(a.keys.makeKeptKey(path, version), movedValue)
		a.state.KeptFileCount++
	}
	return isKept
}

func (a *applier) isRenamedAfterKeptFile(path string, version uint64) bool {
	if a.state.KeptFileCount == 0 || findKeptKey(a.effects.Writes, a.keys, path, 0) == nil {
		return false
	}
	target := a.getSuccessorFinder().applyRenames(path, version)
	a.work += len(a.successors.renames[version])
	return target != path
}

func (a *applier) getSuccessorFinder() *successorFinder {
	if a.successors == nil {
		a.successors = newSuccessorFinder(a.effects.Writes, a.keys.allocation)
	}
	a.successors.prunedVersion, a.successors.hasNoKeptFiles = a.state.PrunedVersion, a.state.KeptFileCount == 0
	return a.successors
}

func (a *applier) hasPins() bool {
	pins := &a.state.Snapshots
	return pins.Count+pins.DeletedCount+pins.EndedCount > 0
}

func (a *applier) hasReplacement(old *oldFile) bool {
	if old.movedPath == "" {
		return false
	}
	a.work += keyWork
	return a.getSuccessorFinder().findReplacement(old) != nil
}

// findMovedPath returns the oldFile.movedPath for the file that version superseded at path, which may have yet to be stored.
func (a *applier) findMovedPath(path string, version uint64) string {
	if !a.hasPins() {
		return ""
	}
	if stored := decodeOldFile(a.getValue(a.keys.makeOldFileKey(path, version))).movedPath; stored != "" {
		return stored
	}
	if target := a.getSuccessorFinder().applyRenames(path, version); target != path {
		return target
	}
	return ""
}

// storeRename updates the file that version superseded at path. It keeps the field for a nil extents or an empty movedPath.
func (a *applier) storeRename(path string, version uint64, extents []Extent, movedPath string) {
	key := a.keys.makeOldFileKey(path, version)
	old := decodeOldFile(a.getValue(key))
	if extents == nil {
		extents = old.movedExtents
	}
	if movedPath = cmp.Or(movedPath, old.movedPath); movedPath != old.movedPath || !slices.Equal(old.movedExtents, extents) {
		old.movedExtents, old.movedPath = extents, movedPath
		a.setValue(key, codec.Encode(old))
	}
}

// preserveRename precedes the release of the file that version superseded at path. Pinned earlier files expire after the
// rename's record is pruned. So if this is the path's last file, and stands for a renamed one, the last that remains records the rename.
func (a *applier) preserveRename(path string, version uint64, isPinned bool) {
	if !a.hasFormat4Rule(version) || !a.hasPins() {
		return
	}
	moved := a.getSuccessorFinder().findMovedFile(path, version)
	a.work += keyWork
	if moved == nil || len(moved.Extents) == 0 || a.getValue(a.keys.makeFileKey(path)) != nil {
		return
	}
	a.work += 2 * scannedPathWork
	for range kv.ScanRange(a.effects.Writes, a.keys.makeOldFileKey(path, version+1), a.keys.makeOldFileKey(path, latestVersion)) {
		return
	}
	var previousVersion uint64
	for key := range kv.ScanRange(a.effects.Writes, a.keys.makeOldFileKey(path, 0), a.keys.makeOldFileKey(path, version)) {
		previousVersion = parseSupersedingVersion(key)
		a.work += keyWork
	}
	switch movedPath := a.findMovedPath(path, version); {
	case previousVersion == 0 && isPinned:
		a.storeRename(path, version, nil, movedPath)
	case previousVersion == 0:
	case isPinned:
		a.storeRename(path, version, moved.Extents, movedPath)
	default:
		a.storeRename(path, previousVersion, moved.Extents, movedPath)
	}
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
		if loadBlobRecord(a.effects.Writes, a.keys.allocation, blob).referenceCount <= ownCount {
			return false
		}
	}
	return len(ownCounts) > 0
}
