//go:build linux

package mount

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// These tests open a file with O_CREAT while its name is absent, and store that name before the mount does.

// startMeteredMount also returns a function that waits until saveCount saves have ended, because the save at a release follows the close.
func (f *fixture) startMeteredMount() (_ *mount, waitForSaves func(saveCount int)) {
	address := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(f.T, 1))
	return f.startMount("--metrics-listen", address, f.GetName()), func(saveCount int) {
		waitUntil(f.T, func() bool {
			response, err := http.Get("http://" + address + "/metrics")
			require.NoError(f.T, err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			require.NoError(f.T, err)
			return strings.Contains(string(metrics), fmt.Sprintf("ostraka_mount_save_duration_seconds_count %d\n", saveCount))
		})
	}
}

func testLateCreationKeepsLockedVersion(t *testing.T, f *fixture) {
	creator, waitForSaves := f.startMeteredMount()
	for index, flags := range []int{os.O_RDWR, os.O_RDONLY, os.O_WRONLY | os.O_TRUNC} {
		name := fmt.Sprint("file-", index)
		late, holder := creator.openFile(name, os.O_CREATE|flags), f.first.openFile(name, os.O_RDWR|os.O_CREATE)
		require.NoError(t, lockRange(holder, unix.F_WRLCK, 0, 0))
		require.Empty(t, readStart(holder))
		require.NoError(t, late.Close())
		waitForSaves(index + 1)
		writeText(t, holder, "record")
		require.NoError(t, holder.Close())
		f.RequireFile(name, []byte("record"))
	}

	touched, holder := creator.openFile("touched", os.O_WRONLY|os.O_CREATE), f.first.openFile("touched", os.O_RDWR|os.O_CREATE)
	require.NoError(t, lockRange(holder, unix.F_WRLCK, 0, 0))
	require.NoError(t, touched.Chmod(0o600))
	require.NoError(t, touched.Close())
	writeText(t, holder, "record")
	require.NoError(t, holder.Close())
	f.RequireFile("touched", []byte("record"))
	require.EqualValues(t, 0o600, f.second.statFile("touched").Mode&0o777)

	synced := creator.openFile("synced", os.O_RDWR|os.O_CREATE)
	f.PutFile("synced", nil)
	stored := f.RequireFile("synced", nil)
	require.NoError(t, synced.Sync())
	require.Equal(t, stored, f.RequireFile("synced", nil))
	writeText(t, synced, "record")
	require.NoError(t, synced.Close())
	f.RequireFile("synced", []byte("record"))
	require.Empty(t, f.first.readConflictCopies())
}

func testLateCreationKeepsContent(t *testing.T, f *fixture) {
	creator, waitForSaves := f.startMeteredMount()
	createLate := func(name string, flags int) *os.File {
		late := creator.openFile(name, os.O_RDWR|os.O_CREATE|flags)
		f.first.writeFile(name, "record")
		return late
	}
	modes := []string{"last-writer-wins", "strict"}
	for index, mode := range modes {
		f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", mode)
		require.NoError(t, createLate(mode, 0).Close())
		waitForSaves(index + 1)
		f.RequireFile(mode, []byte("record"))
		creator.requireFile(mode, "record")
	}
	require.Empty(t, f.first.readConflictCopies())

	require.NoError(t, createLate("truncated", os.O_TRUNC).Close())
	waitUntil(t, func() bool { return len(readMatchingFiles(t, f.second.getPath("truncated.conflict-*"))) == 1 })
	f.RequireFile("truncated", []byte("record"))

	// A descriptor that is open at the save becomes that of the conflict copy, and its node loses the name.
	for _, mode := range modes {
		f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", mode)
		name := "synced-" + mode
		synced := createLate(name, 0)
		require.NoError(t, synced.Chmod(0o600))
		require.ErrorIs(t, synced.Sync(), syscall.ESTALE)
		appender := creator.openFile(name, os.O_WRONLY|os.O_APPEND)
		writeText(t, appender, ", appended")
		require.NoError(t, appender.Close())
		writeText(t, synced, "late")
		require.ErrorIs(t, synced.Close(), syscall.ESTALE)
		f.RequireFile(name, []byte("record, appended"))
		copyPaths, err := filepath.Glob(f.second.getPath(name + ".conflict-*"))
		require.NoError(t, err)
		require.Len(t, copyPaths, 1)
		f.second.requireFile(filepath.Base(copyPaths[0]), "late")
		require.EqualValues(t, 0o600, f.second.statFile(filepath.Base(copyPaths[0])).Mode&0o777)
	}

	renamed := createLate("renamed", 0)
	require.ErrorIs(t, os.Rename(creator.getPath("renamed"), creator.getPath("target")), syscall.ESTALE)
	require.NoError(t, renamed.Close())
	f.RequireFile("renamed", []byte("record"))
}

