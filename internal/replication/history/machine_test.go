package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

func TestConditions(t *testing.T) {
	for name, test := range map[string]struct {
		condition Condition
		holds     bool
	}{
		"absent":                          {Condition{Kind: ConditionAbsent, Path: "b"}, true},
		"not absent":                      {Condition{Kind: ConditionAbsent, Path: "a"}, false},
		"present":                         {Condition{Kind: ConditionPresent, Path: "a"}, true},
		"not present":                     {Condition{Kind: ConditionPresent, Path: "b"}, false},
		"version":                         {Condition{Kind: ConditionVersion, Path: "a", Version: 1}, true},
		"other version":                   {Condition{Kind: ConditionVersion, Path: "a", Version: 2}, false},
		"version 0 of an absent path":     {Condition{Kind: ConditionVersion, Path: "b"}, false},
		"ETag":                            {Condition{Kind: ConditionETag, Path: "a", ETag: makeETag("A")}, true},
		"other ETag":                      {Condition{Kind: ConditionETag, Path: "a", ETag: makeETag("B")}, false},
		"allocation version":              {Condition{Kind: ConditionAllocationVersion, Version: 2}, true},
		"version before an empty batch":   {Condition{Kind: ConditionAllocationVersion, Version: 1}, true},
		"version before a change":         {Condition{Kind: ConditionAllocationVersion}, false},
		"version of the evaluating batch": {Condition{Kind: ConditionAllocationVersion, Version: 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestReplica(t)
			r.commitChanges(makePut("a", "A"))
			r.commitEmptyBatches(1)
			operation := r.newOperation(makePut("c", "C"))
			operation.Conditions = []Condition{{Kind: ConditionAbsent, Path: "c"}, test.condition}
			result := r.commitOperation(operation)
			require.Equal(t, test.holds, r.getFile("c") != nil)
			if !test.holds {
				require.Equal(t, Result{Status: StatusConditionFailed, Index: 1, Version: 3, PathAbsent: test.condition.Path == "b"}, result)
			}
		})
	}
}

func TestBaseVersion(t *testing.T) {
	for name, test := range map[string]struct {
		first, second Change
		expected      Status
	}{
		"two puts":              {makePut("a", "1"), makePut("a", "2"), StatusConflict},
		"two creates":           {makePut("b", "1"), makePut("b", "2"), StatusConflict},
		"same content":          {makePut("a", "1"), makePut("a", "1"), StatusOK},
		"different paths":       {makeDelete("a"), makePut("a\x00", "2"), StatusOK},
		"put after delete":      {makeDelete("a"), makePut("a", "2"), StatusConflict},
		"delete after put":      {makePut("a", "1"), makeDelete("a"), StatusConflict},
		"two deletes":           {makeDelete("a"), makeDelete("a"), StatusNotFound},
		"two S3 deletes":        {makeDelete("a"), Change{Kind: ChangeDelete, Path: "a", IgnoreAbsent: true}, StatusOK},
		"rename after put":      {makePut("a", "1"), Change{Kind: ChangeRename, Source: "a", Path: "b"}, StatusConflict},
		"prefix after a create": {makePut("ab", "1"), Change{Kind: ChangeDeletePrefix, Path: "a"}, StatusConflict},
	} {
		for _, inOneBatch := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/inOneBatch=%t", name, inOneBatch), func(t *testing.T) {
				r := newTestReplica(t)
				r.commitChanges(makePut("a", "A"))
				first, second := r.newOperation(test.first), r.newOperation(test.second)
				if inOneBatch {
					require.Equal(t, []Status{StatusOK, test.expected}, collectStatuses(r.commitBatch(first, second)))
				} else {
					r.commitBatch(first)
					require.Equal(t, test.expected, r.commitOperation(second).Status)
				}
			})
		}
	}
}

