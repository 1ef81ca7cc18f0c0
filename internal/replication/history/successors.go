package history

import (
	"bytes"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// The successor of a path's earlier versions is its current file, or else the one to which renames have moved its last file.
// A rename is followed until the horizon passes it. From then on, the moved file of moved_files.go replaces its target.

// successorFinder decodes each batch once.
type successorFinder struct {
	reader  kv.Reader
	keys    keyBuilder
	renames map[uint64][]Change
}

func newSuccessorFinder(reader kv.Reader, allocation cluster.AllocationID) *successorFinder {
	return &successorFinder{reader: reader, keys: keyBuilder{allocation}, renames: map[uint64][]Change{}}
}

// findSuccessor returns nil if the last file of path is deleted.
func (f *successorFinder) findSuccessor(path string) *File {
	for movedVersion := uint64(0); ; {
		if target, version := f.findNextRename(path, movedVersion); version != 0 {
			path, movedVersion = target, version
			continue
		}
		if file := decodeFile(f.reader.Get(f.keys.makeFileKey(path))); file != nil {
			return file
		}
		version := f.findLastChange(path)
		if version <= movedVersion {
			return nil
		}
		if bytes.Equal(f.reader.Get(f.keys.makeKeptKey(path, version)), movedValue) {
			if file := decodeFile(f.reader.Get(f.keys.makeOldFileKey(path, version))); isReferencedElsewhere(f.reader, f.keys, file, true) {
				return file
			}
			return nil
		}
		path, movedVersion = f.applyRenames(path, version), version
	}
}

// findNextRename follows the file that movedVersion has renamed to path, which another file may have taken since.
// version is 0 if movedVersion is, or unless the next change of path was a rename.
func (f *successorFinder) findNextRename(path string, movedVersion uint64) (target string, version uint64) {
	if movedVersion == 0 {
		return "", 0
	}
	for key := range kv.ScanRange(f.reader, f.keys.makeOldFileKey(path, movedVersion+1), f.keys.makeOldFileKey(path, latestVersion)) {
		version = parseSupersedingVersion(key)
		break
	}
	if target = f.applyRenames(path, version); target == path {
		return "", 0
	}
	return target, version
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
