//go:build linux

package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

func TestSnapshots(t *testing.T) {
	runSubtests(t, startCluster(t), map[string]func(*testing.T, *fixture){
		"Directory": testSnapshotDirectory, "Mount": testSnapshotMount, "ReadOnlyAllocation": testReadOnlyAllocation,
	})
}

// createSnapshot stores shots/file with content, and names that version.
func (f *fixture) createSnapshot(t *testing.T, name, content string) client.Snapshot {
	f.PutFile("shots/file", []byte(content))
	snapshot, err := f.CreateSnapshot(t.Context(), name, client.SnapshotOptions{})
	require.NoError(t, err)
	return snapshot
}

func testSnapshotDirectory(t *testing.T, f *fixture) {
	m, large := f.first, makeText("large", 2<<20)
	f.createSnapshot(t, "first", large)
	f.createSnapshot(t, "second", "second")
	m.writeFile("shots/file", "current")
	require.Equal(t, "shots\n", m.requireScript("ls -A"))
	require.Equal(t, ".snapshots/first/shots/file\n.snapshots/second/shots/file\n", m.requireScript("find .snapshots -type f"))
	m.requireFile(".snapshots/first/shots/file", large)
	require.NoDirExists(t, m.getPath(".snapshots/absent"))
	require.NoDirExists(t, m.getPath("shots/.snapshots"))

	path := m.getPath(".snapshots/second/shots/file")
	for _, err := range []error{
		saveInPlace(path, "changed"), saveInPlace(path+"-new", ""), os.Remove(path), os.Truncate(path, 0), os.Chmod(path, 0o600),
		os.Rename(path, path+"-new"), os.Rename(m.getPath("shots/file"), path), unix.Setxattr(path, "user.note", nil, 0),
	} {
		require.ErrorIs(t, err, syscall.EROFS)
	}
	for _, script := range []string{"rmdir .snapshots", "mv .snapshots moved", "rmdir .snapshots/first", "touch .snapshots .snapshots/new"} {
		_, err := m.runScript(script)
		require.Error(t, err, script)
	}
	require.NoError(t, unix.Flock(int(m.openFile(".snapshots/second/shots/file", os.O_RDONLY).Fd()), unix.LOCK_SH))
	m.requireScript("flock --nonblock shots/file true && cp .snapshots/second/shots/file shots/file")
	f.RequireFile("shots/file", []byte("second"))

	_, err := f.DeleteSnapshot(t.Context(), "first")
	require.NoError(t, err)
	f.createSnapshot(t, "first", "reused name")
	waitUntil(t, func() bool { return m.readFile(".snapshots/first/shots/file") == "reused name" })
	f.PutFile(".snapshots/stored", []byte("not hidden"))
	f.second.requireFile(".snapshots/stored", "not hidden")
}

func testSnapshotMount(t *testing.T, f *fixture) {
	snapshot := f.createSnapshot(t, "inputs", "pinned")
	m := f.startMount(f.GetName()+"/shots", "--at-snapshot", "inputs")
	uncached := f.startMount(f.GetName()+"/shots", "--at-snapshot", "inputs")
	f.PutFile("shots/file", []byte("current"))
	f.PutFile("shots/added", nil)
	require.Equal(t, "file\n", m.requireScript("ls -A"))
	m.requireFile("file", "pinned")
	require.ErrorIs(t, saveInPlace(m.getPath("file"), "changed"), syscall.EROFS)

	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	_, err := f.DeleteSnapshot(t.Context(), "inputs")
	require.NoError(t, err)
	waitUntil(t, func() bool {
		_, err := f.AtVersion(snapshot.Version).ListPage(t.Context(), client.ListOptions{})
		return errors.Is(err, client.ErrVersionPruned)
	})
	_, err = os.ReadDir(uncached.directory)
	require.ErrorIs(t, err, syscall.ESTALE)
}

func testReadOnlyAllocation(t *testing.T, f *fixture) {
	m := f.first
	m.writeFile("file", "final")
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{ReadOnly: new(true)}))
	require.ErrorIs(t, saveInPlace(m.getPath("file"), "refused"), syscall.EROFS)
	require.Equal(t, []string{"refused"}, m.readUnsavedFiles())
	_, err := os.OpenFile(m.getPath("file"), os.O_WRONLY, 0)
	require.ErrorIs(t, err, syscall.EROFS)
	m.requireFile("file", "final")
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{ReadOnly: new(false)}))
	m.writeFile("file", "changed")
}