func TestVersionConditionNeverMatchesAnotherWritersContent(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makeSettings(SettingsUpdate{LastWriterWins: new(true)}))
	first, guess := r.newOperation(makePut("a", "1")), r.newOperation(makePut("a", "guess"))
	guess.Conditions = []Condition{{Kind: ConditionVersion, Path: "a", Version: 2}}
	effects := r.commitBatch(first, guess, first, r.newOperation(makePut("a", "2")))
	require.Equal(t, []Status{StatusOK, StatusConditionFailed, StatusOK, StatusOK}, collectStatuses(effects))
	require.Len(t, effects.Named, 1)
	require.Len(t, effects.Released, 3)

	results := append(slices.Clone(effects.Outcome.Results), r.commitOperation(first))
	for index, expected := range map[int]Status{0: StatusConditionFailed, 2: StatusConditionFailed, 3: StatusOK, 4: StatusConditionFailed} {
		update := r.newOperation(makePut("a", "3"))
		update.Conditions = []Condition{{Kind: ConditionVersion, Path: "a", Version: results[index].GetFileVersion()}}
		require.Equal(t, []Status{expected}, collectStatuses(r.evaluateBatch(update)), "result %d", index)
	}
}

func TestRenameReportsTheTargetVersionWhenItsSourceIsWrittenAgain(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makeSettings(SettingsUpdate{LastWriterWins: new(true)}), makePut("a", "1"))
	effects := r.commitBatch(r.newOperation(Change{Kind: ChangeRename, Source: "a", Path: "b"}), r.newOperation(makePut("a", "2")))
	require.Equal(t, []Status{StatusOK, StatusOK}, collectStatuses(effects))
	require.Equal(t, r.getFile("b").Version, effects.Outcome.Results[0].GetFileVersion())
}

func TestDuplicateReturnsTheRecordedResult(t *testing.T) {
	r := newTestReplica(t)
	put, deletion := r.newOperation(makePut("a", "A")), r.newOperation(makeDelete("b"))
	original := r.commitBatch(deletion, put).Outcome.Results
	r.commitChanges(makeDelete("a"), makePut("b", "B"))
	r.commitEmptyBatches(100)
	original[0].Duplicate, original[1].Duplicate = true, true
	for range 2 {
		effects := r.commitBatch(deletion, put)
		require.Equal(t, original, effects.Outcome.Results)
		require.Len(t, effects.Released, 1)
	}
	require.Equal(t, []string{"b"}, r.listPaths(Query{}))
}

func TestUndoneBatchIsNoDuplicate(t *testing.T) {
	r := newTestReplica(t)
	undone, kept := r.newOperation(makePut("a", "A")), r.newOperation(makePut("b", "B"))
	keptEffects := r.evaluateBatch(kept)
	r.evaluateBatch(undone)
	r.commitEffects(keptEffects)
	results := r.commitBatch(undone, kept).Outcome.Results
	require.Equal(t, []Result{
		{Version: 2, FileCount: 1, FileID: 2, ContentVersion: 2}, {Version: 1, FileCount: 1, Duplicate: true, FileID: 1, ContentVersion: 1},
	}, results)
}

func TestDuplicateBeyondTheCacheCapacity(t *testing.T) {
	r := newTestReplica(t)
	first := r.newOperation(makePut("a", "A"))
	r.commitBatch(first)
	operations := make([]Operation, MaxBatchOperations)
	for range maxCachedOperations/MaxBatchOperations + 1 {
		for i := range operations {
			operations[i] = r.newOperation(makeSettings(SettingsUpdate{}))
			operations[i].KnownVersion = 0
		}
		r.commitBatch(operations...)
	}
	require.LessOrEqual(t, len(r.machine.operations.entries), maxCachedOperations)
	require.Equal(t, Result{Version: 1, FileCount: 1, Duplicate: true, FileID: 1, ContentVersion: 1}, r.commitOperation(first))
}

func TestStaleOperation(t *testing.T) {
	t.Run("outside the window", func(t *testing.T) {
		r := newTestReplica(t)
		first, second := r.newOperation(makePut("a", "A")), r.newOperation(makePut("b", "B"))
		r.commitEmptyBatches(DuplicateWindow)
		require.Equal(t, StatusOK, r.commitOperation(first).Status)
		require.True(t, r.state.IsStale(second.KnownVersion))
		require.Equal(t, StatusStale, r.commitOperation(second).Status)
		require.Nil(t, r.getFile("b"))
	})
	t.Run("pruned records", func(t *testing.T) {
		r := newTestReplica(t)
		r.commitEmptyBatches(100)
		r.commitChanges(makePrune(100))
		require.Equal(t, RetainedRecords, r.countKeys(kv.SpaceHistory))
		stale, recent := r.newOperation(makePut("a", "A")), r.newOperation(makePut("b", "B"))
		stale.KnownVersion, recent.KnownVersion = 100-RetainedRecords, 101-RetainedRecords
		require.Equal(t, []Status{StatusStale, StatusOK}, collectStatuses(r.commitBatch(stale, recent)))
	})
}

