package record

import (
	"math"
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

// requireArrivalAtMirroring requires an arrival that separates the edits before mirrorStore from those after it.
func requireArrivalAtMirroring(t *testing.T, source, target *store) {
	earliestTime := time.Now().UnixNano()
	mirrorStore(t, source, target)
	arrivedAt := readMerge(t, target).arrivedAt
	require.Greater(t, arrivedAt, earliestTime)
	require.LessOrEqual(t, arrivedAt, time.Now().UnixNano())
}

func TestArrivalIsFoundWithoutBirthTimes(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_STATX)
	source := createMarkedStore(t)
	target := copyStore(t, source)
	require.NoError(t, source.saveUpdates(nil))
	requireArrivalAtMirroring(t, source, target)

	require.NoError(t, target.saveUpdates(nil))
	waitForNextFileTime(t)
	require.NoError(t, os.Chmod(getStorePath(target.directory, databaseName), 0o600))
	require.Zero(t, readMerge(t, target), "on a mount, the change time of each update follows its modification time")
}

func TestArrivalInAYoungerCopyIsFoundWithoutBirthTimes(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_STATX)
	source := createMarkedStore(t)
	outdated := copyStore(t, source)
	require.NoError(t, source.saveUpdates(nil))
	requireArrivalAtMirroring(t, source, copyStore(t, outdated))
}

// exfat-fuse reports the modification time as the change time, so the latter never follows the former.
func TestArrivalWithoutAChangeTimeFollowsEachEdit(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_STATX)
	source := createMarkedStore(t)
	target := copyStore(t, source)
	require.NoError(t, source.saveUpdates(nil))
	mirrorStore(t, source, target)
	modifiedAt := time.Now().Add(time.Hour)
	require.NoError(t, os.Chtimes(getStorePath(target.directory, databaseName), modifiedAt, modifiedAt))
	require.Equal(t, merge{arrivedAt: math.MaxInt64}, readMerge(t, target))
}
