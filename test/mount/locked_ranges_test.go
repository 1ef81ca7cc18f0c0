//go:build linux

package mount

import (
	"cmp"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func writeLockedRange(file *os.File, text string, offset int64) error {
	if err := lockRange(file, unix.F_WRLCK, offset, int64(len(text))); err != nil {
		return err
	}
	_, err := file.WriteAt([]byte(text), offset)
	return cmp.Or(err, lockRange(file, unix.F_UNLCK, offset, int64(len(text))))
}

func testLockedRangeHidesNoConflict(t *testing.T, f *fixture) {
	for name, overlap := range map[string]struct {
		lockLength, offset int64
		theirContent       string
	}{
		"other-range":   {2, 0, "..bb"},
		"changed-range": {2, 0, ".b.."}, "shortened": {2, 0, "..b"}, "unlocked-write": {2, 2, "...b"}, "whole-file": {0, 0, "...b"},
	} {
		f.PutFile(name, []byte("...."))
		ours := f.first.openFile(name, os.O_RDWR)
		require.NoError(t, lockRange(ours, unix.F_WRLCK, 0, overlap.lockLength))
		writeTextAt(t, ours, "a", 0)
		writeTextAt(t, ours, "a", overlap.offset)
		f.second.writeFile(name, overlap.theirContent)
		require.ErrorIs(t, lockRange(ours, unix.F_UNLCK, 0, 0), syscall.ESTALE, name)
		f.RequireFile(name, []byte(overlap.theirContent))
	}
}

func testUnlockReportsSharedConflict(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("...."))
	ours := f.first.openFile("file", os.O_RDWR)
	other := f.first.openFile("file", os.O_RDONLY)
	require.NoError(t, lockRange(ours, unix.F_WRLCK, 0, 2))
	writeTextAt(t, ours, "aa", 0)
	f.second.writeFile("file", "bbbb")
	require.ErrorIs(t, other.Sync(), syscall.ESTALE)
	require.ErrorIs(t, lockRange(ours, unix.F_UNLCK, 0, 2), syscall.ESTALE)
}

func testLockBesideOwnShorterEdit(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("...."))
	theirs := f.second.openFile("file", os.O_RDWR)
	runWithoutFork(func() {
		ours := f.first.openFile("file", os.O_RDWR)
		writeTextAt(t, ours, "aa", 0)
		require.NoError(t, writeLockedRange(theirs, "b", 3))
		require.NoError(t, lockRange(ours, unix.F_WRLCK, 0, 2), "the size is unchanged")
		require.NoError(t, writeLockedRange(theirs, "bb", 4))
		require.ErrorIs(t, lockRange(ours, unix.F_WRLCK, 4, 2), syscall.ESTALE)
		waitUntil(t, func() bool { return lockRange(theirs, unix.F_WRLCK, 4, 2) == nil })
		require.ErrorIs(t, lockRange(theirs, unix.F_WRLCK, 0, 2), syscall.EAGAIN, "the earlier range is still held")
		require.ErrorIs(t, ours.Close(), syscall.ESTALE)
	})
	f.RequireFile("file", []byte("...bbb"))
	require.Equal(t, []string{"aa.."}, f.second.readConflictCopies())
}
