package client_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

func testHistory(t *testing.T, f *clienttest.Fixture) {
	ctx, large := t.Context(), clienttest.MakeContent("large", clienttest.StagedSize)
	f.PutFile("draft/small", []byte("first"))
	version := f.PutFile("draft/large", large).Version
	f.PutFile("draft/small", []byte("second"))
	f.RequireFile("draft/small", []byte("second")) // The cache now has the later content.

	past := f.AtVersion(version)
	content, err := fs.ReadFile(past.FS(ctx), "draft/small")
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
	_, err = past.PutBytes(ctx, "file", nil, client.PutOptions{})
	require.ErrorIs(t, err, client.ErrInvalid)

	renamed, err := f.RenamePrefix(ctx, "draft/", "final/", client.RenamePrefixOptions{IfAbsent: true})
	require.NoError(t, err)
	require.Equal(t, 2, renamed.FileCount)
	require.Equal(t, renamed.Version, f.RequireFile("final/large", large).Version)
	_, err = f.DeletePrefix(ctx, "draft/")
	require.ErrorIs(t, err, client.ErrNotFound)

	restored, err := f.RestorePrefix(ctx, "", version)
	require.NoError(t, err)
	require.Equal(t, 4, restored.FileCount)
	f.RequireFile("draft/small", []byte("first"))
	f.RequireFile("draft/large", large)
	f.RequireAbsent("final/small")
	_, err = f.Restore(ctx, "draft/small", restored.Version+1000)
	require.ErrorIs(t, err, client.ErrInvalid)
}