func testLockAfterChmodKeepsContent(t *testing.T, f *fixture) {
	for index, flags := range []int{0, os.O_TRUNC} {
		name := fmt.Sprint("file-", index)
		created := f.first.openFile(name, os.O_RDWR|os.O_CREATE|flags)
		require.NoError(t, created.Chmod(0o600))
		require.NoError(t, lockRange(created, unix.F_RDLCK, 100, 1))
		holder := f.second.openFile(name, os.O_RDWR)
		require.NoError(t, lockRange(holder, unix.F_WRLCK, 0, 6))
		writeText(t, holder, "record")
		require.NoError(t, holder.Close())
		require.NoError(t, lockRange(created, unix.F_WRLCK, 0, 6))
		require.Equal(t, "record", readStart(created))
		require.NoError(t, created.Close())
		f.RequireFile(name, []byte("record"))
		require.EqualValues(t, 0o600, f.second.statFile(name).Mode&0o777)
	}

	late := f.first.openFile("late", os.O_RDWR|os.O_CREATE)
	require.NoError(t, late.Chmod(0o600))
	f.PutFile("late", []byte("record"))
	require.NoError(t, lockRange(late, unix.F_WRLCK, 0, 0))
	require.Equal(t, "record", readStart(late))
	require.EqualValues(t, 0o600, f.second.statFile("late").Mode&0o777)
}

// testUncertainCreationIsNoConflict stores each empty file with the ID that the mount has chosen, as a lock that times out may.
func testUncertainCreationIsNoConflict(t *testing.T, f *fixture) {
	f.PutFile("reference", nil)
	inodeMask := f.first.statFile("reference").Ino ^ f.RequireFile("reference", nil).FileID
	for name, isLocked := range map[string]bool{"locked": true, "closed": false} {
		file := f.first.openFile(name, os.O_RDWR|os.O_CREATE)
		writeText(t, file, "record")
		var m engine.Mutation
		body := engine.MakeInlineBody(nil)
		m.AddContent(history.Change{Kind: history.ChangePut, Path: name, FileID: f.first.statFile(name).Ino ^ inodeMask}, &body)
		allocation, err := f.GetHandle().GetEngine().ResolveName(t.Context(), f.GetName())
		require.NoError(t, err)
		_, err = f.GetHandle().BeginCall().CommitConditional(t.Context(), allocation.ID, &m, clustertest.ConvergenceTimeout)
		require.NoError(t, err)
		if isLocked {
			require.NoError(t, lockRange(file, unix.F_WRLCK, 0, 0))
		}
		require.NoError(t, file.Close())
		f.RequireFile(name, []byte("record"))
	}
}

