package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func testWriteDuringBeforeCommit(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("file", []byte("original"))
	_, err := f.PutBytes(t.Context(), "file", []byte("slow"), client.PutOptions{BeforeCommit: func(*client.Content) error {
		time.Sleep(time.Second) // The API does not show when the read of the base version has ended.
		f.RequireFile("file", []byte("original"))
		f.PutFile("file", []byte("concurrent"))
		return nil
	}})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	f.RequireFile("file", []byte("concurrent"))
}

func testRepeatedPathInBatch(t *testing.T, f *clienttest.Fixture) {
	addPut := func(content string) func(*client.Batch) {
		return func(b *client.Batch) {
			require.NoError(t, b.Put(t.Context(), "file", strings.NewReader(content), client.PutOptions{}))
		}
	}
	addSelfCopy := func(b *client.Batch) { b.Copy("file", "file", client.CopyOptions{}) }
	addSelfRename := func(b *client.Batch) { b.Rename("file", "file", client.RenameOptions{}) }
	addAttributes := func(b *client.Batch) { b.Copy("file", "file", client.CopyOptions{ReplaceAttributes: true}) }
	addRename := func(b *client.Batch) { b.Rename("file", "renamed", client.RenameOptions{}) }
	for index, test := range []struct {
		addFirst, addSecond           func(*client.Batch)
		expectedPath, expectedContent string
	}{
		{addSelfCopy, addPut("batch"), "file", "batch"},
		{addSelfRename, addPut("batch"), "file", "batch"},
		{addPut("concurrent"), addPut("batch"), "file", "batch"},
		{addSelfCopy, addRename, "renamed", "concurrent"},
		{addAttributes, addRename, "renamed", "concurrent"},
	} {
		commitBatch := func(allocation *client.Allocation) error {
			batch := allocation.NewBatch()
			test.addFirst(batch)
			test.addSecond(batch)
			return getError(batch.Commit(t.Context()))
		}
		f.PutFile("file", []byte("original"))
		begun, err := f.BeginWrite(t.Context())
		require.NoError(t, err)
		f.PutFile("file", []byte("concurrent"))
		require.ErrorIs(t, commitBatch(begun), client.ErrConcurrentWrite, "case %d", index)
		require.NoError(t, commitBatch(f.Allocation), "case %d", index)
		require.Empty(t, f.RequireFile(test.expectedPath, []byte(test.expectedContent)).Attributes)
	}

	batch := f.NewBatch() // The last case has renamed "file".
	addSelfCopy(batch)
	addPut("batch")(batch)
	addRename(batch)
	require.ErrorIs(t, getError(batch.Commit(t.Context())), client.ErrNotFound)
}

func testCancellationCause(t *testing.T, f *clienttest.Fixture) {
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	content := make([]byte, clienttest.StagedSize)
	body := io.MultiReader(bytes.NewReader(content), makeHookReader(func() { cancel(client.ErrConditionFailed) }), bytes.NewReader(content))
	_, err := f.Put(ctx, "file", body, client.PutOptions{})
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, client.ErrConflict)
}

func testIdentityAfterRecreation(t *testing.T, f *clienttest.Fixture) {
	other, isSeen := f.OpenOtherHandle(), map[string]bool{}
	for range 30 {
		identity, err := other.GetIdentity(t.Context())
		require.NoError(t, err)
		require.False(t, isSeen[identity])
		isSeen[identity] = true
		require.NoError(t, f.Client.DeleteAllocation(t.Context(), f.GetName(), client.DeleteAllocationOptions{}))
		require.NoError(t, getError(f.Client.CreateAllocation(t.Context(), f.GetName())))
	}
}

func testPrunedFile(t *testing.T, f *clienttest.Fixture) {
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	f.PutFile("file", make([]byte, clienttest.StagedSize))
	file, err := f.Open(t.Context(), "file")
	require.NoError(t, err)
	f.PutFile("file", nil)
	require.Eventually(t, func() bool {
		_, err = file.WriteRangeTo(io.Discard, 0, 1)
		return err != nil
	}, clustertest.ConvergenceTimeout, 100*time.Millisecond)
	require.ErrorIs(t, err, client.ErrVersionPruned)
}

func testQuotaBeforeUpload(t *testing.T, f *clienttest.Fixture) {
	for _, update := range []client.SettingsUpdate{
		{QuotaBytes: new(int64(1 << 20))},
		{QuotaBytes: new(int64(0)), TotalQuotaBytes: new(int64(1 << 20))},
	} {
		require.NoError(t, f.UpdateSettings(t.Context(), update))
		body, options := iotest.ErrReader(errors.New("the body was read")), client.PutOptions{Size: 64 << 20}
		batch := f.NewBatch()
		t.Cleanup(batch.Abort)
		require.ErrorIs(t, batch.Put(t.Context(), "file", body, options), client.ErrQuotaExceeded)
		upload, err := f.CreateUpload(t.Context(), "file", nil)
		require.NoError(t, err)
		require.ErrorIs(t, getError(upload.PutPart(t.Context(), 1, body, options)), client.ErrQuotaExceeded)
	}
}

func TestBatchOutlastsTheOutageInWhichItBegan(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.PutFile("other", []byte("original"))
	f.Cluster.WaitHealthy()
	nodes := []string{"node-0", "node-1", "node-2", "node-3", "node-4"}
	f.Cluster.Kill(nodes...)
	batch, overlapping, refused := f.NewBatch(), f.NewBatch(), f.NewBatch()
	// An immediate commit needs no base version. It can then reach the running nodes, and have an unknown outcome.
	time.Sleep(2 * time.Second)
	refused.Delete("other", client.DeleteOptions{})
	require.ErrorIs(t, getError(refused.Commit(t.Context())), client.ErrUnavailable)
	f.Cluster.Start(nodes...)
	f.Cluster.WaitHealthy()
	f.PutFile("other", []byte("concurrent"))

	require.NoError(t, batch.Put(t.Context(), "file", strings.NewReader("batch"), client.PutOptions{}))
	require.NoError(t, getError(batch.Commit(t.Context())))
	overlapping.Delete("other", client.DeleteOptions{})
	require.ErrorIs(t, getError(overlapping.Commit(t.Context())), client.ErrConcurrentWrite)
}

func getError(_ any, err error) error { return err }

func TestKnownBugLargeFileWithoutMD5CannotBeComparedByChecksum(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	_, err := f.PutBytes(t.Context(), "file", make([]byte, clienttest.StagedSize), client.PutOptions{})
	require.NoError(t, err)
	edit, err := f.Edit(t.Context(), "file")
	require.NoError(t, err)
	require.NoError(t, getError(edit.WriteAt([]byte("header"), 0)))
	result, err := edit.Commit(client.Condition{})
	require.NoError(t, err)
	require.Contains(t, result.ETag, "-", "the bug no longer shows")
	t.Skip("known bug: the ETag of a large file that was changed in place is no MD5, so rclone --checksum compares only the sizes")
}
