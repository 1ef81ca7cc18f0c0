//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// In these tests, the save of one descriptor turns the file of all descriptors on its mount into a conflict copy.

func testWaiterReadsNoConflictCopy(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	writer, waiter := f.first.openFile("file", os.O_RDWR), f.first.openFile("file", os.O_RDONLY)
	holder := f.second.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	result := make(chan error, 1)
	go func() { result <- lockFile(waiter, unix.LOCK_SH) }()
	// This takes longer than the waiter's request needs to arrive. A later one is refused too.
	f.second.requireScript("! flock -n file true")
	writeText(t, writer, "out")
	writeText(t, holder, "new")
	require.NoError(t, holder.Sync())
	require.ErrorIs(t, writer.Sync(), syscall.ESTALE)
	require.NoError(t, lockFile(holder, unix.LOCK_UN))
	require.ErrorIs(t, <-result, syscall.ESTALE)
	require.NoError(t, lockFile(holder, unix.LOCK_EX), "the refused lock is released")
}

func testEachMappingGetsConflict(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	const saveInChild = "__import__('unittest').TestCase().assertRaises(OSError, os.fsync, descriptor)"
	f.PutFile("synced", []byte("0"))
	mapping := mapFile(t, f.first.openFile("synced", os.O_RDWR), 1)
	runInChild := f.first.mapInChild("synced")
	f.second.writeFile("synced", "1")
	mapping[0] = 'X'
	runInChild(saveInChild)
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), syscall.ESTALE)

	f.PutFile("locked", []byte("00"))
	file := f.first.openFile("locked", os.O_RDWR)
	mapping, runInChild = mapFile(t, file, 1), f.first.mapInChild("locked")
	require.NoError(t, lockRange(file, unix.F_WRLCK, 0, 1))
	f.second.writeFile("locked", "01")
	runInChild("os.pwrite(descriptor, b'Y', 1); " + saveInChild)
	mapping[0] = 'X'
	require.ErrorIs(t, lockRange(file, unix.F_UNLCK, 0, 1), syscall.ESTALE)
}

func testSavedMappingGetsNoLaterConflict(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	idle, writer := f.first.openFile("file", os.O_RDWR), f.first.openFile("file", os.O_RDWR)
	mapping := mapFile(t, writer, 1)
	mapping[0] = 'X'
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	writeText(t, writer, "out")
	f.PutFile("file", []byte("new"))
	require.ErrorIs(t, writer.Sync(), syscall.ESTALE)
	require.NoError(t, idle.Close())
}
