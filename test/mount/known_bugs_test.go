//go:build linux

package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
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
	tornCount := appendLongRecords(f, mounts, "log", appendSynchronously)
	t.Skipf("expected failure: mkdir of an existing directory: %v; torn records: %d", err, tornCount)
}

func TestKnownBugHiddenProcessIsRefusedAfterReload(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	m := f.startIsolatedMount()
	for _, content := range []string{"original", "theirs"} {
		f.PutFile("file", []byte(content))
		m.requireFile("file", content)
	}
	require.ErrorIs(t, saveWithoutFork("InPlace", m.getPath("file"), "merged"), unix.ESTALE, "the bug is fixed: remove the known issue")
	require.Equal(t, []string{"merged"}, f.second.readConflictCopies())
}

func TestKnownBugCachedPagesOutlastALockOnAReplacedFile(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("file", []byte("old"))
	holder, viewer := f.first.openFile("file", os.O_RDONLY), f.first.startShell()
	require.Empty(t, viewer.runCommand("exec 3<file"))
	f.PutFile("file", []byte("new"))
	require.NoError(t, lockFile(holder, unix.LOCK_SH))
	require.Equal(t, "old", viewer.runCommand("cat <&3"))
	require.Equal(t, "old", readStart(holder), "the bug is fixed: expect ESTALE, and remove the known issue")
}

// It is a race, so only a skip reports it.
func TestKnownBugOpenFailsInADirectoryThatIsSwappedTwice(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("current/file", nil)
	output := f.second.requireScript(fmt.Sprintf(`mkdir next; touch next/file
		(for i in $(seq 30); do mv current old && mv next current && mv old next || break; done; touch done) &
		until [ -e done ]; do LC_ALL=C cat %s 2>&1 || true; done; wait`, f.first.getPath("current/file")))
	t.Skipf("expected failure: opens with ESTALE: %d", strings.Count(output, "Stale file handle"))
}

func TestKnownBugOpenFileIsPrunedAfterItsReplacement(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("file", []byte(makeText("original", 2<<20)))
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
	require.True(t, slices.Equal([]string{"ours" + string(make([]byte, 2<<20-4))}, copies), "expected a copy of the changed range")
	f.RequireFile("file", []byte("theirs"))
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

// The kernel may write the page at any time, so only a skip reports the result.
func TestKnownBugUnlockSkipsMappingOfShortenedFile(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("counter", []byte("0..."))
	lock := f.first.openFile("lock", os.O_RDONLY|os.O_CREATE)
	require.NoError(t, lockFile(lock, unix.LOCK_EX))
	counter := f.first.openFile("counter", os.O_RDWR)
	require.NoError(t, os.Truncate(f.second.getPath("counter"), 1))
	require.NoError(t, lockFile(counter, unix.LOCK_EX))
	copy(mapFile(t, counter, 1), "1")
	require.NoError(t, lockFile(lock, unix.LOCK_UN))
	content := f.second.readFile("counter")
	require.NoError(t, lockFile(counter, unix.LOCK_UN))
	f.RequireFile("counter", []byte("1"))
	t.Skipf("expected failure: the mapping has 1, and the next holder reads %s", content)
}
