//go:build linux

package mount

import (
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

func TestKnownBugLockOfADirectoryIsLocal(t *testing.T) {
	f := newFixture(t, startCluster(t))
	for _, m := range []*mount{f.first, f.second} {
		directory := m.openFile(".", os.O_RDONLY)
		require.NoError(t, unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), "the kernel now passes the lock to FUSE")
	}
}

// Both cases are races, so only a skip reports them.
func TestKnownBugUntracedCallIsMisjudged(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	mounts := [2]*mount{f.startIsolatedMount(), f.startIsolatedMount()}
	err := unix.Mkdir(replaceCachedDirectory(f, mounts[0], "out")+"/frames", 0o755)
	require.True(t, errors.Is(err, unix.ESTALE) || errors.Is(err, unix.EEXIST), "mkdir: %v", err)
	tornCount := appendLongRecords(f, mounts, "log", appendManyBuffers)
	t.Skipf("expected failure: mkdir of an existing directory: %v; torn records: %d", err, tornCount)
}

func TestKnownBugOpenFileIsPrunedAfterItsReplacement(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("file", []byte(makeText("original", 1<<20)))
	writer, reader := f.first.openFile("file", os.O_WRONLY), f.second.openFile("file", os.O_RDONLY)
	probe, err := f.Open(t.Context(), "file")
	require.NoError(t, err)
	defer probe.Close()
	writeTextAt(t, writer, "ours", 0)
	f.PutFile("file", []byte("theirs"))
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	waitUntil(t, func() bool {
		_, err := probe.ReadAt(make([]byte, 1), 0)
		return errors.Is(err, client.ErrVersionPruned)
	})
	_, err = io.ReadAll(reader)
	require.ErrorIs(t, err, unix.ESTALE, "the bug is fixed: expect the original content, and remove the known issue")
	require.ErrorIs(t, writer.Close(), unix.ESTALE)
	copies := readMatchingFiles(t, f.second.getPath("file.conflict-partial-*"))
	require.True(t, slices.Equal([]string{"ours" + string(make([]byte, 1<<20-4))}, copies), "expected a copy of the changed range")
	f.RequireFile("file", []byte("theirs"))
}

func TestKnownBugFullCacheDiskRefusesLocks(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	f.PutFile("file", nil)
	m := f.startMountWithCache(t.TempDir(), makeFullDirectory(t), f.GetName())
	require.ErrorIs(t, lockFile(m.openFile("file", os.O_RDWR), unix.LOCK_EX), unix.ENOLCK, "the bug is fixed: remove the known issue")
}

func TestKnownBugDisjointLockedRangesConflict(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("file", []byte("...."))
	ours, theirs := f.first.openFile("file", os.O_RDWR), f.second.openFile("file", os.O_RDWR)
	require.NoError(t, errors.Join(lockRange(ours, unix.F_WRLCK, 0, 2), lockRange(theirs, unix.F_WRLCK, 2, 2)))
	writeTextAt(t, ours, "aa", 0)
	writeTextAt(t, theirs, "bb", 2)
	require.NoError(t, lockRange(theirs, unix.F_UNLCK, 2, 2))
	require.ErrorIs(t, lockRange(ours, unix.F_UNLCK, 0, 2), unix.ESTALE, "the bug is fixed: remove the known issue")
	f.RequireFile("file", []byte("..bb"))
	require.Equal(t, []string{"aa.."}, f.second.readConflictCopies())
}
