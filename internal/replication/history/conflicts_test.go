package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// beginUpload creates an upload of "a" with one part, and returns its completion.
func (r *testReplica) beginUpload(kind ChangeKind, content string) Change {
	id, part := r.ids.NewID(), makeInlineContent(content)
	r.commitChanges(Change{Kind: kind, Path: "a", Upload: id})
	r.commitChanges(Change{Kind: ChangePutPart, Path: "a", Upload: id, PartNumber: 1, Content: part})
	return Change{Kind: ChangeCompleteUpload, Path: "a", Upload: id, Parts: []CompletedPart{{1, part.ETag}}}
}

func TestUploadOverlapsFromItsCreation(t *testing.T) {
	put, deletion := makePut("a", "other"), Change{Kind: ChangeDelete, Path: "a"}
	prune := Change{Kind: ChangePrune, Version: 100}
	lastWriterWins := Change{Kind: ChangeSettings, Settings: SettingsUpdate{LastWriterWins: new(true)}}
	for name, test := range map[string]struct {
		before, during []Change
		conditions     []Condition
		expected       Status
	}{
		"earlier write":      {before: []Change{put}},
		"earlier deletion":   {before: []Change{put, deletion}},
		"write elsewhere":    {before: []Change{put}, during: []Change{makePut("b", "other")}},
		"creation":           {during: []Change{put}, expected: StatusConflict},
		"overwrite":          {before: []Change{makePut("a", "old")}, during: []Change{put}, expected: StatusConflict},
		"creation, deletion": {during: []Change{put, deletion}, expected: StatusConflict},
		"pruned deletion":    {before: []Change{put}, during: []Change{deletion, prune}, expected: StatusConflict},
		"last writer wins":   {before: []Change{put}, during: []Change{deletion, lastWriterWins}},
		"condition":          {during: []Change{put}, conditions: []Condition{{Kind: ConditionPresent, Path: "a"}}},
	} {
		for kind, expected := range map[ChangeKind]Status{ChangeCreateCheckedUpload: test.expected, ChangeCreateUpload: StatusOK} {
			r := newTestReplica(t)
			for _, change := range test.before {
				r.commitChanges(change)
			}
			completion := r.beginUpload(kind, "upload")
			for _, change := range test.during {
				r.commitChanges(change)
			}
			operation := r.newOperation(completion)
			operation.Conditions = test.conditions
			require.Equal(t, expected, r.commitOperation(operation).Status, "%s, change kind %d", name, kind)
		}
	}
}

func TestFirstCompletionOfOverlappingUploadsWins(t *testing.T) {
	r := newTestReplica(t)
	first, second := r.beginUpload(ChangeCreateCheckedUpload, "first"), r.beginUpload(ChangeCreateCheckedUpload, "second")
	r.commitChanges(second)
	require.Equal(t, StatusConflict, r.commitOperation(r.newOperation(first)).Status)
	require.EqualValues(t, 1, r.state.UploadCount)
	r.commitChanges(r.beginUpload(ChangeCreateCheckedUpload, "third"))
}

func TestConditionReplacesTheCheckOnlyForItsPath(t *testing.T) {
	rename := Change{Kind: ChangeRename, Source: "source", Path: "d/target"}
	copying := Change{Kind: ChangeCopy, Source: "source", Path: "d/target"}
	makePresent := func(path string) Condition { return Condition{Kind: ConditionPresent, Path: path} }
	for name, test := range map[string]struct {
		change    Change
		condition Condition
		expected  Status
	}{
		"rename with a source condition": {rename, makePresent("source"), StatusConflict},
		"rename with a target condition": {rename, makePresent("d/target"), StatusOK},
		"copy with a source condition":   {copying, makePresent("source"), StatusConflict},
		"put with another's condition":   {makePut("d/target", "new"), makePresent("source"), StatusConflict},
		"put with its own condition":     {makePut("d/target", "new"), makePresent("d/target"), StatusOK},
		"condition on the allocation":    {rename, Condition{Kind: ConditionAllocationVersion, Version: 2}, StatusOK},
		"rename of a changed prefix": {
			Change{Kind: ChangeRenamePrefix, Source: "d/", Path: "e/"}, Condition{Kind: ConditionPrefixAbsent, Path: "e/"}, StatusConflict,
		},
	} {
		r := newTestReplica(t)
		r.commitChanges(makePut("source", "source"))
		operation := r.newOperation(test.change)
		operation.Conditions = []Condition{test.condition}
		r.commitChanges(makePut("d/target", "concurrent"))
		require.Equal(t, []Status{StatusOK}, collectStatuses(r.evaluateLegacyBatch(operation)), "%s, as release 0.1.0 sends it", name)
		legacy := operation
		legacy.Conditions = []Condition{test.condition, {Kind: ConditionOtherPathsUnchanged}}
		require.Equal(t, []Status{test.expected}, collectStatuses(r.evaluateLegacyBatch(legacy)), "%s, in format 2", name)
		require.True(t, operation.MayConflict() || test.expected == StatusOK, name)
		require.Equal(t, test.expected, r.commitOperation(operation).Status, name)
	}
}

