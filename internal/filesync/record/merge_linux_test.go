package record

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/testing/syscalltest"
)

// A commit that does not enlarge the database calls only fdatasync.
func TestMarkerIsSyncedBeforeItsCommit(t *testing.T) {
	s := createMarkedStore(t)
	syscalltest.DisableSystemCall(t, unix.SYS_FSYNC)
	require.ErrorIs(t, s.saveUpdates(nil), unix.EOPNOTSUPP)
}

func TestUpdateReplacesAMarkerThatCannotBeRenamed(t *testing.T) {
	s := createMarkedStore(t)
	syscalltest.DisableSystemCall(t, unix.SYS_RENAMEAT)
	requireRenewedMarker(t, s)
}

// waitForNextFileTime returns once a changed file gets a later time than each earlier change.
func waitForNextFileTime(t *testing.T) {
	path, startedAt := t.TempDir()+"/clock", time.Now().UnixNano()
	require.Eventually(t, func() bool {
		err := os.WriteFile(path, []byte("."), 0o600)
		state, _ := localfs.StatFile(path)
		return err == nil && state.ChangeTime > startedAt
	}, time.Minute, time.Millisecond)
}

func copyStore(t *testing.T, source *store) *store {
	waitForNextFileTime(t)
	copied := &store{pairing: pairing{directory: t.TempDir()}, bucket: source.bucket}
	require.NoError(t, exec.Command("cp", "-a", source.directory+"/.", copied.directory).Run())
	copied.identity = copied.readIdentity()
	waitForNextFileTime(t)
	return copied
}

// mirrorStore acts like rsync --archive --delete.
func mirrorStore(t *testing.T, source, target *store) {
	waitForNextFileTime(t)
	script := `rmdir "$2"/.state-* && cp -a "$1"/.state-* "$1"/record.db "$2"`
	command := exec.Command("bash", "-c", script, "mirror", getStorePath(source.directory, ""), getStorePath(target.directory, ""))
	require.NoError(t, command.Run())
}

func readMerge(t *testing.T, s *store) (m merge) {
	require.NoError(t, s.readBucket(func(bucket *bbolt.Bucket) (err error) {
		m, err = s.findMerge(bucket.Tx())
		return err
	}))
	return m
}

func TestArrivalIsFoundWithoutBirthTimes(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_STATX)
	source := createMarkedStore(t)
	target := copyStore(t, source)
	require.Zero(t, readMerge(t, target), "a fresh copy")

	require.NoError(t, source.saveUpdates(nil))
	mirrorStore(t, source, target)
	require.NotZero(t, readMerge(t, target).arrivedAt)

	require.NoError(t, target.saveUpdates(nil))
	waitForNextFileTime(t)
	require.NoError(t, os.Chmod(getStorePath(target.directory, databaseName), 0o600))
	require.Zero(t, readMerge(t, target), "on a mount, the change time of each update follows its modification time")
}

func TestKnownBugArrivalWithoutBirthTimesNeedsAnOlderLockFile(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_STATX)
	source := createMarkedStore(t)
	outdated := copyStore(t, source)
	require.NoError(t, source.saveUpdates(nil))
	younger := copyStore(t, outdated)
	mirrorStore(t, source, younger)
	require.Zero(t, readMerge(t, younger), "the bug is fixed: remove the known issue")
}

// rsync without --times writes the database under a temporary name, and then renames it.
func TestKnownBugFreshCopyWithoutTimesCountsAsAnArrival(t *testing.T) {
	copied := copyStore(t, createMarkedStore(t))
	database := getStorePath(copied.directory, databaseName)
	require.NoError(t, os.Chtimes(database, time.Now(), time.Now()))
	waitForNextFileTime(t)
	require.NoError(t, os.Chmod(database, 0o600))
	info, err := os.Stat(database)
	require.NoError(t, err)
	require.Greater(t, readMerge(t, copied).arrivedAt, info.ModTime().UnixNano(), "the bug is fixed: remove the known issue")
}

// rsync --prune-empty-dirs omits the marker, and a later rsync without that option creates only the marker.
func TestLateMarkerDoesNotAdvanceTheArrival(t *testing.T) {
	copied := copyStore(t, createMarkedStore(t))
	if localfs.StatDirectory(copied.directory).BirthTime == 0 {
		t.Skip("the filesystem has no birth times")
	}
	markers, err := copied.listMarkers()
	require.NoError(t, err)
	require.NoError(t, copied.removeMarkers(markers))
	editedAt := time.Now().UnixNano()
	waitForNextFileTime(t)
	require.NoError(t, os.Mkdir(copied.getMarkerPath(markers[0]), 0o755))
	require.Less(t, readMerge(t, copied).arrivedAt, editedAt)
}

// exfat-fuse reports the modification time as the change time, so the latter never follows the former.
func TestKnownBugArrivalNeedsAChangeTime(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_STATX)
	source := createMarkedStore(t)
	target := copyStore(t, source)
	require.NoError(t, source.saveUpdates(nil))
	mirrorStore(t, source, target)
	modifiedAt := time.Now().Add(time.Hour)
	require.NoError(t, os.Chtimes(getStorePath(target.directory, databaseName), modifiedAt, modifiedAt))
	require.Zero(t, readMerge(t, target), "the bug is fixed: remove the known issue")
}
