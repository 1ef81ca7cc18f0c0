//go:build linux

package mount

import (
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
	for isApplied, round := false, 0; !isApplied; round++ {
		require.Less(t, round, 20, "no save was applied after its timeout")
		c.WaitHealthy()
		closed, synced, renamed := fmt.Sprint("closed-", round), fmt.Sprint("synced-", round), fmt.Sprint("renamed-", round)
		for _, name := range []string{closed, synced, renamed + ".new", renamed} {
			retryWhileUnavailable(t, func() error { return saveInPlace(m.getPath(name), name) })
		}
		var closedFile, syncedFile *os.File
		retryWhileUnavailable(t, func() (err error) { closedFile, err = os.Create(m.getPath(closed)); return err })
		retryWhileUnavailable(t, func() (err error) { syncedFile, err = os.Create(m.getPath(synced)); return err })
		writeText(t, closedFile, "late")
		writeText(t, syncedFile, "late")
		// With cached names, the rename needs no lookup.
		retryWhileUnavailable(t, func() (err error) { _, err = os.ReadDir(m.directory); return err })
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
		retryWhileUnavailable(t, syncedFile.Sync)
		require.NoError(t, syncedFile.Close())
		f.RequireFile(synced, []byte("later"))
		for _, name := range []string{closed, renamed} {
			retryWhileUnavailable(t, func() error { return saveInPlace(m.getPath(name), "later") })
			f.RequireFile(name, []byte("later"))
		}
	}
}
