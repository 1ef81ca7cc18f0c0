//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

func TestLocks(t *testing.T) {
	runSubtests(t, startCluster(t), map[string]func(*testing.T, *fixture){
		"LockedCounter": testLockedCounter, "ByteRanges": testByteRanges, "NewLockFile": testNewLockFile, "SQLite": testSQLite,
		"LockCoversAllNodes": testLockCoversAllNodes, "ReusedOwner": testReusedOwner, "UnlockSavesJournal": testUnlockSavesJournal,
		"LockBesideOutdatedEdit": testLockBesideOutdatedEdit, "LostLockFencesOrphans": testLostLockFencesOrphans,
		"LostLockFencesEndedWriter": testLostLockFencesEndedWriter, "RestartKeepsFence": testRestartKeepsFence,
		"LockExpiresListedAttributes": testLockExpiresListedAttributes, "SaveReachesLockedNodes": testSaveReachesLockedNodes,
		"UnlockWaitsForTruncation": testUnlockWaitsForTruncation, "CopyFromUnrefreshedFile": testCopyFromUnrefreshedFile,
		"ConflictOfAnotherFile": testConflictOfAnotherFile, "CleanRestartKeepsLock": testCleanRestartKeepsLock,
		"ReadUnderLockBesideViewer": testReadUnderLockBesideViewer, "HolderReadsOwnWrites": testHolderReadsOwnWrites,
		"FailedJournalKeepsDatabase": testFailedJournalKeepsDatabase, "DatabaseUnlockKeepsOtherFiles": testDatabaseUnlockKeepsOtherFiles,
		"LockExpiresDirectoryTimes": testLockExpiresDirectoryTimes, "BrokenLockGetsNoLaterPages": testBrokenLockGetsNoLaterPages,
		"WaiterReadsNoRefusedSave": testWaiterReadsNoRefusedSave, "UnlockSavesOtherMapping": testUnlockSavesOtherMapping,
		"MappingKeepsOtherWrites": testMappingKeepsOtherWrites, "OpenUnderLockIsJoined": testOpenUnderLockIsJoined,
		"LocksGiveCurrentSize": testLocksGiveCurrentSize, "LockSetsSizeWithoutStat": testLockSetsSizeWithoutStat,
		"MappedWriteBesideIdleMapping": testMappedWriteBesideIdleMapping,
		"LockBesideOwnShorterEdit":     testLockBesideOwnShorterEdit,
		"LockedRangeHidesNoConflict":   testLockedRangeHidesNoConflict, "UnlockReportsSharedConflict": testUnlockReportsSharedConflict,
		"ConcurrentReleasesSaveMapping": testConcurrentReleasesSaveMapping, "UnlocksKeepTruncatedSize": testUnlocksKeepTruncatedSize,
		"LateCreationKeepsLockedVersion": testLateCreationKeepsLockedVersion, "LateCreationKeepsContent": testLateCreationKeepsContent,
		"UncertainCreationIsNoConflict": testUncertainCreationIsNoConflict,
		"LockAfterChmodKeepsContent":    testLockAfterChmodKeepsContent, "DroppedCreationGetsNoLock": testDroppedCreationGetsNoLock,
		"WaiterReadsNoConflictCopy": testWaiterReadsNoConflictCopy,
		"EachMappingGetsConflict":   testEachMappingGetsConflict, "SavedMappingGetsNoLaterConflict": testSavedMappingGetsNoLaterConflict,
		"ExtensionReachesOtherInode":       testExtensionReachesOtherInode,
		"LockGivesSizeToJoinedInode":       testLockGivesSizeToJoinedInode,
		"LockedAppendKeepsSize":            testLockedAppendKeepsSize,
		"AppendToCreationKeepsOtherAppend": testAppendToCreationKeepsOtherAppend,
		"ChmodAfterLateCreation":           testChmodAfterLateCreation,
		"LockStoresModeWithName":           testLockStoresModeWithName,
		"UnlinkAfterLateCreation":          testUnlinkAfterLateCreation,
	})
}

