package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

func putEmptyFiles(t *testing.T, f *clienttest.Fixture, prefix string, count int) {
	const batchLength = 1000
	for first := 0; first < count; first += batchLength {
		batch := f.NewBatch()
		for index := first; index < min(first+batchLength, count); index++ {
			require.NoError(t, batch.Put(t.Context(), fmt.Sprintf("%s%04d", prefix, index), strings.NewReader(""), client.PutOptions{}))
		}
		require.NoError(t, getError(batch.Commit(t.Context())))
	}
}

func requireUsage(t *testing.T, allocation *client.Allocation, expected ...client.DirectoryUsage) {
	t.Helper()
	usage, err := allocation.GetDirectoryUsage(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, expected, usage.Directories)
}

func testChangesInSteps(t *testing.T, f *clienttest.Fixture) {
	const fileCount = 900
	ctx := t.Context()
	putEmptyFiles(t, f, "old/", fileCount)
	version := f.PutFile("new/0500", []byte("taken")).Version
	before := []client.DirectoryUsage{{Path: "new/", FileCount: 1, ByteCount: 5}, {Path: "old/", FileCount: fileCount}}

	_, err := f.RenamePrefixInSteps(ctx, "old/", "old/inner/", client.RenamePrefixOptions{})
	require.ErrorIs(t, err, client.ErrInvalid)
	stopped, err := f.RenamePrefixInSteps(ctx, "old/", "new/", client.RenamePrefixOptions{IfAbsent: true})
	require.ErrorIs(t, err, client.ErrConditionFailed)
	require.Positive(t, stopped.FileCount)
	begun, err := f.BeginWrite(ctx)
	require.NoError(t, err)
	f.PutFile("new/0500", []byte("newer"))
	_, err = begun.RenamePrefixInSteps(ctx, "old/", "new/", client.RenamePrefixOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	repeated, err := f.RenamePrefixInSteps(ctx, "old/", "new/", client.RenamePrefixOptions{})
	require.NoError(t, err)
	require.Equal(t, fileCount, stopped.FileCount+repeated.FileCount)
	requireUsage(t, f.Allocation, client.DirectoryUsage{Path: "new/", FileCount: fileCount})
	requireUsage(t, f.AtVersion(version), before...)
	_, err = f.RenamePrefixInSteps(ctx, "old/", "new/", client.RenamePrefixOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)

	stopped, err = begun.RestorePrefixInSteps(ctx, "", version)
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	restored, err := f.RestorePrefixInSteps(ctx, "", version)
	require.NoError(t, err)
	require.Equal(t, 2*fileCount, stopped.FileCount+restored.FileCount)
	requireUsage(t, f.Allocation, before...)
	f.RequireFile("new/0500", []byte("taken"))
}

func testLogOfAnOldPath(t *testing.T, f *clienttest.Fixture) {
	created := f.PutFile("old", []byte("first")).Version
	_, err := f.PutBytes(t.Context(), "old", nil, client.PutOptions{Condition: client.Condition{IfAbsent: true}})
	require.ErrorIs(t, err, client.ErrConditionFailed)
	replaced := f.PutFile("old", []byte("second")).Version
	putEmptyFiles(t, f, "other/", 10_000)
	deleted, err := f.Delete(t.Context(), "old", client.DeleteOptions{})
	require.NoError(t, err)
	for _, isFull := range []bool{false, true} {
		var versions []uint64
		for record, err := range f.LogPaths(t.Context(), []string{"old"}, client.LogPathsOptions{Full: isFull}) {
			require.NoError(t, err)
			if len(record.Operations) > 0 {
				versions = append(versions, record.Version)
			}
		}
		require.Subset(t, versions, []uint64{created, replaced, deleted})
		require.Equal(t, isFull, slices.ContainsFunc(versions, func(version uint64) bool { return version > created && version < replaced }))
	}
}
