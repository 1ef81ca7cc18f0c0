package history

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// Above the horizon, the records say which paths each version changed. Below it, the indexes of pinned and kept files have
// the superseded ones, and the write index has the new ones. A prune extends that only while an older version is pinned,
// so a save never pays for it. journal/diff-and-path-log.md has the alternatives.

// maxIndexedWrites bounds the work of a prune for one version. Above it, the common prefix of the paths replaces them.
const maxIndexedWrites = MaxBatchOperations

// pathRange is one path, or all paths that start with it.
type pathRange struct {
	path     string
	isPrefix bool
}

func (r pathRange) hasPath(path string) bool {
	return path == r.path || (r.isPrefix && strings.HasPrefix(path, r.path))
}

func comparePathRanges(a, b pathRange) int { return strings.Compare(a.path, b.path) }

func (k keyBuilder) makeWriteKey(version uint64, written pathRange) []byte {
	var isPrefix uint64
	if written.isPrefix {
		isPrefix = 1
	}
	return append(k.makeNumberKey(tagWrite, version, isPrefix), written.path...)
}

// listNewFiles returns, in no order, ranges that contain each file with the record's version.
func (r *Record) listNewFiles() []pathRange {
	written, operations := map[pathRange]bool{}, r.decodeBatch().Operations
	for index, result := range r.Outcome.Results {
		if !result.hasChangedFiles() {
			continue
		}
		for changeIndex := range operations[index].Changes {
			change := &operations[index].Changes[changeIndex]
			if change.Kind == ChangeRename {
				delete(written, pathRange{path: change.Source})
			}
			if change.Kind == ChangeDelete {
				delete(written, pathRange{path: change.Path})
			} else if change.Kind.writesFiles() && change.Kind != ChangeDeletePrefix {
				written[pathRange{change.Path, change.Kind.IsPrefix()}] = true
			}
		}
	}
	return slices.Collect(maps.Keys(written))
}

func (r *Result) hasChangedFiles() bool {
	return r.Status == StatusOK && !r.Duplicate && r.FileCount > 0
}

// indexWrites adds the record at the horizon to the write index, if an older version is pinned.
func (a *applier) indexWrites(record *Record) {
	if !a.hasPinBelow(a.state.Horizon) {
		return
	}
	ranges := record.listNewFiles()
	if len(ranges) > maxIndexedWrites {
		prefix, last := slices.MinFunc(ranges, comparePathRanges).path, slices.MaxFunc(ranges, comparePathRanges).path
		for !strings.HasPrefix(last, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
		ranges = []pathRange{{prefix, true}}
	}
	for _, written := range ranges {
		a.setValue(a.keys.makeWriteKey(a.state.Horizon, written), presenceValue)
	}
	a.state.Snapshots.WriteCount += uint64(len(ranges))
}

func (a *applier) hasPinBelow(version uint64) bool {
	return a.state.Snapshots.findPin(a.effects.Writes, a.keys, 0, version-1) != 0
}

// unindexWrite follows the release of the file that version wrote at path. So the index does not grow with overwrites.
func (a *applier) unindexWrite(path string, version uint64) {
	if a.state.Snapshots.WriteCount == 0 {
		return
	}
	if key := a.keys.makeWriteKey(version, pathRange{path: path}); a.getValue(key) != nil {
		a.setValue(key, nil)
		a.state.Snapshots.WriteCount--
	}
}

// trimWriteIndex deletes some keys from position on that no pin precedes. It returns the next position, or nil at the end.
func (a *applier) trimWriteIndex(position []byte) []byte {
	keys := a.listStepKeys(position, a.keys.makeNumberKey(tagWrite+1))
	for _, position = range keys {
		if version, _, _ := parseNumberKey(position); a.hasPinBelow(version) {
			return nil
		}
		a.setValue(position, nil)
		a.work += scannedPathWork
		a.state.Snapshots.WriteCount--
	}
	if len(keys) < unpinnedFilesPerStep {
		return nil
	}
	return position
}

// listStepKeys returns the first unpinnedFilesPerStep keys in [lower, upper).
func (a *applier) listStepKeys(lower, upper []byte) (keys [][]byte) {
	for key := range kv.ScanRange(a.effects.Writes, lower, upper) {
		if keys = append(keys, bytes.Clone(key)); len(keys) == unpinnedFilesPerStep {
			break
		}
	}
	return keys
}

// changeScan finds the paths whose files may differ between the readable versions after and last.
// Its iterators yield the zero pathRange for work without a result, so that the caller can bound that too.
type changeScan struct {
	*queryContext
	after, last uint64
}

func (s changeScan) listRanges(yield func(pathRange) bool) {
	sources := []iter.Seq[pathRange]{s.scanChunks, s.scanRecords}
	if s.after < s.state.Horizon {
		sources = append(sources, s.scanWriteIndex, s.scanPinnedFiles, s.scanKeptFiles)
	}
	for _, source := range sources {
		for changed := range source {
			if !yield(changed) {
				return
			}
		}
	}
}

func (s changeScan) scanVersionKeys(tag byte) iter.Seq2[[]byte, []byte] {
	return kv.ScanRange(s.reader, s.keys.makeNumberKey(tag, s.after+1), s.keys.makeNumberKey(tag, s.last+1))
}

func yieldChunk(encoded []byte, yield func(pathRange) bool) bool {
	return !slices.ContainsFunc(decodeChunk(encoded), func(path string) bool { return !yield(pathRange{path: path}) })
}

func (s changeScan) scanChunks(yield func(pathRange) bool) {
	for _, value := range s.scanVersionKeys(tagChunk) {
		if !yieldChunk(value, yield) {
			return
		}
	}
}

func (s changeScan) scanRecords(yield func(pathRange) bool) {
	for version := max(s.after, s.state.Horizon) + 1; version <= s.last; version++ {
		record := mustLoadRecord(s.reader, s.keys.allocation, version)
		for _, written := range append(record.listNewFiles(), pathRange{}) {
			if !yield(written) {
				return
			}
		}
		if !yieldChunk(record.firstChunk, yield) {
			return
		}
	}
}

func (s changeScan) scanWriteIndex(yield func(pathRange) bool) {
	for key := range s.scanVersionKeys(tagWrite) {
		if _, isPrefix, path := parseNumberKey(key); !yield(pathRange{string(path), isPrefix != 0}) {
			return
		}
	}
}

func (s changeScan) scanPinnedFiles(yield func(pathRange) bool) {
	prefix := s.keys.makeNumberKey(tagPinnedFile)
	iterator := newPrefixIterator(s.reader, prefix)
	defer iterator.Close()
	for isValid := iterator.SeekGE(prefix); isValid; {
		switch id, version, path := parseNumberKey(iterator.Key()); {
		case version <= s.after:
			isValid = yield(pathRange{}) && iterator.SeekGE(s.keys.makeNumberKey(tagPinnedFile, id, s.after+1))
		case version > s.last:
			isValid = yield(pathRange{}) && iterator.SeekGE(s.keys.makeNumberKey(tagPinnedFile, id+1))
		default:
			isValid = yield(pathRange{path: string(path)}) && iterator.Next()
		}
	}
}

func (s changeScan) scanKeptFiles(yield func(pathRange) bool) {
	for key := range kv.ScanPrefix(s.reader, s.keys.makeKeptPrefix(s.query.Path)) {
		if !yield(pathRange{path: parseEscapedPath(key, versionKeyLength)}) {
			return
		}
	}
}
