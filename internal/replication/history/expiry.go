package history

import (
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// ScanSuccessorBlobs iterates over the blobs of the current files whose paths a version in (after, last]
// superseded, each with the first such version. The versions must be committed and above the horizon.
func ScanSuccessorBlobs(reader kv.Reader, allocation cluster.AllocationID, after, last uint64) iter.Seq2[uint64, Blob] {
	keys := keyBuilder{allocation}
	return func(yield func(uint64, Blob) bool) {
		isVisited := map[string]bool{}
		for version := after + 1; version <= last; version++ {
			for _, path := range listSupersededPaths(reader, keys, version) {
				if isVisited[path] {
					continue
				}
				isVisited[path] = true
				file := decodeFile(reader.Get(keys.makeFileKey(path)))
				for i := 0; file != nil && i < len(file.Extents); i++ {
					if !file.Extents[i].IsHole() && !yield(version, file.Extents[i].Blob) {
						return
					}
				}
			}
		}
	}
}

func listSupersededPaths(reader kv.Reader, keys keyBuilder, version uint64) (paths pathChunk) {
	record := mustLoadRecord(reader, keys.allocation, version)
	if record.firstChunk != nil {
		decodeStored(record.firstChunk, &paths)
	}
	for index := range record.extraChunkCount {
		var chunk pathChunk
		decodeStored(reader.Get(keys.makeChunkKey(version, index)), &chunk)
		paths = append(paths, chunk...)
	}
	return paths
}

// FindIdleUpload returns the change that aborts an upload which has not changed above version, unless it changes first.
func FindIdleUpload(reader kv.Reader, allocation cluster.AllocationID, version uint64) (Change, bool) {
	keys := keyBuilder{allocation}
	for key, value := range kv.ScanPrefix(reader, keys.makeUploadPrefix("")) {
		path, upload := parseUploadKey(key)
		marksOpenUpload := isConflictMarker(upload) && reader.Get(keys.makeUploadKey(path, toggleMarkerBit(upload))) != nil
		if decodeUploadRecord(value).version <= version && !marksOpenUpload {
			return Change{Kind: ChangeAbortUpload, Path: path, Upload: upload, Version: version}, true
		}
	}
	return Change{}, false
}
