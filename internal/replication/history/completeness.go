package history

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// CheckCompleteness returns an error if reader lacks replicated keys that the committed state implies. It reads all keys
// of the allocation, in bounded memory.
// Nothing implies abort records, time steps, or the record of a small blob with one reference.
func CheckCompleteness(reader kv.Reader, allocation cluster.AllocationID, state *State) error {
	if state.Deleted {
		return nil
	}
	keys, sample := keyBuilder{allocation}, &blobSample{seed: state.Digest}
	references, records := countReferences(reader, allocation, sample), countRecords(reader, keys, state)
	expiredCount := int64(state.KeptFileCount + state.Snapshots.FileCount)
	return cmp.Or(
		checkCount("current files", references.fileCounts[ReferenceCurrent], state.FileCount),
		checkCount("batch records", records.recordCount, int64(state.Head.Version-state.PrunedVersion)),
		checkCount("batch summaries", countKeys(reader, keys.makeSummaryPrefix()), int64(state.SummaryCount)),
		checkCount("path chunks", records.chunkCount, records.expectedChunkCount),
		checkCount("superseded files", references.fileCounts[ReferenceSuperseded], records.pathCount+expiredCount),
		checkCount("index keys of kept files", countKeys(reader, keys.makeKeptPrefix("")), int64(state.KeptFileCount)),
		checkSnapshotCounts(reader, keys, &state.Snapshots),
		checkRenameCounts(reader, keys, &state.Renames),
		checkSpreadCounts(reader, keys, &state.Spread),
		checkSpanCount(reader, keys, &state.Spans),
		checkCopyCounts(reader, keys, state.Relocation.CopyCount),
		checkCount("uploads", countKeys(reader, keys.makeUploadPrefix("")), state.UploadCount),
		checkCount("bytes of parts", references.partBytes, state.UploadBytes),
		checkCount("records of staged blobs", references.recordedCount, references.stagedCount),
		checkCount("recorded references to shared blobs", countSharedReferences(reader, allocation, sample), sample.countRepetitions()),
	)
}

func countKeys(reader kv.Reader, prefix []byte) (keyCount int64) {
	for range kv.ScanPrefix(reader, prefix) {
		keyCount++
	}
	return keyCount
}

func checkCount(subject string, storedCount, expectedCount int64) error {
	if storedCount < expectedCount {
		return fmt.Errorf("replica stores %d %s, expected %d", storedCount, subject, expectedCount)
	}
	return nil
}

type referenceCounts struct {
	fileCounts [ReferenceSuperseded + 1]int64
	partBytes  int64
	// stagedCount counts the references to blobs that are too large to be inline, and recordedCount those of them with a record.
	stagedCount, recordedCount int64
}

func countReferences(reader kv.Reader, allocation cluster.AllocationID, sample *blobSample) (counts referenceCounts) {
	for reference := range ScanReferences(reader, allocation, nil) {
		counts.fileCounts[reference.Kind]++
		for _, extent := range reference.Extents {
			sample.addReference(extent.Blob.ID)
			if extent.Blob.Size > erasure.InlineLimit {
				counts.stagedCount++
				if reader.Get(keyBuilder{allocation}.makeBlobKey(extent.Blob.ID)) != nil {
					counts.recordedCount++
				}
			}
		}
		if reference.Kind == ReferencePart {
			counts.partBytes += reference.Size
		}
	}
	return counts
}

// countSharedReferences returns sample.countRepetitions, as the blob records state it.
func countSharedReferences(reader kv.Reader, allocation cluster.AllocationID, sample *blobSample) (sharedCount int64) {
	for key, value := range kv.ScanPrefix(reader, kv.MakeKey(kv.SpaceBlob, allocation, 0)) {
		var record blobRecord
		decodeStored(value, &record)
		if sample.hasBlob(cmp.Or(record.relocated.ID, cluster.ParseUniqueKey(key[kv.PrefixLength:]))) {
			sharedCount += int64(max(record.referenceCount, 1) - 1)
		}
	}
	return sharedCount
}

type recordCounts struct {
	recordCount, chunkCount, expectedChunkCount int64
	// pathCount counts the superseded paths that are not pruned.
	pathCount int64
}

func countRecords(reader kv.Reader, keys keyBuilder, state *State) recordCounts {
	counts := recordCounts{expectedChunkCount: int64(state.PendingChunks)}
	lower, upper := MakeRecordKey(keys.allocation, state.PrunedVersion+1), MakeRecordKey(keys.allocation, state.Head.Version+1)
	for key, value := range kv.ScanRange(reader, lower, upper) {
		counts.recordCount++
		if binary.BigEndian.Uint64(key[kv.PrefixLength:]) > state.Horizon {
			var record Record
			decodeStored(value, &record)
			counts.expectedChunkCount += int64(record.extraChunkCount)
			counts.pathCount += countChunkPaths(record.firstChunk)
		}
	}
	for _, value := range kv.ScanPrefix(reader, append(kv.MakeKey(kv.SpaceOld, keys.allocation, 1), tagChunk)) {
		counts.chunkCount++
		counts.pathCount += countChunkPaths(value)
	}
	return counts
}

func countChunkPaths(encoded []byte) int64 {
	var chunk pathChunk
	if len(encoded) > 0 {
		decodeStored(encoded, &chunk)
	}
	return int64(len(chunk))
}
