package history

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A kept file is an earlier version that the horizon has passed, but that is not released, because the file which replaced
// it may have too few fragments. It stays under its key, so it is repaired, and can be read and restored by its path.

// MaxReleasedPaths limits PruneOptions.ReleasedPaths.
const MaxReleasedPaths = 1024

// ReleaseWorkLimit is the highest Change.WorkLimit with which KeptPath.Former covers all files that one release reaches.
const ReleaseWorkLimit = 64 << 10

// PruneOptions limits a ChangePrune to what its sender knows to be safe.
type PruneOptions struct {
	// KeepsReplaced keeps each expired file whose path has a current file.
	KeepsReplaced bool
	// RecordLimit is the highest version whose batch record may be pruned.
	RecordLimit uint64
	// ReleasedPaths, unless empty, makes the prune do nothing but release the files that are kept at these paths up to its Version.
	ReleasedPaths []string
}

// Code implements codec.Value.
func (o *PruneOptions) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.End()
	codec.Uint(c, &o.RecordLimit)
	c.Bool(&o.KeepsReplaced)
	codeBoundedSlice(c, &o.ReleasedPaths, MaxReleasedPaths, func(path *string, c *codec.Codec) { c.String(path) }, getEncodedKeySize)
}

func (o *PruneOptions) getEncodedSize() int {
	const fixedSize = 24
	if o == nil {
		return 0
	}
	return fixedSize + sumSizes(o.ReleasedPaths, getEncodedKeySize)
}

func (k keyBuilder) makeKeptPrefix(pathPrefix string) []byte {
	return k.makeEscapedPrefix(kv.SpaceOld, tagKept, pathPrefix)
}

// makeKeptPathPrefix returns the prefix of the index keys of exactly path.
func (k keyBuilder) makeKeptPathPrefix(path string) []byte {
	return append(k.makeKeptPrefix(path), pathTerminator...)
}

func (k keyBuilder) makeKeptKey(path string, supersedingVersion uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makeKeptPathPrefix(path), supersedingVersion)
}

func parseSupersedingVersion(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-versionKeyLength:])
}

// keepFile indexes the file that version superseded at path.
func (a *applier) keepFile(path string, version uint64) {
	a.setValue(a.keys.makeKeptKey(path, version), presenceValue)
	a.state.KeptFileCount++
}

// releaseKeptFiles releases the files that versions up to lastVersion superseded at paths, until the work reaches workLimit.
func (a *applier) releaseKeptFiles(paths []string, lastVersion uint64, workLimit int) {
	for len(paths) > 0 && a.work < workLimit {
		key := findKeptKey(a.effects.Writes, a.keys, paths[0], 0)
		a.work += scannedPathWork
		if key == nil || parseSupersedingVersion(key) > lastVersion {
			paths = paths[1:]
			continue
		}
		a.releaseOldFile(paths[0], parseSupersedingVersion(key))
		a.setValue(key, nil)
		a.state.KeptFileCount--
	}
}

// findKeptKey returns the index key of the first kept file of path that was superseded above version, or nil.
func findKeptKey(reader kv.Reader, keys keyBuilder, path string, version uint64) []byte {
	for key := range kv.ScanRange(reader, keys.makeKeptKey(path, version+1), keys.makeKeptKey(path, latestVersion)) {
		return bytes.Clone(key)
	}
	return nil
}

// checkPathVersion is State.checkVersion for one path, whose file at a version below the horizon may be kept.
func (s *State) checkPathVersion(reader kv.Reader, keys keyBuilder, path string, version uint64) Status {
	status := s.checkVersion(reader, keys, version)
	if status != StatusVersionPruned || s.KeptFileCount == 0 {
		return status
	}
	if key := findKeptKey(reader, keys, path, version); key != nil {
		file := decodeFileHeader(reader.Get(keys.makeOldFileKey(path, parseSupersedingVersion(key))))
		if file != nil && file.Version <= version {
			return StatusOK
		}
	}
	return status
}

// KeptPath is a path with kept files.
type KeptPath struct {
	Path string
	// LastVersion is the highest version at which one of them can be read.
	LastVersion uint64
	// Current is the path's successor: its current file or, with IsMoved, its last one, which was renamed. It is nil after a deletion.
	Current *File
	IsMoved bool
	// Replacement, unless nil, has replaced the renamed file at the target. Only an allocation with snapshots records targets.
	Replacement *File
	// Former, unless nil, has the extents of the files that were renamed from the path before it got Current, or before its deletion.
	Former *File
}

// ScanKeptPaths iterates in order over the paths from start that have kept files.
func ScanKeptPaths(reader kv.Reader, allocation cluster.AllocationID, start string) iter.Seq[KeptPath] {
	keys := keyBuilder{allocation}
	return func(yield func(KeptPath) bool) {
		var kept KeptPath
		finder := newSuccessorFinder(reader, allocation)
		for key := range kv.ScanRange(reader, keys.makeKeptPrefix(start), kv.GetPrefixEnd(keys.makeKeptPrefix(""))) {
			if path := parseEscapedPath(key, versionKeyLength); path != kept.Path {
				if kept.Path != "" && !yield(kept) {
					return
				}
				kept = finder.findSuccessor(path)
			}
			kept.LastVersion = parseSupersedingVersion(key) - 1
		}
		if kept.Path != "" {
			yield(kept)
		}
	}
}

// ScanSuccessorBlobs iterates over the blobs of the current files whose paths have kept files.
func ScanSuccessorBlobs(reader kv.Reader, allocation cluster.AllocationID) iter.Seq[Blob] {
	return func(yield func(Blob) bool) {
		for kept := range ScanKeptPaths(reader, allocation, "") {
			for _, file := range []*File{kept.Current, kept.Replacement, kept.Former} {
				for index := 0; file != nil && index < len(file.Extents); index++ {
					if extent := &file.Extents[index]; !extent.IsHole() && !yield(extent.Blob) {
						return
					}
				}
			}
		}
	}
}
