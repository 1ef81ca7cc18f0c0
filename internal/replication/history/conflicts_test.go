package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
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
		require.Equal(t, []Status{StatusOK}, collectStatuses(r.evaluateBatch(operation)), "%s, as release 0.1.0 sends it", name)
		operation.CheckOtherPaths()
		require.Equal(t, test.expected, r.commitOperation(operation).Status, name)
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
