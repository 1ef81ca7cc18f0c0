package history

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// The literals in this file are format 1, and never change: docs/formats.md.

func TestFormatOfEnumerations(t *testing.T) {
	assert.Equal(t, []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}, convertToBytes(
		StatusOK, StatusNotFound, StatusConditionFailed, StatusConflict, StatusStale, StatusDeleted, StatusNotEmpty, StatusQuotaExceeded,
		StatusBlobAborted, StatusVersionPruned, StatusVersionInFuture, StatusTooManyFiles, StatusTooLarge, StatusBatchFull,
		StatusNoSuchUpload, StatusInvalidPart, StatusInvalidPartOrder, StatusPartTooSmall, StatusInvalidRange, StatusInvalidPath))
	assert.Equal(t, []byte{1, 2, 3, 4, 5, 6, 7}, convertToBytes(
		ConditionAbsent, ConditionPresent, ConditionVersion, ConditionETag, ConditionAllocationVersion,
		ConditionSourceVersion, ConditionPrefixAbsent))
}

func convertToBytes[T ~uint8](values ...T) (converted []byte) {
	for _, value := range values {
		converted = append(converted, byte(value))
	}
	return converted
}

// A different limit would give a stored batch another result.
func TestFormatOfLimits(t *testing.T) {
	assert.Equal(t,
		[]int64{4096, 16 << 20, 17 << 20, 100_000, 100_000, 4096, 256, 1024, 16 << 10, 5 << 40, 50_000, 10_000, 5 << 20, 4096, 32},
		[]int64{MaxBatchOperations, MaxBatchBytes - MaxDigestBytes, MaxEncodedBatchBytes - MaxDigestBytes,
			MaxChanges, MaxChangedFiles, MaxPathLength, MaxAuthorLength,
			MaxAttributes, MaxAttributeBytes, MaxFileSize, MaxExtents, MaxParts, MinPartSize, DuplicateWindow, RetainedRecords})
	assert.Equal(t,
		[]int64{512 << 20, 1 << 20, 16 << 10, 48, 256, 4 << 10, 32 << 10, 1 << 61},
		[]int64{maxWork, maxPruneWork, maxChunkWork, keyWork, scannedPathWork, iteratorWork, stagedBytesPerWork, maxUsedBytes})
	assert.Equal(t, []time.Duration{24 * time.Hour, time.Hour}, []time.Duration{DefaultRetention, maxClockSkew})
}

func TestFormatOfState(t *testing.T) {
	state := State{
		Head: Head{Version: 1, Hash: Hash{2}}, Digest: 3, Time: 4, Deleted: true, Settings: Settings{
			LastWriterWins: true, QuotaBytes: 5, retentionOffset: -6,
		},
		Horizon: 7, HorizonTime: 8, PendingChunks: 9, PrunedVersion: 10, LastChangeVersion: 11, LastSupersedeVersion: 12, LastDeleteVersion: 13,
		FileCount: 14, FileBytes: 15, UploadCount: 16, UploadBytes: 17,
	}
	assert.Equal(t, "01020000000000000000000000000000000000000000000000000000000000000003000000000000000801010a0b0710090a0b0c0d1c1e2022",
		fmt.Sprintf("%x", codec.Encode(&state)))
}

