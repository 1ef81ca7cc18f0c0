package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// evaluateLegacyBatch is evaluateBatch in format 2.
func (r *testReplica) evaluateLegacyBatch(operations ...Operation) *Effects {
	batch, err := ParseBatch(r.sealBatch(r.state.Head, operations...).sealInFormat(0).Encoded)
	require.NoError(r.t, err)
	parent := r.state
	parent.Format = 0
	return r.machine.Apply(r.store, parent, batch)
}

func (r *testReplica) commitLegacyChanges(changes ...Change) {
	effects := r.evaluateLegacyBatch(r.newOperation(changes...))
	require.Equal(r.t, StatusOK, effects.Outcome.Results[0].Status)
	r.commitEffects(effects)
}

func (r *testReplica) testCondition(condition Condition) bool {
	operation := r.newOperation(Change{Kind: ChangeDelete, Path: "absent", IgnoreAbsent: true})
	operation.Conditions = []Condition{condition}
	return r.commitOperation(operation).Status == StatusOK
}

func makeFileCondition(path string, file *File) Condition {
	return Condition{Kind: ConditionFile, Path: path, FileID: file.ID, ContentVersion: file.ContentVersion}
}

func TestRenamesAndAttributesKeepTheIdentity(t *testing.T) {
	r := newTestReplica(t)
	r.time = 10
	r.commitLegacyChanges(makePut("legacy", "A"))
	require.Zero(t, r.state.Format)
	r.commitChanges(makePut("current", "A"))
	require.Equal(t, CurrentFormat, r.state.Format)
	for _, entry := range r.runQuery(Query{Kind: QueryList, WithoutAttributes: true}).Entries {
		r.time += 10
		require.True(t, r.testCondition(makeFileCondition(entry.Path, &entry.File)))
		r.commitChanges(Change{Kind: ChangeRename, Source: entry.Path, Path: "a/file"})
		r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "a/", Path: "b/"})
		r.commitChanges(Change{Kind: ChangeSetAttributes, Path: "b/file", Attributes: []Attribute{{"x", "1"}, {"y", "1"}, {"z", "1"}}})
		r.commitChanges(Change{Kind: ChangeSetAttributes, Path: "b/file", Attributes: []Attribute{{"y", "2"}}, RemovedAttributes: []string{"x"}})
		file := r.getFile("b/file")
		require.Equal(t, []Attribute{{"z", "1"}, {"y", "2"}}, file.Attributes)
		require.Equal(t, []int64{10, r.time}, []int64{file.ContentTime, file.Time})
		require.True(t, r.testCondition(makeFileCondition("b/file", &entry.File)))
	}
}

func TestCopiesAndRestoresGetNewIdentities(t *testing.T) {
	for _, change := range []Change{
		makePut("a", "A"), {Kind: ChangeCopy, Source: "a", Path: "a"}, {Kind: ChangeRestore, Path: "a", Version: 1},
		{Kind: ChangeRename, Source: "b", Path: "a"},
	} {
		r := newTestReplica(t)
		r.commitChanges(makePut("a", "A"), makePut("b", "A"))
		original := r.getFile("a")
		r.commitChanges(change)
		require.False(t, r.testCondition(Condition{Kind: ConditionFile, Path: "a", FileID: original.ID}), change.Kind)
		require.NotEqual(t, original.ContentVersion, r.getFile("a").ContentVersion, change.Kind)
		require.Equal(t, original, r.runQuery(Query{Kind: QueryFile, Path: "a", AtVersion: true, Version: 1}).File, change.Kind)
	}
}

func TestOverwriteKeepsTheProposedID(t *testing.T) {
	r, put := newTestReplica(t), makePut("a", "A")
	put.FileID = ProposedFileIDBit | 5
	r.commitChanges(put)
	original := r.getFile("a")
	result := r.commitChanges(put).Outcome.Results[0]
	require.Equal(t, []uint64{put.FileID, put.FileID}, []uint64{original.ID, result.FileID})
	require.Equal(t, r.getFile("a").ContentVersion, result.ContentVersion)
	require.False(t, r.testCondition(makeFileCondition("a", original)))
	require.True(t, r.testCondition(Condition{Kind: ConditionFile, Path: "a", FileID: put.FileID}))
}

func TestConditionDirectoryEmptyIgnoresTheMarker(t *testing.T) {
	r, condition := newTestReplica(t), Condition{Kind: ConditionDirectoryEmpty, Path: "d/"}
	r.commitChanges(makePut("d/", ""), makePut("d0", ""))
	require.True(t, r.testCondition(condition))
	r.commitChanges(makePut("d/\x00", ""))
	require.False(t, r.testCondition(condition))
}

func TestExpiryOfFormat2KeepsItsRetentionVersion(t *testing.T) {
	r := newTestReplica(t)
	prune := r.newOperation(makePrune(1))
	prune.Conditions = []Condition{{Kind: ConditionOtherPathsUnchanged, Version: 7}}
	batch, err := ParseBatch(r.sealBatch(r.state.Head, prune).sealInFormat(0).Encoded)
	require.NoError(t, err)
	require.True(t, batch.Operations[0].IsExpiry())
	require.EqualValues(t, 7, batch.Operations[0].GetExpiryVersion())
}
