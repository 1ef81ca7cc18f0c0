package main

import (
	"context"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// largeDirectory is an allocation whose directories exceed the limit of an atomic change, and are listed one file at a time.
type largeDirectory struct {
	*client.Allocation
	beforeLaterPage func()
}

func (largeDirectory) DeletePrefix(context.Context, string) (client.ChangeResult, error) {
	return client.ChangeResult{}, client.ErrTooManyFiles
}

func (d largeDirectory) ListPage(ctx context.Context, options client.ListOptions) (client.Page, error) {
	if options.StartAfter != "" {
		d.beforeLaterPage()
	}
	options.PageSize = 1
	return d.Allocation.ListPage(ctx, options)
}

func TestWriteRemote(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	t.Setenv(configVariable, c.GetManifest().Config)
	command := &cobra.Command{}

	t.Run("LargeRemovalKeepsALaterSave", func(t *testing.T) {
		f := clienttest.NewFixture(t, c, "removal")
		f.PutFile("frames/a", nil)
		f.PutFile("frames/b", nil)
		command.SetContext(t.Context())
		err := writeRemote(command, "removal/frames", func(allocation *client.Allocation, path string) error {
			_, err := deleteTree(t.Context(), largeDirectory{allocation, func() { f.PutFile("frames/aa", []byte("new")) }}, path, false)
			return err
		})
		require.ErrorIs(t, err, client.ErrConcurrentWrite)
		f.RequireFile("frames/aa", []byte("new"))
	})

	t.Run("SignalWaitsForTheOutcome", func(t *testing.T) {
		clienttest.NewFixture(t, c, "signal")
		command.SetContext(t.Context())
		require.NoError(t, writeRemote(command, "signal/file", func(*client.Allocation, string) error {
			require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
			require.Eventually(t, func() bool { return command.Context().Err() != nil }, clustertest.ConvergenceTimeout, time.Millisecond)
			return nil
		}))
		require.EqualValues(t, syscall.SIGTERM, deferredSignal.Swap(0))
	})

	t.Run("PutEndsAtItsFirstUnavailableRead", func(t *testing.T) {
		f, directory := clienttest.NewFixture(t, c, "unavailable"), t.TempDir()
		require.NoError(t, os.WriteFile(directory+"/scene", nil, 0o600))
		c.Kill("node-0", "node-1", "node-2", "node-3", "node-4")
		_, err := filesync.Put(t.Context(), f.Allocation, directory+"/scene", "scene-2", filesync.PutOptions{
			Options: filesync.Options{Progress: startProgress(command)},
			BeginFile: func(io.Reader, bool) func() {
				t.Fatal("the put waits for the quorum a second time")
				return nil
			},
		})
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
