package history

import (
	"bytes"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// successorFinder decodes each batch once.
type successorFinder struct {
	reader  kv.Reader
	keys    keyBuilder
	renames map[uint64][]Change
}

func newSuccessorFinder(reader kv.Reader, allocation cluster.AllocationID) *successorFinder {
	return &successorFinder{reader: reader, keys: keyBuilder{allocation}, renames: map[uint64][]Change{}}
}

// findSuccessor returns a KeptPath without its LastVersion.
func (f *successorFinder) findSuccessor(path string) KeptPath {
	if file := decodeFile(f.reader.Get(f.keys.makeFileKey(path))); file != nil {
		return KeptPath{Path: path, Current: file}
	}
	version := f.findLastChange(path)
	old := decodeOldFile(f.reader.Get(f.keys.makeOldFileKey(path, version)))
	if old.movedExtents != nil {
		return KeptPath{Path: path, Current: &File{Version: version, Extents: old.movedExtents}, IsMoved: true}
	}
	// The batch's record shows a rename until the horizon passes it, and the index from then on.
	if !bytes.Equal(f.reader.Get(f.keys.makeKeptKey(path, version)), movedValue) && f.applyRenames(path, version) == path {
		return KeptPath{Path: path}
	}
	return KeptPath{Path: path, Current: &old.File, IsMoved: true}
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
