//go:build linux

package mount

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

// exceptionTests are expected failures that share a cluster.
var exceptionTests = map[string]func(*testing.T, *fixture){
	"KnownBugDirectoryInodes": testKnownBugSuccessorOfARenamedDirectoryHasUnequalInodes,
	"KnownBugOpenWithoutName": testKnownBugOpenFailsForAnOutdatedName,
	"KnownBugLockBesideEdit":  testKnownBugFreeLockIsRefusedBesideAnOutdatedEdit,
	"KnownBugSpareLocks":      testKnownBugFullCacheDiskLimitsLocks,

	"KnownBugMappedWriter":    testKnownBugOutdatedMappedWriteCountsForTheLockHolder,
	"KnownBugHiddenDeletion":  testKnownBugHiddenEditorThatDeletesFirstReplacesASave,
	"KnownBugDivertedAppends": testKnownBugOverlappedTruncationDivertsAppends,
	"KnownBugOpenBeforeLock":  testKnownBugOpenOfAnEmptyFileBeforeItsLockIsARead,

	"KnownBugAppendPosition": testKnownBugPositionAfterAppendCountsFromEarlierEnd,

	"KnownBugMappedWrite": testKnownBugOtherDescriptorMissesMappedWrite,

	"KnownBugRefusedWaiter": testKnownBugWaiterIsRefusedAfterTheHoldersConflict,
}

func testKnownBugSuccessorOfARenamedDirectoryHasUnequalInodes(t *testing.T, f *fixture) {
	f.PutFile("render/frame", nil)
	require.NoError(t, os.Rename(f.first.getPath("render"), f.first.getPath("render.v1")))
	f.PutFile("render/frame", nil)
	var inodes []uint64
	for _, m := range []*mount{f.second, f.startMount(f.GetName())} {
		// The open keeps the renamed directory in the kernel.
		m.openFile("render.v1", os.O_RDONLY)
		inodes = append(inodes, m.statFile("render").Ino)
	}
	require.NotEqual(t, inodes[0], inodes[1], "the bug is fixed: remove the known issue")
}

func testKnownBugOpenFailsForAnOutdatedName(t *testing.T, f *fixture) {
	f.PutFile("settings", []byte("old"))
	path := fmt.Sprint("/proc/self/fd/", f.first.openFile("settings", unix.O_PATH).Fd())
	f.PutFile("settings", []byte("new"))
	_, err := os.ReadFile(path)
	require.ErrorIs(t, err, unix.ESTALE, "the bug is fixed: remove the known issue")

	f.PutFile("output/frame", nil)
	f.first.statFile("output")
	_, err = f.Delete(t.Context(), "output/frame", client.DeleteOptions{})
	require.NoError(t, err)
	f.PutFile("output", nil)
	// The kernel's name expires after 1 s, so only a log line reports this case.
	if err = os.WriteFile(f.first.getPath("output"), nil, 0o644); err != nil {
		require.ErrorIs(t, err, unix.EISDIR)
		t.Log("expected failure:", err)
	}
}

func testKnownBugFreeLockIsRefusedBesideAnOutdatedEdit(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	f.PutFile("file", []byte("......"))
	ours, runInChild := f.first.openFile("file", os.O_RDONLY), f.first.mapInChild("file")
	runInChild("os.pwrite(descriptor, b'aa', 0)")
	require.NoError(t, writeLockedRange(f.second.openFile("file", os.O_RDWR), "bb", 2))
	require.ErrorIs(t, lockRange(ours, unix.F_RDLCK, 4, 2), unix.ESTALE, "the bug is fixed: remove the known issue")
}

func testKnownBugFullCacheDiskLimitsLocks(t *testing.T, f *fixture) {
	const spareRecordCount = 64
	requireRoot(t)
	f.PutFile("file", nil)
	m := f.startMountWithCache(t.TempDir(), makeSmallDirectory(t), f.GetName())
	fillDirectory(t, m.cacheDirectory)
	for range spareRecordCount {
		require.NoError(t, lockFile(m.openFile("file", os.O_RDONLY), unix.LOCK_SH))
	}
	require.ErrorIs(t, lockFile(m.openFile("file", os.O_RDONLY), unix.LOCK_SH), unix.ENOLCK, "the bug is fixed: remove the known issue")
}

func testKnownBugPositionAfterAppendCountsFromEarlierEnd(t *testing.T, f *fixture) {
	position := appendAfterTruncation(t, f, "log", io.SeekCurrent)
	require.EqualValues(t, len("0123456789new"), position, "the bug is fixed: remove the known issue")
}

// The kernel may write the page at any time, so only a skip reports the result.
func testKnownBugOtherDescriptorMissesMappedWrite(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("0"))
	earlier := f.first.openFile("file", os.O_RDWR)
	f.second.writeFile("file", "1")
	later := f.first.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(earlier, unix.LOCK_EX))
	mapping := mapFile(t, earlier, 1)
	mapping[0] = '2'
	content := readStart(later)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(t, "2", readStart(later))
	t.Skipf("expected failure: the mapping has 2, and the other descriptor reads %s", content)
}

// testKnownBugWaiterIsRefusedAfterTheHoldersConflict has a waiter that never reads through its descriptor, like flock(1).
func testKnownBugWaiterIsRefusedAfterTheHoldersConflict(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	holder := f.first.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	waiter, result := f.first.openFile("file", os.O_RDONLY), make(chan error, 1)
	go func() { result <- lockFile(waiter, unix.LOCK_EX) }()
	writeText(t, holder, "out")
	f.second.writeFile("file", "new")
	require.ErrorIs(t, holder.Close(), unix.ESTALE)
	require.ErrorIs(t, <-result, unix.ESTALE, fixedBugMessage)
}
