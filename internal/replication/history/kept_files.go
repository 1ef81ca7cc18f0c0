package history

import (
	"bytes"
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A kept file is an earlier version that the horizon has passed, but that is not released, because the file which replaced
// it may have too few fragments. It stays under its key, so it is repaired, and can be read and restored by its path.

// MaxReleasedPaths limits PruneOptions.ReleasedPaths and PruneOptions.ReleasedRanges.
const MaxReleasedPaths = 1024

// ReleaseWorkLimit is the highest Change.WorkLimit with which KeptRun.Former covers all files that one release reaches.
const ReleaseWorkLimit = 64 << 10

// PruneOptions limits a ChangePrune to what its sender knows to be safe.
type PruneOptions struct {
	// KeepsReplaced keeps each expired file that has a successor.
	KeepsReplaced bool
	// RecordLimit is the highest version whose batch record may be pruned.
	RecordLimit uint64
	// ReleasedPaths, unless empty, makes the prune do nothing but release the files that are kept at these paths up to its Version.
	ReleasedPaths []string
	// ReleasedRanges replaces ReleasedPaths from format 5.
	ReleasedRanges []KeptRange
}

// KeptRange selects the kept files that the versions from FirstVersion to LastVersion superseded at Path.
type KeptRange struct {
	Path                      string
	FirstVersion, LastVersion uint64
}

// Code implements codec.Value.
func (r *KeptRange) Code(c *codec.Codec) {
	c.String(&r.Path)
	codec.Uint(c, &r.FirstVersion)
	codec.Uint(c, &r.LastVersion)
}

func (r *KeptRange) getEncodedSize() int { return getEncodedKeySize(&r.Path) + 2*binary.MaxVarintLen64 }

// listReleasedRanges returns what a release selects up to lastVersion.
func (o *PruneOptions) listReleasedRanges(lastVersion uint64) (ranges []KeptRange) {
	for _, path := range o.ReleasedPaths {
		ranges = append(ranges, KeptRange{Path: path, LastVersion: lastVersion})
	}
	for _, released := range o.ReleasedRanges {
		ranges = append(ranges, KeptRange{released.Path, released.FirstVersion, min(released.LastVersion, lastVersion)})
	}
	return ranges
}

// Code implements codec.Value.
func (o *PruneOptions) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	if c.HasVersion(5) {
		fields.CodeField(90, len(o.ReleasedRanges) > 0, func() {
			codeBoundedSlice(c, &o.ReleasedRanges, MaxReleasedPaths, (*KeptRange).Code, (*KeptRange).getEncodedSize)
		})
	}
	fields.End()
	codec.Uint(c, &o.RecordLimit)
	c.Bool(&o.KeepsReplaced)
	codeBoundedSlice(c, &o.ReleasedPaths, MaxReleasedPaths, func(path *string, c *codec.Codec) { c.String(path) }, getEncodedKeySize)
}

func (o *PruneOptions) getEncodedSize() int {
	const fixedSize, rangeFieldSize = 24, 8
	if o == nil {
		return 0
	}
	return fixedSize + sumSizes(o.ReleasedPaths, getEncodedKeySize) +
		min(len(o.ReleasedRanges), 1)*rangeFieldSize + sumSizes(o.ReleasedRanges, (*KeptRange).getEncodedSize)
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

// releaseKeptFiles releases the files in ranges, until the work reaches workLimit.
func (a *applier) releaseKeptFiles(ranges []KeptRange, workLimit int) {
	for len(ranges) > 0 && a.work < workLimit {
		key := findKeptKeyIn(a.effects.Writes, a.keys, ranges[0])
		a.work += scannedPathWork
		if key == nil {
			ranges = ranges[1:]
			continue
		}
		a.releaseOldFile(ranges[0].Path, parseSupersedingVersion(key))
		a.setValue(key, nil)
		a.state.KeptFileCount--
	}
}

// findKeptKey returns the index key of the first kept file of path that was superseded above version, or nil.
func findKeptKey(reader kv.Reader, keys keyBuilder, path string, version uint64) []byte {
	return findKeptKeyIn(reader, keys, KeptRange{path, version + 1, latestVersion})
}

// findKeptKeyIn returns the index key of the first kept file in versions, or nil.
func findKeptKeyIn(reader kv.Reader, keys keyBuilder, versions KeptRange) []byte {
	if versions.FirstVersion > versions.LastVersion {
		return nil
	}
	lower, last := keys.makeKeptKey(versions.Path, versions.FirstVersion), keys.makeKeptKey(versions.Path, versions.LastVersion)
	for key := range kv.ScanRange(reader, lower, getNextKey(last)) {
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
