package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// beginUpload creates an upload of path with one empty part, and returns the change that replaces that part.
func (f *fixture) beginUpload(path string) history.Change {
	part := history.Change{Kind: history.ChangePutPart, Path: path, Upload: f.client.Environment.IDs.NewBlobID(), PartNumber: 1}
	f.applyChange(history.Change{Kind: history.ChangeCreateCheckedUpload, Path: path, Upload: part.Upload})
	f.applyChange(part)
	return part
}

func (f *fixture) writeAndDelete(path string) {
	f.client.Put(path, "content")
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: path})
}

func (f *fixture) completeUpload(part history.Change) history.Status {
	submission := f.client.MakeChange(history.Change{
		Kind: history.ChangeCompleteUpload, Path: part.Path, Upload: part.Upload, Parts: []history.CompletedPart{{Number: 1}},
	})
	var decided *history.Result
	f.client.Coordinator.Submit(submission, func(result history.Result, err error) {
		require.NoError(f.t, err)
		decided = &result
	})
	require.True(f.t, f.Clock.AdvanceUntil(time.Minute, func() bool { return decided != nil }))
	return decided.Status
}

func TestUploadConflictsWithPrunedWriteAndDeletion(t *testing.T) {
	f := newFixture(t, 0)
	f.Collection.Timeouts.Upload = 5 * time.Minute
	f.RestartNodes(responsibleNode)
	f.writeAndDelete("earlier")
	unaffected, overlapped := f.beginUpload("earlier"), f.beginUpload("concurrent")
	f.writeAndDelete("concurrent")
	// The parts keep both uploads active beyond the timeout, and move the deletion out of the log.
	for range history.RetainedRecords * 2 {
		f.applyChange(unaffected)
		f.applyChange(overlapped)
		f.Clock.Advance(20 * time.Second)
	}
	require.Greater(t, f.getState().PrunedVersion, f.getState().LastDeleteVersion)
	require.Len(t, f.client.Read(history.Query{Kind: history.QueryUploads}).Answer.Uploads, 2)
	require.Equal(t, history.StatusOK, f.completeUpload(unaffected))
	require.Equal(t, history.StatusConflict, f.completeUpload(overlapped))

	f.Clock.Advance(20 * time.Minute)
	require.Zero(t, f.getState().UploadCount)
}

func TestUploadConflictsWithDeletionThatFullMembersPruned(t *testing.T) {
	for _, level := range []kv.SpaceLevel{kv.SpaceAvailable, kv.SpaceExhausted} {
		f := newFixture(t, time.Minute)
		part := f.beginUpload("file")
		f.writeAndDelete("file")
		for _, member := range f.Nodes {
			member.Store.SetSpaceLevel(level)
		}
		f.requireFragmentCount(5*time.Minute, 0)
		for _, member := range f.Nodes {
			member.Store.SetSpaceLevel(kv.SpaceAvailable)
		}
		require.Equal(t, history.StatusConflict, f.completeUpload(part), "space level %v", level)
	}
}
