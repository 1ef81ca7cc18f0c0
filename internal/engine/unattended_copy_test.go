package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// The first attempt has lost its client, and overlaps a save of its target. Its only condition is on the source.
func testRepeatedUnattendedCopy(t *testing.T, f *clienttest.Fixture) {
	options := client.CopyOptions{Source: client.Condition{IfVersion: f.PutFile("source", []byte("copied")).Version}}
	allocation := (*client.Allocation)(f.GetHandle())
	for index, isLastWriterWins := range []bool{false, true} {
		require.NoError(t, allocation.UpdateSettings(t.Context(), client.SettingsUpdate{LastWriterWins: &isLastWriterWins}))
		copyFile := func(source *client.Allocation, attempt uint32) error {
			caller := engine.Caller{RequestID: cluster.UniqueID{Origin: 1, Sequence: uint64(index)}, Attempt: attempt, HasLeft: attempt == 1}
			ctx := engine.WithCommitCheck(t.Context(), func() (engine.Caller, error) { return caller, nil })
			_, err := source.Copy(ctx, "source", "target", options)
			return err
		}
		begun, err := allocation.BeginWrite(t.Context())
		require.NoError(t, err)
		f.PutFile("target", []byte{byte(index)})
		require.ErrorIs(t, copyFile(begun, 1), client.ErrConcurrentWrite)
		if err = copyFile(allocation, 2); isLastWriterWins {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, client.ErrConcurrentWrite)
		}
	}
}
