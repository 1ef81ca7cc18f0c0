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