func TestOnlyAnEquivalentFinalFileExcusesAnOverlap(t *testing.T) {
	// The contents are a published MD5 collision.
	stored := makePut("a", "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak")
	colliding := makePut("a", "TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak")
	require.Equal(t, stored.Content.ETag, colliding.Content.ETag)
	unhashed := stored
	unhashed.Content.Digest = ContentDigest{}
	makeEmpty := func(path, key, value string) Change {
		return Change{Kind: ChangePut, Path: path, Attributes: []Attribute{{key, value}}}
	}
	for name, test := range map[string]struct {
		concurrent Change
		changes    []Change
		expected   Status
	}{
		"equal digest":          {stored, []Change{stored}, StatusOK},
		"equal MD5":             {stored, []Change{colliding}, StatusConflict},
		"no digest":             {unhashed, []Change{unhashed}, StatusConflict},
		"equal extents":         {unhashed, []Change{{Kind: ChangeCopy, Source: "a", Path: "a"}}, StatusOK},
		"equal first write":     {stored, []Change{stored, makePut("a", "B")}, StatusConflict},
		"equal, then deleted":   {stored, []Change{stored, makeDelete("a")}, StatusConflict},
		"equal last write":      {stored, []Change{makePut("a", "B"), stored}, StatusOK},
		"time of a directory":   {makeEmpty("d/", modTimeAttribute, "1"), []Change{makeEmpty("d/", modTimeAttribute, "2")}, StatusOK},
		"mode of a directory":   {makeEmpty("d/", "mode", "1"), []Change{makeEmpty("d/", "mode", "2")}, StatusConflict},
		"time of an empty file": {makeEmpty("a", modTimeAttribute, "1"), []Change{makeEmpty("a", modTimeAttribute, "2")}, StatusConflict},
	} {
		r := newTestReplica(t)
		operation := r.newOperation(test.changes...)
		r.commitChanges(test.concurrent)
		require.Equal(t, test.expected, r.commitOperation(operation).Status, name)
	}
}

func TestTombstoneOutlivesItsFileAndItsBatchRecord(t *testing.T) {
	r := newTestReplica(t)
	evaluatePut := func(path string, base uint64) Status {
		operation := r.newOperation(makePut(path, "B"))
		operation.BaseVersion = base
		return collectStatuses(r.evaluateBatch(operation))[0]
	}
	r.commitChanges(makePut("d/deleted", "A"))
	r.commitChanges(Change{Kind: ChangeDeletePrefix, Path: "d/"})
	r.commitEmptyBatches(RetainedRecords)
	for _, r.time = range []int64{0, int64(TombstoneLifetime)} {
		r.commitChanges(makePrune(r.state.Head.Version))
		require.NotNil(t, r.store.Get(keyBuilder{testAllocation}.makeTombstoneKey("d/deleted")))
		require.Equal(t, StatusConflict, evaluatePut("d/deleted", 1))
		require.Equal(t, StatusOK, evaluatePut("d/deleted", 2))
		require.Equal(t, StatusOK, evaluatePut("d/other", 1))
	}

	r.time++
	r.commitChanges(makePrune(r.state.Head.Version))
	require.Zero(t, r.countKeys(kv.SpaceOld))
	require.Equal(t, StatusConflict, evaluatePut("d/deleted", 1), "the evidence has expired")
	require.Equal(t, StatusOK, evaluatePut("d/deleted", 2))
}

func TestUncertainBaseIsNoConflict(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "A"))
	for path, expected := range map[string]Status{"a": StatusBaseUncertain, "new": StatusOK} {
		for _, change := range []Change{makePut(path, "B"), {Kind: ChangeCreateCheckedUpload, Path: path, Upload: makeID(1)}} {
			operation := r.newOperation(change)
			operation.BaseVersion, operation.IsBaseUncertain = 0, true
			require.Equal(t, []Status{expected}, collectStatuses(r.evaluateBatch(operation)), "%s of %s", change.Kind, path)
		}
	}
}

// The literals are format 2.
func TestFormatOfConflictAndTimeRecords(t *testing.T) {
	require.Equal(t, []byte{18, 8}, []byte{byte(ChangeCreateCheckedUpload), byte(ConditionOtherPathsUnchanged)})
	upload := &uploadRecord{time: 1, version: 2, base: uploadBase{isSet: true, version: 3, hasFile: true}}
	require.Equal(t, "02000000020303", fmt.Sprintf("%x", codec.Encode(upload)))
	require.Equal(t, "010206", fmt.Sprintf("%x", codec.Encode(&timeSteps{{version: 2, time: 3}})))
	unverified, verified := Batch{Version: 1}, Batch{Version: 1, IsTimeVerified: true}
	require.Equal(t, append(unverified.Seal().Encoded, 1), verified.Seal().Encoded)
}