func testDroppedCreationGetsNoLock(t *testing.T, f *fixture) {
	creator, waitForSaves := f.startMeteredMount()
	closed, remaining := creator.openFile("lock", os.O_RDONLY|os.O_CREATE), creator.openFile("lock", os.O_RDONLY|os.O_CREATE)
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{ReadOnly: new(true)}))
	require.NoError(t, closed.Close())
	waitForSaves(1)
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{ReadOnly: new(false)}))
	require.NoError(t, lockFile(f.first.openFile("lock", os.O_RDONLY|os.O_CREATE), unix.LOCK_EX))
	require.ErrorIs(t, lockFile(remaining, unix.LOCK_EX|unix.LOCK_NB), syscall.EIO)
	require.ErrorIs(t, lockFile(creator.openFile("lock", os.O_RDONLY|os.O_CREATE), unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
}

// testUnlinkAfterLateCreation needs an unlink during the save at a release. One that precedes the release removes only the new file.
func testUnlinkAfterLateCreation(t *testing.T, f *fixture) {
	const attemptCount = 30
	for index := range attemptCount {
		name := fmt.Sprint("file-", index)
		late := f.first.openFile(name, os.O_RDWR|os.O_CREATE)
		f.PutFile(name, []byte("record"))
		require.NoError(t, late.Close())
		require.NoError(t, syscall.Unlink(f.first.getPath(name)))
		if _, err := f.Stat(t.Context(), name); err != nil {
			require.ErrorIs(t, err, client.ErrNotFound)
			return
		}
	}
	t.Fatalf("none of %d unlinks deleted the stored file", attemptCount)
}

// testLockStoresModeWithName requires one commit, because a deletion or a rename could precede a second one.
func testLockStoresModeWithName(t *testing.T, f *fixture) {
	f.PutFile("reference", nil)
	previousVersion := f.RequireFile("reference", nil).Version
	created := f.first.openFile("file", os.O_RDWR|os.O_CREATE)
	require.NoError(t, created.Chmod(0o600))
	require.NoError(t, lockRange(created, unix.F_WRLCK, 0, 0))
	require.Equal(t, previousVersion+1, f.RequireFile("file", nil).Version)
	require.EqualValues(t, 0o600, f.second.statFile("file").Mode&0o777)
}

func testChmodAfterLateCreation(t *testing.T, f *fixture) {
	creator, waitForSaves := f.startMeteredMount()
	late := creator.openFile("file", os.O_RDWR|os.O_CREATE)
	f.PutFile("file", []byte("record"))
	require.NoError(t, late.Close())
	waitForSaves(1)
	require.NoError(t, os.Chmod(creator.getPath("file"), 0o600))
	f.RequireFile("file", []byte("record"))
	require.EqualValues(t, 0o600, f.second.statFile("file").Mode&0o777)
}

func testAppendToCreationKeepsOtherAppend(t *testing.T, f *fixture) {
	for _, mode := range []string{"last-writer-wins", "strict"} {
		f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", mode)
		created := f.first.openFile(mode, os.O_RDWR|os.O_CREATE)
		appender, other := f.first.openFile(mode, os.O_WRONLY|os.O_APPEND), f.second.openFile(mode, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeText(t, other, "other,")
		require.NoError(t, other.Close())
		writeText(t, appender, "own")
		require.NoError(t, appender.Close())
		require.NoError(t, created.Close())
		f.RequireFile(mode, []byte("other,own"))
	}

	early := f.first.openFile("empty", os.O_RDWR|os.O_CREATE)
	f.PutFile("empty", nil)
	appender := f.first.openFile("empty", os.O_WRONLY|os.O_APPEND)
	writeText(t, appender, "own")
	require.NoError(t, appender.Close())
	require.NoError(t, early.Close())
	f.RequireFile("empty", []byte("own"))

	// If the name has content before the open with O_APPEND, the creator's write still conflicts.
	late := f.first.openFile("taken", os.O_RDWR|os.O_CREATE)
	f.PutFile("taken", []byte("record"))
	require.NoError(t, f.first.openFile("taken", os.O_WRONLY|os.O_APPEND).Close())
	writeText(t, late, "late")
	require.ErrorIs(t, late.Close(), syscall.ESTALE)
	f.RequireFile("taken", []byte("record"))
}