func TestFormatOfEachChangeKind(t *testing.T) {
	etag, attributes := ETag{MD5: [16]byte{1, 2, 3}}, []Attribute{{"key", "value"}}
	inline := Content{Size: 100, ETag: etag, Inline: cluster.UniqueID{Origin: 1<<63 | 5, Sequence: 1}}
	makeStaged := func(sequence uint64) Content {
		return Content{Size: 6 << 20, ETag: etag, Staged: []Blob{{ID: cluster.UniqueID{Origin: 5, Sequence: sequence}, Size: 6 << 20}}}
	}
	upload, otherUpload := cluster.UniqueID{Origin: 6, Sequence: 1}, cluster.UniqueID{Origin: 6, Sequence: 2}
	settings := SettingsUpdate{LastWriterWins: new(true), QuotaBytes: new(int64(1 << 30)), Retention: new(time.Hour)}
	var longPuts []Change
	for index := range 12 {
		longPuts = append(longPuts, Change{Kind: ChangePut, Path: fmt.Sprint("long/", index, strings.Repeat("x", 4000))})
	}
	conditions := []Condition{{Kind: ConditionETag, Path: "a/\x00", ETag: etag}, {Kind: ConditionVersion, Path: "a/\x00", Version: 1}}
	r, coveredKinds := newTestReplica(t), map[ChangeKind]bool{}
	for _, step := range []struct {
		checksum   string
		conditions []Condition
		changes    []Change
	}{
		{
			"d5333abaec0b2229", nil, []Change{
				{Kind: ChangePut, Path: "a/\x00", Content: inline, Attributes: attributes}, {Kind: ChangePut, Path: "a/staged", Content: makeStaged(1)},
			},
		},
		{"fcc7ef4ad4b218a6", conditions, []Change{{Kind: ChangeCopy, Path: "a/copy", Source: "a/\x00", ReplaceAttributes: true}}},
		{"96f18605a1b512d8", nil, []Change{{Kind: ChangeRename, Path: "a/renamed", Source: "a/\x00"}}},
		{"e87afa80b4b18ea4", nil, []Change{{Kind: ChangeDelete, Path: "a/copy", IgnoreAbsent: true}}},
		{"404bd65a1e8cfdba", nil, []Change{{Kind: ChangeRenamePrefix, Path: "b/", Source: "a/"}}},
		{"f3042e3215f468d6", nil, []Change{{Kind: ChangeRestore, Path: "a/copy", Version: 2}}},
		{"387c1ef939527547", nil, []Change{{Kind: ChangeRestorePrefix, Path: "a/", Version: 1}}},
		{
			"e610fb8e286cb3b4", nil, []Change{
				{Kind: ChangeCreateUpload, Path: "u", Upload: upload, Attributes: attributes}, {
					Kind: ChangeCreateUpload, Path: "u", Upload: otherUpload,
				},
			},
		},
		{
			"b754ffe2fc5a8b93", nil, []Change{
				{Kind: ChangePutPart, Path: "u", Upload: upload, PartNumber: 2, Content: makeStaged(2), Attributes: attributes},
			},
		},
		{
			"e7ef068cf2ccf43e", nil, []Change{
				{Kind: ChangeCopyPart, Path: "u", Upload: otherUpload, PartNumber: 3, Source: "a/staged", Offset: 10, Length: 20},
			},
		},
		{"1a5c4e3092e8a04c", nil, []Change{{Kind: ChangeCompleteUpload, Path: "u", Upload: upload, Parts: []CompletedPart{{2, etag}}}}},
		{"9f714aa42969e011", nil, []Change{{Kind: ChangeAbortUpload, Path: "u", Upload: otherUpload, Version: 11}}},
		{"ebcf90f1f4aa0311", nil, []Change{{Kind: ChangeAbortBlob, Blob: cluster.UniqueID{Origin: 5, Sequence: 3}}}},
		{"ec337db407916b0d", nil, longPuts},
		{"2ff3b891b98a553c", nil, []Change{{Kind: ChangeDeletePrefix, Path: "long/"}}},
		{"81233ab700d75af7", nil, []Change{makeSettings(settings)}},
		{"4dd64f892113dc7e", nil, []Change{{Kind: ChangePrune, Version: 16, WorkLimit: 20_000}}},
		{"2f6386a2ed4c85a2", nil, []Change{{Kind: ChangeDeleteAllocation}}},
	} {
		parent, kind := r.state.Head, step.changes[0].Kind
		batch := Batch{
			Version: parent.Version + 1, Parent: parent.Hash, ID: cluster.UniqueID{Origin: 7, Sequence: parent.Version + 1},
			Ballot: cluster.Ballot{Epoch: 1, Counter: 2, Coordinator: 3}, Time: int64(parent.Version) * 1000,
			Undone: []cluster.UniqueID{{Origin: 8, Sequence: 9}},
			Operations: []Operation{{
				ID: cluster.UniqueID{Origin: 9, Sequence: parent.Version + 1}, KnownVersion: parent.Version, BaseVersion: NoBaseVersion,
				Author: "author", Conditions: step.conditions, Changes: step.changes,
			}},
		}
		parsed, err := ParseBatch(batch.sealInFormat(0).Encoded)
		require.NoError(t, err, kind)
		effects := r.machine.Apply(r.store, r.state, parsed)
		require.Equal(t, StatusOK, effects.Outcome.Results[0].Status, kind)
		r.commitEffects(effects)
		coveredKinds[kind] = true
		assert.Equal(t, step.checksum, computeEffectsChecksum(effects), "batch, writes or state of %s", kind)
	}
	require.Len(t, coveredKinds, int(ChangeDeleteAllocation), "every change kind of format 1 needs a step")
}

// computeEffectsChecksum covers the history hash, the state digest, and every key and value that a batch writes.
func computeEffectsChecksum(effects *Effects) string {
	stored := codec.Encode(&effects.State)
	for mutation := range effects.Writes.ScanMutations {
		stored = fmt.Appendf(stored, "%x=%x\n", mutation.Key, mutation.Value)
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(stored))
}
