//go:build linux

package mount

import (
	"cmp"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// testHolderReadsOwnWrites opens a file before, between and after two saves of another mount.
func testHolderReadsOwnWrites(t *testing.T, f *fixture) {
	var files []*os.File
	for _, content := range []string{"first", "second", "third"} {
		f.second.requireScript("printf " + content + " >file")
		files = append(files, f.first.openFile("file", os.O_RDWR))
		require.Equal(t, content, readStart(files[len(files)-1]))
	}
	requireContent := func(expected string) {
		t.Helper()
		for index, file := range files {
			require.Equal(t, expected, readStart(file), "descriptor %d", index)
			info, statErr := file.Stat()
			size, err := file.Seek(0, io.SeekEnd)
			require.NoError(t, cmp.Or(statErr, err))
			require.Equal(t, []int{len(expected), len(expected)}, []int{int(info.Size()), int(size)}, "descriptor %d", index)
		}
	}
	require.NoError(t, lockRange(files[2], unix.F_WRLCK, 0, 0))
	requireContent("third")
	for index, content := range []string{"by the first", "by the second", "by the last one"} {
		writeTextAt(t, files[index], content, 0)
		requireContent(content)
	}
	require.NoError(t, files[1].Truncate(2))
	requireContent("by")
	f.RequireFile("file", []byte("third"))
	require.NoError(t, lockRange(files[2], unix.F_UNLCK, 0, 0))
	f.RequireFile("file", []byte("by"))

	// The first descriptor outlives the inode that has taken it over.
	require.NoError(t, cmp.Or(files[1].Close(), files[2].Close()))
	f.second.requireScript("printf fourth >file")
	files = files[:1]
	require.NoError(t, lockRange(files[0], unix.F_WRLCK, 0, 0))
	requireContent("fourth")
	writeTextAt(t, files[0], "F", 0)
	require.NoError(t, files[0].Close())
	f.RequireFile("file", []byte("Fourth"))
}

func testFailedJournalKeepsDatabase(t *testing.T, f *fixture) {
	f.PutFile("database", []byte("old"))
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	database := f.first.openFile("database", os.O_RDWR)
	require.NoError(t, lockRange(database, unix.F_WRLCK, 0, 0))
	writeText(t, f.first.openFile("journal", os.O_WRONLY|os.O_CREATE), makeText("journal", 2000))
	writeText(t, database, "new")
	require.ErrorIs(t, lockRange(database, unix.F_UNLCK, 0, 0), syscall.EDQUOT)
	require.Error(t, database.Close())
	f.RequireFile("database", []byte("old"))
	require.Contains(t, f.first.readUnsavedFiles(), "new")
}

// testExtensionReachesOtherInode uses calls that do not ask for the size.
func testExtensionReachesOtherInode(t *testing.T, f *fixture) {
	for name, extendFile := range map[string]func(*os.File) error{
		"truncated": func(file *os.File) error { return file.Truncate(6) },
		"written":   func(file *os.File) error { _, err := file.WriteAt([]byte("\x00\x00"), 4); return err },
		"allocated": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 4, 2) },
	} {
		f.PutFile(name, []byte("0000"))
		earlier := f.first.openFile(name, os.O_RDWR)
		mapping := mapFile(t, earlier, 6)
		f.second.writeFile(name, "1000")
		later := f.first.openFile(name, os.O_RDWR)
		require.NoError(t, lockFile(earlier, unix.LOCK_EX))
		require.NoError(t, extendFile(later))
		copy(mapping[4:], "MM")
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		f.RequireFile(name, []byte("1000MM"))

		writeTextAt(t, earlier, "WW", 6)
		readCount, err := unix.Sendfile(int(openFIFO(t).Fd()), int(later.Fd()), new(int64), 100)
		require.NoError(t, err)
		require.Equal(t, len("1000MMWW"), readCount)
		require.NoError(t, lockFile(earlier, unix.LOCK_UN))
		f.RequireFile(name, []byte("1000MMWW"))
	}
}

// testLockGivesSizeToJoinedInode extends the later inode by a cached write, which cannot wait for the earlier one.
func testLockGivesSizeToJoinedInode(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	f.PutFile("file", []byte("0000"))
	earlier := f.first.openFile("file", os.O_RDWR)
	mapping := mapFile(t, earlier, 6)
	f.second.writeFile("file", "1000")
	runInChild := f.first.mapInChild("file")
	f.first.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(earlier, unix.LOCK_EX))
	require.NoError(t, lockFile(earlier, unix.LOCK_UN))
	runInChild("fcntl.flock(descriptor, fcntl.LOCK_EX); os.pwrite(descriptor, b'WW', 4); fcntl.flock(descriptor, fcntl.LOCK_UN)")
	require.NoError(t, lockFile(earlier, unix.LOCK_EX))
	copy(mapping[4:], "MM")
	require.NoError(t, lockFile(earlier, unix.LOCK_UN))
	f.RequireFile("file", []byte("1000MM"))
}
