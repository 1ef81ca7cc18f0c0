//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// TestTimedOutSaveIsNoConflict pauses nodes during a save, until one is applied after its timeout.
func TestTimedOutSaveIsNoConflict(t *testing.T) {
	c := startCluster(t)
	f := &fixture{Fixture: clienttest.NewFixture(t, c, "film")}
	m, nodes := f.startMount("--timeout", "1s", f.GetName()), []string{"node-0", "node-1", "node-2", "node-3"}
	retryUnavailable := func(call func() error) {
		var err error
		waitUntil(t, func() bool { err = call(); return !errors.Is(err, syscall.EIO) })
		require.NoError(t, err)
	}
	for isApplied, round := false, 0; !isApplied; round++ {
		require.Less(t, round, 20, "no save was applied after its timeout")
		c.WaitHealthy()
		closed, synced, renamed := fmt.Sprint("closed-", round), fmt.Sprint("synced-", round), fmt.Sprint("renamed-", round)
		for _, name := range []string{closed, synced, renamed + ".new", renamed} {
			retryUnavailable(func() error { return saveInPlace(m.getPath(name), name) })
		}
		var closedFile, syncedFile *os.File
		retryUnavailable(func() (err error) { closedFile, err = os.Create(m.getPath(closed)); return err })
		retryUnavailable(func() (err error) { syncedFile, err = os.Create(m.getPath(synced)); return err })
		writeText(t, closedFile, "late")
		writeText(t, syncedFile, "late")
		// With cached names, the rename needs no lookup.
		retryUnavailable(func() (err error) { _, err = os.ReadDir(m.directory); return err })
		c.Pause(nodes...)
		var saves errgroup.Group
		saves.Go(closedFile.Close)
		saves.Go(syncedFile.Sync)
		saves.Go(func() error { return unix.Rename(m.getPath(renamed+".new"), m.getPath(renamed)) })
		require.ErrorIs(t, saves.Wait(), syscall.EIO)
		c.Resume(nodes...)
		c.WaitHealthy()
		for _, name := range []string{closed, synced} {
			content, _, err := f.Get(t.Context(), name)
			require.NoError(t, err)
			isApplied = isApplied || string(content) == "late"
		}
		writeText(t, syncedFile, "r")
		retryUnavailable(syncedFile.Sync)
		require.NoError(t, syncedFile.Close())
		f.RequireFile(synced, []byte("later"))
		for _, name := range []string{closed, renamed} {
			retryUnavailable(func() error { return saveInPlace(m.getPath(name), "later") })
			f.RequireFile(name, []byte("later"))
		}
	}
}