func lockRange(file *os.File, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

// testLockedCounter keeps its files open, so only the locks refresh and save them.
func testLockedCounter(t *testing.T, f *fixture) {
	const incrementCount = 15
	f.PutFile("counter", []byte("0"))
	var writers errgroup.Group
	for _, m := range []*mount{f.first, f.second, f.first, f.second} {
		file := m.openFile("counter", os.O_RDWR)
		writers.Go(func() error {
			for range incrementCount {
				lockErr := unix.Flock(int(file.Fd()), unix.LOCK_EX)
				count, readErr := strconv.Atoi(readStart(file))
				truncateErr := file.Truncate(0)
				_, writeErr := file.WriteAt(fmt.Append(nil, count+1), 0)
				if err := cmp.Or(lockErr, readErr, truncateErr, writeErr, unix.Flock(int(file.Fd()), unix.LOCK_UN)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	f.RequireFile("counter", fmt.Append(nil, 4*incrementCount))
}

func testByteRanges(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("content"))
	ours, theirs := f.first.openFile("file", os.O_RDWR), f.second.openFile("file", os.O_RDWR)
	require.NoError(t, lockRange(ours, unix.F_WRLCK, 0, 30))
	require.NoError(t, lockRange(ours, unix.F_UNLCK, 10, 10))
	require.NoError(t, lockRange(ours, unix.F_RDLCK, 20, 10))
	var locks []client.LockInfo
	f.Cluster.MustRunJSON(&locks, "locks", f.GetName())
	require.Len(t, locks, 2)
	require.Equal(t, &client.ByteRange{Offset: 20, Length: 10}, locks[1].Range)
	require.Regexp(t, fmt.Sprintf(`file: exclusive, bytes 0-9, held by .*, process %d,`, os.Getpid()), f.Cluster.MustRun("locks", f.GetName()))

	require.ErrorIs(t, lockRange(theirs, unix.F_RDLCK, 9, 1), syscall.EAGAIN)
	require.NoError(t, lockRange(theirs, unix.F_WRLCK, 10, 10))
	require.NoError(t, lockRange(theirs, unix.F_RDLCK, 20, 0))
	tested := unix.Flock_t{Type: unix.F_WRLCK, Start: 15}
	require.NoError(t, unix.FcntlFlock(theirs.Fd(), unix.F_GETLK, &tested))
	require.Equal(t, unix.Flock_t{Type: unix.F_RDLCK, Start: 20, Len: 10}, tested)
	_, err := f.Lock(t.Context(), "file", client.LockOptions{Range: &client.ByteRange{Length: 1}})
	require.ErrorIs(t, err, client.ErrLocked)

	wholeFile, err := f.Lock(t.Context(), "file", client.LockOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, unix.Flock(int(ours.Fd()), unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)
	require.NoError(t, wholeFile.Unlock())

	f.first.readFile("file") // The close of any descriptor releases a process's fcntl locks.
	require.NoError(t, lockRange(theirs, unix.F_WRLCK, 0, 0))
}

func (f *fixture) runOnBothMounts(script string) {
	var scripts errgroup.Group
	for _, m := range []*mount{f.first, f.second} {
		scripts.Go(func() error {
			if output, err := m.runScript(script); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	require.NoError(f.T, scripts.Wait())
}

func testNewLockFile(t *testing.T, f *fixture) {
	requirePrograms(t, "flock")
	f.runOnBothMounts(`for i in $(seq 10); do (flock 9; count=$(cat count$i || echo 0); echo $((count + 1)) >count$i) 9>lock$i; done`)
	require.Equal(t, "2\n", f.first.requireScript("sort -u count*"))
	require.Empty(t, f.first.readConflictCopies())
}

func testSQLite(t *testing.T, f *fixture) {
	requirePrograms(t, "sqlite3")
	for _, mode := range []string{"delete", "truncate", "persist"} {
		f.runOnBothMounts(`{ echo 'create table if not exists clips(data);'; yes 'insert into clips values (randomblob(20000));' | head -15; } |
			sqlite3 -bail -cmd '.timeout 100000' -cmd 'pragma journal_mode=` + mode + `' ` + mode)
		require.Equal(t, "30\nok\n", f.second.requireScript("sqlite3 "+mode+" 'select count(*) from clips; pragma integrity_check'"))
	}
}
