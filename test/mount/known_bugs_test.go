//go:build linux

package mount

import (
	"cmp"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The mounts are paused, so the kernel has granted both locks without a request.
func TestKnownBugLockOfADirectoryIsLocal(t *testing.T) {
	f := newFixture(t, startCluster(t))
	for _, m := range []*mount{f.first, f.second} {
		descriptor := int(m.openFile(".", os.O_RDONLY).Fd())
		require.NoError(t, m.command.Process.Signal(unix.SIGSTOP))
		require.NoError(t, unix.Waitid(unix.P_PID, m.command.Process.Pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB))
		require.NoError(t, m.command.Process.Signal(unix.SIGCONT))
	}
}

func TestKnownBugDisjointLockedRangesConflict(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("file", []byte("...."))
	ours, theirs := f.first.openFile("file", os.O_RDWR), f.second.openFile("file", os.O_RDWR)
	require.NoError(t, cmp.Or(lockRange(ours, unix.F_WRLCK, 0, 2), lockRange(theirs, unix.F_WRLCK, 2, 2)))
	writeTextAt(t, ours, "aa", 0)
	writeTextAt(t, theirs, "bb", 2)
	require.NoError(t, lockRange(theirs, unix.F_UNLCK, 2, 2))
	require.ErrorIs(t, lockRange(ours, unix.F_UNLCK, 0, 2), unix.ESTALE)
	f.RequireFile("file", []byte("..bb"))
	require.Equal(t, []string{"aa.."}, f.second.readConflictCopies())
}

// The second process fills the page cache, so the holder's read sends no request, and its save looks like a blind overwrite.
func TestKnownBugCachedReadUnderLockCausesFalseConflict(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.PutFile("counter", []byte("1"))
	holder := f.first.openFile("counter", os.O_RDWR)
	require.Equal(t, "1", readStart(holder))
	f.second.writeFile("counter", "2")
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	require.Equal(t, "2", f.first.requireScript("cat counter"))
	require.Equal(t, "2", readStart(holder))
	writeTextAt(t, holder, "3", 0)
	require.ErrorIs(t, lockFile(holder, unix.LOCK_UN), unix.ESTALE)
	f.RequireFile("counter", []byte("2"))
	require.Equal(t, []string{"3"}, f.second.readConflictCopies())
}
