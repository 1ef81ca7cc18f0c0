//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func testAppendNeverReplaces(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", "last-writer-wins")
	f.PutFile("log", []byte("old,"))
	ours := f.first.openFile("log", os.O_WRONLY|os.O_APPEND)
	f.second.requireScript("mv log log.1; printf theirs | dd status=none of=log")
	writeText(t, ours, "ours")
	require.ErrorIs(t, ours.Close(), syscall.ESTALE)
	f.RequireFile("log", []byte("theirs"))
	require.Equal(t, []string{"old,ours"}, f.second.readConflictCopies())
}

// testCloseTearsNoAppend has several writers on each mount, so that closes fall between the requests of one write.
func testCloseTearsNoAppend(t *testing.T, f *fixture) {
	for name, load := range map[string]struct{ recordSize, recordCount int }{"pages": {5000, 20}, "requests": {2<<20 + 5000, 3}} {
		const writerCount = 6
		f.PutFile(name, nil)
		var writers errgroup.Group
		for index := range writerCount {
			path, record := []*mount{f.first, f.second}[index%2].getPath(name), strings.Repeat(string(rune('a'+index)), load.recordSize)
			writers.Go(func() error {
				for range load.recordCount {
					file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
					if err != nil {
						return err
					}
					_, err = file.WriteString(record)
					if err = cmp.Or(err, file.Close()); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, writers.Wait())
		content := f.first.readFile(name)
		require.Equal(t, writerCount*load.recordCount*load.recordSize, len(content))
		for offset := 0; offset < len(content); offset += load.recordSize {
			record := content[offset : offset+load.recordSize]
			require.Equal(t, load.recordSize, strings.Count(record, record[:1]), "%s: offset %d", name, offset)
		}
	}
}

// testReaderSeesFinalOffsets reads as tail -f does, while the same mount has an unsaved append.
func testReaderSeesFinalOffsets(t *testing.T, f *fixture) {
	f.PutFile("log", []byte("start,"))
	reader, printed := f.first.openFile("log", os.O_RDONLY), ""
	follow := func(minSize int) {
		waitUntil(t, func() bool {
			added, err := io.ReadAll(reader)
			require.NoError(t, err)
			printed += string(added)
			return len(printed) >= minSize
		})
	}
	ours, theirs := f.first.openFile("log", os.O_WRONLY|os.O_APPEND), f.second.openFile("log", os.O_WRONLY|os.O_APPEND)
	writeText(t, ours, "ours,")
	follow(len("start,ours,"))
	writeText(t, theirs, "theirs,")
	require.NoError(t, cmp.Or(theirs.Close(), ours.Close()))
	follow(len("start,ours,theirs,"))
	f.RequireFile("log", []byte(printed))
}

// testAppendOutlastsItsBase opens the log without reading it, so the mount has not cached the version that is pruned.
func testAppendOutlastsItsBase(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--retention", "0s", "--force")
	f.PutFile("log", []byte("start,"))
	ours, isPruned := f.first.openFile("log", os.O_WRONLY|os.O_APPEND), f.WatchContent("log")
	f.second.requireScript("printf theirs, | dd status=none oflag=append conv=notrunc of=log")
	waitUntil(t, isPruned)
	writeText(t, ours, "ours")
	require.NoError(t, ours.Close())
	f.RequireFile("log", []byte("start,theirs,ours"))
}

// appendAfterTruncation returns the offset from whence after a locked append of 3 bytes to a log that another mount has emptied.
func appendAfterTruncation(t *testing.T, f *fixture, name string, whence int) int64 {
	f.PutFile(name, []byte("0123456789"))
	log := f.first.openFile(name, os.O_WRONLY|os.O_APPEND)
	require.NoError(t, os.Truncate(f.second.getPath(name), 0))
	require.NoError(t, lockFile(log, unix.LOCK_EX))
	_, writeErr := log.WriteString("new")
	offset, err := log.Seek(0, whence)
	require.NoError(t, cmp.Or(writeErr, err, lockFile(log, unix.LOCK_UN)))
	f.RequireFile(name, []byte("new"))
	return offset
}

// testLockedAppendKeepsSize repeats a race between an invalidation and the reply with the size.
func testLockedAppendKeepsSize(t *testing.T, f *fixture) {
	for index := range 20 {
		require.EqualValues(t, len("new"), appendAfterTruncation(t, f, fmt.Sprint("log-", index), io.SeekEnd))
	}
}
