package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// putEmptyFiles commits fileCount numbered files as one version.
func putEmptyFiles(t testing.TB, allocation *client.Allocation, prefix string, fileCount int) uint64 {
	batch := allocation.NewBatch()
	for index := range fileCount {
		require.NoError(t, batch.Put(t.Context(), fmt.Sprintf("%s%06d", prefix, index), strings.NewReader(""), client.PutOptions{}))
	}
	version, err := batch.Commit(t.Context())
	require.NoError(t, err)
	return version
}

func testLogOfAPath(t *testing.T, f *clienttest.Fixture) {
	ctx := t.Context()
	listChanges := func(options client.LogPathsOptions, paths ...string) (changes []string) {
		for record, err := range f.LogPaths(ctx, paths, options) {
			require.NoError(t, err)
			for _, operation := range record.Operations {
				if operation.Result != "duplicate" {
					changes = append(changes, operation.Changes[0].Kind+" "+operation.Result)
				}
			}
		}
		return changes
	}
	refuseWrite := func() {
		_, err := f.PutBytes(ctx, "shots/cut", nil, client.PutOptions{Condition: client.Condition{IfVersion: 1 << 40}})
		require.ErrorIs(t, err, client.ErrConflict)
	}
	f.PutFile("shots/cut", []byte("first"))
	f.PutFile("shots/cut", []byte("second"))
	refuseWrite()
	f.PutFile("shots/cut-2", nil)
	_, err := f.RenamePrefix(ctx, "shots/", "archive/", client.RenamePrefixOptions{})
	require.NoError(t, err)
	putEmptyFiles(t, f.Allocation, "frames/", 10_000)
	refuseWrite()

	const refused, renamed, put = "put condition failed", "rename-prefix applied", "put applied"
	require.Equal(t, []string{refused, renamed, put, put}, listChanges(client.LogPathsOptions{}, "shots/cut"))
	require.Equal(t, []string{refused, renamed, put, put, put}, listChanges(client.LogPathsOptions{}, "shots", "shots/"))
	require.Equal(t, []string{renamed}, listChanges(client.LogPathsOptions{}, "archive/cut"))
	require.Equal(t, []string{refused, renamed, refused, put, put}, listChanges(client.LogPathsOptions{Full: true}, "shots/cut"))
}

func testMovePrefix(t *testing.T, f *clienttest.Fixture) {
	const fileCount = 3*client.MaxPageSize + 10
	putEmptyFiles(t, f.Allocation, "source/", fileCount)
	moveFiles := func(ctx context.Context, afterVersion func()) (client.ChangeResult, error) {
		return f.MovePrefix(ctx, "source/", "target/", client.MovePrefixOptions{OnProgress: func(_, _ int64) { afterVersion() }})
	}
	interrupted, err := moveFiles(context.WithCancel(t.Context()))
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, client.MaxPageSize, interrupted.FileCount)

	overtaken, err := moveFiles(t.Context(), func() { f.PutFile("target/002500", []byte("saved meanwhile")) })
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	f.RequireFile("target/002500", []byte("saved meanwhile"))

	repeated, err := moveFiles(t.Context(), func() {})
	require.NoError(t, err)
	require.Equal(t, fileCount, interrupted.FileCount+overtaken.FileCount+repeated.FileCount)
	f.RequireFile(fmt.Sprintf("target/%06d", fileCount-1), nil)
	_, err = moveFiles(t.Context(), func() {})
	require.ErrorIs(t, err, client.ErrNotFound)

	f.PutFile("target/target/file", nil)
	for _, target := range []string{"", "target/inner/"} {
		_, err = f.MovePrefix(t.Context(), "target/", target, client.MovePrefixOptions{})
		require.ErrorIs(t, err, client.ErrInvalid)
	}
}

// The files share one blob, to save disk space. TestRenameOfAPrefixWritesNoKeyForAnExtent has distinct ones.
func TestRenameOf30000FilesOf128Parts(t *testing.T) {
	if clustertest.IsRaceEnabled() {
		t.Skip("the race detector multiplies the memory of ten nodes that each decode 4 million extents")
	}
	const fileCount, partCount, batchLength = 30_000, 128, 250
	f, ctx := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film"), t.Context()
	f.PutFile("part", make([]byte, client.MinPartSize))
	upload, err := f.CreateUpload(ctx, "clip", nil)
	require.NoError(t, err)
	parts := make([]client.PartInfo, partCount)
	for index := range parts {
		parts[index], err = upload.CopyPart(ctx, index+1, f.Allocation, "part", client.CopyPartOptions{})
		require.NoError(t, err)
	}
	_, err = upload.Complete(ctx, parts, client.CompleteOptions{})
	require.NoError(t, err)
	for start := 0; start < fileCount; start += batchLength {
		batch := f.NewBatch()
		for index := range batchLength {
			batch.Copy("clip", fmt.Sprintf("clips/%05d", start+index), client.CopyOptions{})
		}
		_, err = batch.Commit(ctx)
		require.NoError(t, err)
	}
	var result client.ChangeResult
	f.Cluster.MustRunJSON(&result, "mv", "film/clips", "film/archive")
	require.Equal(t, fileCount, result.FileCount)
	f.PutFile("probe", nil)
}
