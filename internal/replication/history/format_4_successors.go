package history

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// successorFinder infers the renames that the rename log lacks. It decodes each batch once.
type successorFinder struct {
	reader  kv.Reader
	keys    keyBuilder
	renames map[uint64][]Change
	// A prune sets these to skip the reads of keys that cannot exist.
	prunedVersion  uint64
	hasNoKeptFiles bool
}

func newSuccessorFinder(reader kv.Reader, allocation cluster.AllocationID) *successorFinder {
	return &successorFinder{reader: reader, keys: keyBuilder{allocation}, renames: map[uint64][]Change{}}
}

// findSuccessor returns a KeptRun without its range and its renamed successor.
func (f *successorFinder) findSuccessor(path string) KeptRun {
	if file := decodeFile(f.reader.Get(f.keys.makeFileKey(path))); file != nil {
		return KeptRun{Current: file, Former: f.findFormerFiles(path, file)}
	}
	version := f.findLastChange(path)
	moved, replacement := f.findMovedFile(path, version), f.findReplacement(f.loadOldFile(path, version))
	kept := KeptRun{Current: moved, IsMoved: moved != nil, Replacement: replacement}
	if kept.IsMoved {
		kept.Former = f.findFormerFiles(path, nil)
	} else {
		// The deleted file may be released, so the last stored one can be a former file too.
		kept.Former = f.findFormerFiles(path, &File{Version: latestVersion})
	}
	return kept
}

// findFormerFiles returns the KeptRun.Former of a path with kept files. It reads the files that one release can reach, and some more.
// The record of a rename may be pruned, so a file counts as renamed if it has left the path absent, and something shares its content.
// With a nil current, it omits the last file, which is KeptRun.Current.
func (f *successorFinder) findFormerFiles(path string, current *File) (former *File) {
	var previous []byte
	var previousEnd uint64
	addPrevious := func(next *File) {
		if previous == nil || next.Version <= previousEnd {
			return
		}
		old := decodeOldFile(previous)
		for _, extent := range slices.Concat(old.Extents, old.movedExtents) {
			// movedExtents hold no references, so their one reference is another file's.
			if old.movedExtents != nil || IsBlobShared(f.reader, f.keys.allocation, extent.Blob.ID) {
				former = cmp.Or(former, &File{Version: previousEnd})
				former.Extents = append(former.Extents, extent)
			}
		}
	}
	firstKey := f.keys.makeOldFileKey(path, parseSupersedingVersion(findKeptKey(f.reader, f.keys, path, 0)))
	work, laterCount := 0, 0
	for key, value := range kv.ScanRange(f.reader, firstKey, f.keys.makeOldFileKey(path, latestVersion)) {
		if addPrevious(decodeFileHeader(value)); work >= ReleaseWorkLimit {
			if laterCount++; laterCount > maxScannedOldFiles {
				return former
			}
		}
		previous, previousEnd = append(previous[:0], value...), parseSupersedingVersion(key)
		work += scannedPathWork + len(value)
	}
	if current != nil {
		addPrevious(current)
	}
	return former
}

// findReplacement returns the current file at old.movedPath, or nil if there is none or it has the moved extents.
func (f *successorFinder) findReplacement(old *oldFile) *File {
	if old.movedPath == "" {
		return nil
	}
	movedExtents := old.movedExtents
	if movedExtents == nil {
		movedExtents = old.Extents
	}
	if file := decodeFile(f.reader.Get(f.keys.makeFileKey(old.movedPath))); file != nil && !slices.Equal(file.Extents, movedExtents) {
		return file
	}
	return nil
}

// findMovedFile returns the renamed file for which the file that version superseded at path stands, or nil.
func (f *successorFinder) findMovedFile(path string, version uint64) *File {
	old := f.loadOldFile(path, version)
	if old.movedExtents != nil {
		return &File{Version: version, Extents: old.movedExtents}
	}
	// The batch's record shows a rename until the horizon passes it, and the index from then on.
	isIndexed := !f.hasNoKeptFiles && bytes.Equal(f.reader.Get(f.keys.makeKeptKey(path, version)), movedValue)
	if !isIndexed && f.applyRenames(path, version) == path {
		return nil
	}
	return &old.File
}

// loadOldFile returns the file that version superseded at path. A batch of format 3 has recorded no movedExtents,
// so they are those of the file that it has left at the rename's target, if that has other content.
func (f *successorFinder) loadOldFile(path string, version uint64) *oldFile {
	old := decodeOldFile(f.reader.Get(f.keys.makeOldFileKey(path, version)))
	if old.movedExtents != nil {
		return old
	}
	if target := (pathState{path: f.applyRenames(path, version)}); target.path != path {
		target.current = decodeFile(f.reader.Get(f.keys.makeFileKey(target.path)))
		target.resolvePast(f.reader, f.keys, version, decodeFile)
		if file := target.past; file != nil && file.Version == version && len(file.Extents) > 0 && !slices.Equal(file.Extents, old.Extents) {
			old.movedExtents = file.Extents
		}
	}
	return old
}

// findLastChange returns the version that superseded the last stored file of path, or 0.
func (f *successorFinder) findLastChange(path string) (lastVersion uint64) {
	for key := range kv.ScanRange(f.reader, f.keys.makeOldFileKey(path, 0), f.keys.makeOldFileKey(path, latestVersion)) {
		lastVersion = parseSupersedingVersion(key)
	}
	return lastVersion
}

// applyRenames returns the path to which the batch at version has moved the file at path.
func (f *successorFinder) applyRenames(path string, version uint64) string {
	renames, isLoaded := f.renames[version]
	if !isLoaded {
		renames = f.loadRenames(version)
		f.renames[version] = renames
	}
	for index := range renames {
		rename := &renames[index]
		if suffix, hasPrefix := strings.CutPrefix(path, rename.Source); hasPrefix && (suffix == "" || rename.Kind == ChangeRenamePrefix) {
			path = rename.Path + suffix
		}
	}
	return path
}

func (f *successorFinder) loadRenames(version uint64) (renames []Change) {
	if version <= f.prunedVersion {
		return nil
	}
	record, isFound := LoadRecord(f.reader, f.keys.allocation, version)
	if !isFound {
		return nil
	}
	for index, operation := range record.decodeBatch().Operations {
		result := &record.Outcome.Results[index]
		for _, change := range operation.Changes {
			if (change.Kind == ChangeRename || change.Kind == ChangeRenamePrefix) && result.Status == StatusOK && !result.Duplicate {
				renames = append(renames, change)
			}
		}
	}
	return renames
}

// HasRename reports whether the retained batch at version has applied a rename.
func HasRename(reader kv.Reader, allocation cluster.AllocationID, version uint64) bool {
	return len(newSuccessorFinder(reader, allocation).loadRenames(version)) > 0
}