func TestStagedBlobLifecycle(t *testing.T) {
	r := newTestReplica(t)
	put := Change{Kind: ChangePut, Path: "a", Content: makeStagedContent(1, 1<<30)}
	abort := Change{Kind: ChangeAbortBlob, Blob: makeID(1)}

	failed := r.commitBatch(r.newOperation(put, makeDelete("absent")))
	require.Equal(t, Result{Status: StatusNotFound, Index: 1, Version: 1}, failed.Outcome.Results[0])
	require.Empty(t, failed.Named)
	require.Empty(t, failed.Released)

	require.Equal(t, put.Content.Staged, r.commitChanges(put).Named)
	require.Empty(t, r.commitChanges(abort).Released)
	require.Empty(t, r.commitChanges(makeDelete("a")).Released)
	require.Equal(t, put.Content.Staged, r.commitChanges(makePrune(4)).Released)
	require.Equal(t, StatusBlobAborted, r.commitOperation(r.newOperation(put)).Status)

	put.Content, abort.Blob = makeStagedContent(2, 1<<30), makeID(2)
	for range 2 {
		require.Equal(t, []Blob{{ID: makeID(2)}}, r.commitChanges(abort).Released)
	}
	require.Equal(t, StatusBlobAborted, r.commitOperation(r.newOperation(put)).Status)
}

func TestQuotaLimitsOnlyGrowth(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "12345678"))
	r.commitChanges(makeSettings(SettingsUpdate{QuotaBytes: new(int64(4))}))
	require.Equal(t, StatusQuotaExceeded, r.commitOperation(r.newOperation(makePut("b", "1"))).Status)
	r.commitChanges(makePut("b", "123456"), makeDelete("a"))
	require.EqualValues(t, 6, r.state.GetUsedBytes())
}

func TestSettingsUpdateKeepsOtherSettings(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makeSettings(SettingsUpdate{LastWriterWins: new(true)}))
	require.Equal(t, DefaultRetention, r.state.Settings.GetRetention())
	r.commitChanges(makeSettings(SettingsUpdate{Retention: new(time.Duration(0))}))
	settings := r.runQuery(Query{Kind: QueryState}).State.Settings
	require.True(t, settings.LastWriterWins)
	require.Zero(t, settings.GetRetention())
}

func TestDeleteAllocation(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "A"))
	r.commitEmptyBatches(50)
	require.Equal(t, StatusNotEmpty, r.commitOperation(r.newOperation(Change{Kind: ChangeDeleteAllocation, OnlyIfEmpty: true})).Status)
	earlier := r.newOperation(makePut("a", "B"))
	effects := r.commitBatch(earlier, r.newOperation(Change{Kind: ChangeDeleteAllocation}), r.newOperation(makePut("b", "B")))
	require.Equal(t, []Status{StatusOK, StatusOK, StatusDeleted}, collectStatuses(effects))
	require.True(t, effects.Affects(&Query{Kind: QueryFile, Path: "other"}))

	for deletions := []kv.Mutation{{}}; len(deletions) > 0; r.store.Write(deletions) {
		deletions = CollectDeleted(r.store, testAllocation, &r.state, 5)
		require.LessOrEqual(t, len(deletions), 5)
	}
	require.Zero(t, r.countKeys(kv.SpaceFile)+r.countKeys(kv.SpaceOld))
	require.Equal(t, RetainedRecords, r.countKeys(kv.SpaceHistory))
	require.Equal(t, []Status{StatusOK, StatusDeleted}, collectStatuses(r.commitBatch(earlier, r.newOperation(makePrune(100)))))
	require.Equal(t, &Answer{Status: StatusDeleted, Deleted: true, Version: 54}, r.runQuery(Query{Kind: QueryState}))
}

