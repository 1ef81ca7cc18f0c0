package history

import (
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// The successor of a path's earlier versions is its current file, or else the one to which renames have moved its last file.
// A rename can be followed only until the horizon passes it, which releases that last file.

// maxMovedPathWork bounds the versions and paths that one call of ListMovedPaths visits. It visits at least one version.
const maxMovedPathWork = 4096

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
		_, version := f.countOldFiles(path)
		if version <= movedVersion {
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

// countOldFiles also returns the version that superseded the last of them.
func (f *successorFinder) countOldFiles(path string) (count int, lastVersion uint64) {
	for key := range kv.ScanRange(f.reader, f.keys.makeOldFileKey(path, 0), f.keys.makeOldFileKey(path, latestVersion)) {
		count, lastVersion = count+1, parseSupersedingVersion(key)
	}
	return count, lastVersion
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

// listSupersededPaths returns the paths whose files the batch at version has superseded.
func (f *successorFinder) listSupersededPaths(version uint64) (paths []string) {
	record, isFound := LoadRecord(f.reader, f.keys.allocation, version)
	if !isFound {
		return nil
	}
	chunks := [][]byte{record.firstChunk}
	for index := range record.extraChunkCount {
		chunks = append(chunks, f.reader.Get(f.keys.makeChunkKey(version, index)))
	}
	for _, encoded := range chunks {
		if encoded != nil {
			var chunk pathChunk
			decodeStored(encoded, &chunk)
			paths = append(paths, chunk...)
		}
	}
	return paths
}

// MovedPath is a path without a file, whose last one was renamed, and which has earlier versions besides that one.
type MovedPath struct {
	Path string
	// Version is the lowest at which a prune would release one of those, or lose track of Successor.
	Version   uint64
	Successor *File
}

// ListMovedPaths returns the moved paths of the versions from horizon+1 to checkedVersion, in that order. checkedVersion is at most target.
func ListMovedPaths(reader kv.Reader, allocation cluster.AllocationID, horizon, target uint64) (moved []MovedPath, checkedVersion uint64) {
	finder, isVisited := newSuccessorFinder(reader, allocation), map[string]bool{}
	for version := horizon + 1; version <= target; version++ {
		if int(version-horizon)+len(isVisited) > maxMovedPathWork {
			return moved, version - 1
		}
		for _, path := range finder.listSupersededPaths(version) {
			if isVisited[path] {
				continue
			}
			if isVisited[path] = true; reader.Get(finder.keys.makeFileKey(path)) != nil {
				continue
			}
			if count, _ := finder.countOldFiles(path); count > 1 {
				if successor := finder.findSuccessor(path); successor != nil {
					moved = append(moved, MovedPath{Path: path, Version: version, Successor: successor})
				}
			}
		}
	}
	return moved, target
}
