package client_test

import (
	"cmp"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// rangeWrites each write "x" to a file with the content "abc", and call beforeCommit once they have read it.
var rangeWrites = map[string]func(ctx context.Context, a *client.Allocation, path string, beforeCommit func()) error{
	"xbc": func(ctx context.Context, a *client.Allocation, path string, beforeCommit func()) error {
		edit, err := a.Edit(ctx, path)
		if err != nil {
			return err
		}
		_, writeErr := edit.WriteAt([]byte("x"), 0)
		beforeCommit()
		_, err = edit.Commit(client.Condition{})
		return cmp.Or(writeErr, err)
	},
	"abcx": func(ctx context.Context, a *client.Allocation, path string, beforeCommit func()) error {
		_, err := a.Append(ctx, path, io.MultiReader(strings.NewReader("x"), endCallback(beforeCommit)), client.Condition{})
		return err
	},
}

// endCallback is an empty reader that calls its function.
type endCallback func()

func (callback endCallback) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

func testEditConflictsSinceStartTime(t *testing.T, f *clienttest.Fixture) {
	for expected, write := range rangeWrites {
		f.PutFile("unchanged", []byte("abc"))
		begun, err := f.BeginWrite(t.Context())
		require.NoError(t, err)
		timed := f.WithStartTime(time.Now())
		require.NoError(t, write(t.Context(), begun, "unchanged", func() {}))
		f.RequireFile("unchanged", []byte(expected))

		f.PutFile("changed", []byte("theirs"))
		for _, handle := range []*client.Allocation{begun, timed} {
			require.ErrorIs(t, write(t.Context(), handle, "changed", func() {}), client.ErrConcurrentWrite)
			f.RequireFile("changed", []byte("theirs"))
		}
	}
}

func testEditKeepsConcurrentAttributes(t *testing.T, f *clienttest.Fixture) {
	for expected, write := range rangeWrites {
		f.PutFile(expected, []byte("abc"))
		require.NoError(t, write(t.Context(), f.Allocation, expected, func() {
			// Only a mount changes attributes alone.
			var m engine.Mutation
			attributes := engine.EncodeAttributes(map[string]string{"status": "final"})
			m.AddChange(history.Change{Kind: history.ChangeSetAttributes, Path: expected, Attributes: attributes})
			_, err := (*engine.Handle)(f.Allocation).BeginCall().Commit(t.Context(), &m)
			require.NoError(t, err)
		}))
		require.Equal(t, "final", f.RequireFile(expected, []byte(expected)).Attributes["status"])
	}
}