func makePuts(prefix string, count int) []Change {
	changes := make([]Change, count)
	for i := range changes {
		changes[i] = makePut(fmt.Sprintf("%s%07d", prefix, i), "data")
	}
	return changes
}

func TestPruneOfALargeBatchIsIncremental(t *testing.T) {
	const fileCount = 12_000
	r := newTestReplica(t)
	r.commitChanges(makePuts("a/", fileCount)...)
	r.commitChanges(Change{Kind: ChangeDeletePrefix, Path: "a/"})
	var released []Blob
	for r.state.HasPrunableData() {
		effects := r.commitChanges(makePrune(2))
		require.Less(t, len(effects.Released), fileCount)
		released = append(released, effects.Released...)
	}
	require.True(t, r.state.IsPrunedTo(2))
	require.Len(t, released, fileCount)
	require.Zero(t, r.countKeys(kv.SpaceBlob))
	for key := range kv.ScanPrefix(r.store, kv.MakeKey(kv.SpaceOld, testAllocation, 0)) {
		require.EqualValues(t, tagTombstone, key[kv.PrefixLength])
	}
}

func TestPrefixLimits(t *testing.T) {
	r := newTestReplica(t)
	value, mutations := encodeFile(&File{}), make([]kv.Mutation, MaxChangedFiles+1)
	for i := range mutations {
		mutations[i] = kv.Mutation{Key: keyBuilder{testAllocation}.makeFileKey(fmt.Sprintf("a/%07d", i)), Value: value}
	}
	r.store.Write(mutations)
	require.Equal(t, []Status{StatusTooManyFiles, StatusInvalidPath}, collectStatuses(r.commitBatch(
		r.newOperation(Change{Kind: ChangeDeletePrefix, Path: "a/"}),
		r.newOperation(Change{Kind: ChangeRenamePrefix, Source: "a/000000", Path: strings.Repeat("b", MaxPathLength)}),
	)))
}

func TestWorkOfABatchIsLimited(t *testing.T) {
	r := newTestReplica(t)
	var changes []Change
	for i := range uint64(4) {
		changes = append(changes, Change{Kind: ChangePut, Path: fmt.Sprint(i), Content: makeStagedContent(i+1, MaxFileSize)})
	}
	effects := r.commitBatch(r.newOperation(changes...), r.newOperation(makePut("b", "B")))
	require.Equal(t, []Status{StatusTooManyFiles, StatusBatchFull}, collectStatuses(effects))
	require.Len(t, effects.Writes.AppendMutations(nil), 1)
}

func TestStoreAccessesOfAPut(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("deleted", "D"))
	r.commitChanges(makeDelete("deleted"))
	secretIDs := cluster.NewIDSource(func() uint64 { return 1 << 60 })
	for _, expectedMutationCount := range []int{2, 3} {
		operation := r.newOperation(makePut("a", "A"))
		operation.KnownVersion = 0
		batch := r.sealBatchWithIDs(r.state.Head, secretIDs.NewInlineID, operation)
		reader := &countingReader{Reader: r.store}
		effects := r.machine.Apply(reader, r.state, batch)
		require.Equal(t, &countingReader{Reader: r.store, getCount: 1}, reader)
		require.Len(t, effects.Writes.AppendMutations(nil), expectedMutationCount)
		r.commitEffects(effects)
	}
}

func TestSourceVersionKeepsTheConflictCheck(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("source", "1"))
	r.commitChanges(makePut("target", "2"))
	commitCopy := func(kind ConditionKind, sourceVersion uint64) Status {
		operation := r.newOperation(Change{Kind: ChangeCopy, Source: "source", Path: "target"})
		operation.BaseVersion, operation.Conditions = 1, []Condition{{Kind: kind, Path: "source", Version: sourceVersion}}
		return r.commitOperation(operation).Status
	}
	require.Equal(t, StatusConditionFailed, commitCopy(ConditionSourceVersion, 2))
	require.Equal(t, StatusConflict, commitCopy(ConditionSourceVersion, 1))
	require.Equal(t, StatusConflict, commitCopy(ConditionVersion, 1))
}
