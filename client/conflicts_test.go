package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

func testListingVersion(t *testing.T, f *clienttest.Fixture) {
	reader := f.OpenOtherHandle()
	for index := range 300 {
		written := f.PutFile("other/file", fmt.Append(nil, index))
		page, err := reader.ListPage(t.Context(), client.ListOptions{Prefix: "listed/"})
		require.NoError(t, err)
		require.GreaterOrEqual(t, page.Version, written.Version)
	}
	page, err := reader.ListPage(t.Context(), client.ListOptions{WithoutVersion: true})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.Zero(t, page.Version)
}

func testWriteDuringAnUpload(t *testing.T, f *clienttest.Fixture) {
	upload, err := f.CreateUpload(t.Context(), "file", nil)
	require.NoError(t, err)
	part, err := upload.PutPart(t.Context(), 1, strings.NewReader("upload"), client.PutOptions{})
	require.NoError(t, err)
	written := f.PutFile("file", []byte("concurrent"))
	summary, err := f.GetSummary(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, len("upload"), summary.UploadByteCount)

	_, err = upload.Complete(t.Context(), []client.PartInfo{part}, client.CompleteOptions{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	f.RequireFile("file", []byte("concurrent"))

	options := client.CompleteOptions{Condition: client.Condition{IfVersion: written.Version}}
	_, err = upload.Complete(t.Context(), []client.PartInfo{part}, options)
	require.NoError(t, err)
	f.RequireFile("file", []byte("upload"))
}

// testBegunWrites covers each kind of write to "d/target", also with a condition on another path.
func testBegunWrites(t *testing.T, f *clienttest.Fixture) {
	ctx, exists := t.Context(), client.Condition{IfExists: true}
	foreign := clienttest.NewFixture(t, f.Cluster, "begunwrites-source")
	foreign.PutFile("source", []byte("foreign"))
	f.PutFile("source", []byte("source"))
	firstVersion := f.PutFile("d/target", []byte("first")).Version
	for name, write := range map[string]func(*client.Allocation) error{
		"put": func(a *client.Allocation) error {
			return getError(a.PutBytes(ctx, "d/target", []byte("put"), client.PutOptions{}))
		},
		"delete":        func(a *client.Allocation) error { return getError(a.Delete(ctx, "d/target", client.DeleteOptions{})) },
		"delete prefix": func(a *client.Allocation) error { return getError(a.DeletePrefix(ctx, "d/")) },
		"restore":       func(a *client.Allocation) error { return getError(a.Restore(ctx, "d/target", firstVersion)) },
		"rename": func(a *client.Allocation) error {
			return getError(a.Rename(ctx, "source", "d/target", client.RenameOptions{Source: exists}))
		},
		"copy": func(a *client.Allocation) error {
			return getError(a.Copy(ctx, "source", "d/target", client.CopyOptions{Source: exists}))
		},
		"copy between allocations": func(a *client.Allocation) error {
			return getError(a.CopyFrom(ctx, foreign.Allocation, "source", "d/target", client.CopyOptions{}))
		},
		"batch": func(a *client.Allocation) error {
			batch := a.NewBatch()
			batch.RequirePath("source", exists)
			batch.Delete("d/target", client.DeleteOptions{})
			return getError(batch.Commit(ctx))
		},
	} {
		begun, err := f.GetHandle().BeginCall().BeginWrite(ctx, "")
		require.NoError(t, err)
		f.PutFile("d/target", []byte(name+" overlaps this"))
		require.ErrorIs(t, write((*client.Allocation)(begun)), client.ErrConcurrentWrite, name)
		f.RequireFile("d/target", []byte(name+" overlaps this"))
	}
}
