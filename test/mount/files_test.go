//go:build linux

package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

var fileTests = map[string]func(*testing.T, *fixture){
	"CopyKeepsMD5":     testCopyKeepsMD5,
	"OpenSeesLastSave": testOpenSeesLastSave, "OpenFileKeepsVersion": testOpenFileKeepsVersion, "PartialSaveIsHidden": testPartialSaveIsHidden,
	"RangeWrites": testRangeWrites, "Appends": testAppends, "Names": testNames, "Attributes": testAttributes,
	"ImplicitDirectories": testImplicitDirectories, "LargeDirectory": testLargeDirectory, "Quota": testQuota, "Pruning": testPruning,
	"TotalQuota": testTotalQuota,
}

func TestFiles(t *testing.T) {
	c := startCluster(t)
	runSubtests(t, c, fileTests)
	runSubtests(t, c, cachedNameTests)
	runSubtests(t, c, directoryTests)
}

func testOpenSeesLastSave(t *testing.T, f *fixture) {
	require.NoFileExists(t, f.second.getPath("file"))
	for index, size := range []int{10, 10, 0, 300 << 10, 5 << 20, 7} {
		content := makeText(fmt.Sprint(index), size)
		file := f.first.openFile("file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeText(t, file, content)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
		f.second.requireFile("file", content)
		// A listing lets the kernel cache the name.
		_, err := os.ReadDir(f.second.directory)
		require.NoError(t, err)
	}
}

func testOpenFileKeepsVersion(t *testing.T, f *fixture) {
	content := makeText("old", 2<<20)
	f.first.writeFile("file", content)
	file := f.second.openFile("file", os.O_RDONLY)
	f.first.writeFile("file", "new")
	f.second.requireFile("file", "new")
	require.NoError(t, os.Remove(f.first.getPath("file")))
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, content == string(actual))
}

func testPartialSaveIsHidden(t *testing.T, f *fixture) {
	f.first.writeFile("file", "old")
	require.Equal(t, "old", f.first.requireScript("{ cat "+f.second.getPath("file")+" >&2; printf new; } >file"))
	f.second.requireFile("file", "new")

	file := f.first.openFile("created", os.O_WRONLY|os.O_CREATE)
	writeText(t, file, "part")
	require.Equal(t, "created\nfile\npart", f.first.requireScript("ls; cat created"))
	f.RequireAbsent("created")
	inode := f.first.statFile("created").Ino
	require.NoError(t, file.Close())
	require.Equal(t, inode, f.second.statFile("created").Ino)

	f.first.requireScript("touch touched; : >file")
	f.second.requireFile("touched", "")
	waitUntil(t, func() bool { return f.second.readFile("file") == "" })
}

// getLastUploadSize returns the bytes that the last put or range write has stored.
func (f *fixture) getLastUploadSize() int64 {
	for record, err := range f.Log(f.T.Context()) {
		require.NoError(f.T, err)
		for _, operation := range record.Operations {
			if change := operation.Changes[0]; change.Kind == "put" || change.Kind == "write-ranges" {
				return change.Size
			}
		}
	}
	return -1
}

func testRangeWrites(t *testing.T, f *fixture) {
	content := makeText("movie", 10<<20)
	file := f.first.openFile("movie", os.O_RDWR|os.O_CREATE)
	writeText(t, file, content)
	writeTextAt(t, file, "header", 0)
	require.NoError(t, file.Close())

	file = f.second.openFile("movie", os.O_RDWR)
	writeTextAt(t, file, "edit", 5<<20)
	writeTextAt(t, file, "end", 14<<20)
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 6, 4))
	require.NoError(t, file.Close())
	require.EqualValues(t, len("edit")+len("end"), f.getLastUploadSize())
	content = "header\x00\x00\x00\x00" + content[10:5<<20] + "edit" + content[5<<20+4:] + string(make([]byte, 4<<20)) + "end"
	f.first.requireFile("movie", content)
	f.RequireFile("movie", []byte(content))

	for _, replacesSource := range []bool{false, true} {
		file = f.first.openFile("copy", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		_, err := file.ReadFrom(f.first.openFile("movie", os.O_RDONLY))
		require.NoError(t, err)
		if replacesSource {
			f.PutFile("movie", []byte("replaced"))
		}
		require.NoError(t, file.Close())
		require.Equal(t, replacesSource, f.getLastUploadSize() > 0)
		f.second.requireFile("copy", content)
	}
}

func testAppends(t *testing.T, f *fixture) {
	var writers errgroup.Group
	var expected []string
	for writerIndex, m := range []*mount{f.first, f.second, f.first, f.second} {
		var lines []string
		for index := range 40 {
			lines = append(lines, fmt.Sprintf("%d-%02000d", writerIndex, index))
		}
		expected = append(expected, lines...)
		writers.Go(func() error {
			_, err := m.runScript(fmt.Sprintf(`for i in $(seq 0 39); do printf '%d-%%02000d\n' $i >>log; done`, writerIndex))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	require.ElementsMatch(t, expected, strings.Fields(f.first.readFile("log")))
	f.second.requireFile("log", f.first.readFile("log"))
	require.Empty(t, f.first.readConflictCopies())

	writer := f.first.openFile("followed", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	follower := f.second.openFile("followed", os.O_RDONLY)
	_, err := f.Append(t.Context(), "followed", strings.NewReader("client,"), client.Condition{})
	require.NoError(t, err)
	waitUntil(t, func() bool { return readStart(follower) == "client," })
	writeText(t, writer, "mount")
	waitUntil(t, func() bool { return readStart(follower) == "client,mount" })
}

func testNames(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir -p shot/empty target; echo a >shot/a; ln -s a shot/link")
	before, directory := f.first.statFile("shot/a"), f.first.statFile("shot")
	file := f.first.openFile("shot/open", os.O_WRONLY|os.O_CREATE)
	writeText(t, file, "open")
	require.NoError(t, unix.Rename(f.first.getPath("shot"), f.first.getPath("target")))
	require.NoError(t, file.Close())
	f.second.requireFile("target/open", "open")
	f.second.requireFile("target/link", "a\n")
	after := f.second.statFile("target/a")
	require.Equal(t, []any{before.Ino, before.Mtim, directory.Ino}, []any{after.Ino, after.Mtim, f.second.statFile("target").Ino})

	getPath := f.second.getPath
	require.ErrorIs(t, unix.Rmdir(getPath("target")), syscall.ENOTEMPTY)
	require.ErrorIs(t, os.Link(getPath("target/a"), getPath("hard")), syscall.EPERM)
	require.ErrorIs(t, os.Mkdir(getPath(strings.Repeat("x", 256)), 0o755), syscall.ENAMETOOLONG)
	require.ErrorIs(t, os.Mkdir(getPath("a.rclonelink"), 0o755), syscall.EINVAL)

	for index := range 20 {
		name, results := fmt.Sprint("lock", index), make(chan error)
		go func() { results <- os.Mkdir(f.first.getPath(name), 0o755) }()
		go func() {
			file, err := os.OpenFile(getPath(name), os.O_CREATE|os.O_EXCL, 0o644)
			file.Close()
			results <- err
		}()
		first, second := <-results, <-results
		require.True(t, (first == nil && os.IsExist(second)) || (second == nil && os.IsExist(first)), "%v; %v", first, second)
	}
}

func testAttributes(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir directory; echo a >file")
	for _, name := range []string{"file", "directory"} {
		path, modTime := f.first.getPath(name), time.Unix(-5, 123456789)
		require.NoError(t, os.Chmod(path, 0o750))
		require.NoError(t, os.Chtimes(path, modTime, modTime))
		require.NoError(t, unix.Setxattr(path, "user.Label", []byte("\x00\xff"), unix.XATTR_CREATE))
		require.NoError(t, unix.Setxattr(path, "user.removed", nil, 0))
		require.NoError(t, unix.Removexattr(path, "user.removed"))
		require.ErrorIs(t, unix.Setxattr(path, "user.large", make([]byte, 20<<10), 0), syscall.ENOSPC)
		require.ErrorIs(t, os.Chown(path, 12345, -1), syscall.EPERM)

		info, err := os.Stat(f.second.getPath(name))
		require.NoError(t, err)
		require.Equal(t, []any{os.FileMode(0o750), modTime}, []any{info.Mode().Perm(), info.ModTime()})
		buffer := make([]byte, 100)
		size, err := unix.Listxattr(f.second.getPath(name), buffer)
		require.NoError(t, err)
		require.Equal(t, "user.Label\x00", string(buffer[:size]))
		size, err = unix.Getxattr(f.second.getPath(name), "user.Label", buffer)
		require.NoError(t, err)
		require.Equal(t, "\x00\xff", string(buffer[:size]))
	}
}

func testImplicitDirectories(t *testing.T, f *fixture) {
	for _, path := range []string{"a/b/file", "odd//x", "odd/../x", "odd/" + strings.Repeat("x", 300), "odd/both", "odd/both/x"} {
		f.PutFile(path, []byte("x"))
	}
	require.Equal(t, "both\n", f.first.requireScript("ls -A odd"))
	inode := f.second.statFile("a/b").Ino
	require.NoError(t, os.Remove(f.second.getPath("a/b/file")))
	require.Equal(t, inode, f.first.statFile("a/b").Ino)
	require.Equal(t, "odd\n", f.first.requireScript("rm -r a; ls"))
}

func testLargeDirectory(t *testing.T, f *fixture) {
	const fileCount = 4500
	batch := f.NewBatch()
	for index := range fileCount {
		require.NoError(t, batch.Put(t.Context(), fmt.Sprint("frames/", index), strings.NewReader(""), client.PutOptions{}))
	}
	_, err := batch.Commit(t.Context())
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%d\n%[1]d\n", fileCount), f.first.requireScript("ls frames | wc -l; ls frames | sort -u | wc -l"))
}

func testQuota(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1MiB")
	f.first.writeFile("file", makeText("old", 256<<10))
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(f.second.directory, &usage))
	require.Equal(t, []uint64{1 << 20, 768 << 10}, []uint64{usage.Blocks * uint64(usage.Bsize), usage.Bavail * uint64(usage.Bsize)})

	content := makeText("new", 2<<20)
	require.ErrorIs(t, os.WriteFile(f.first.getPath("file"), []byte(content), 0o644), syscall.EDQUOT)
	require.True(t, content == f.first.readUnsavedFiles()[0])
	f.second.requireFile("file", makeText("old", 256<<10))
	waitUntil(t, func() bool { return f.first.readFile("file") == makeText("old", 256<<10) })
}

func testPruning(t *testing.T, f *fixture) {
	content := makeText("kept", 1<<20)
	f.PutFile("edited", []byte(content))
	f.PutFile("replaced", []byte(makeText("replaced", 2<<20)))
	file := f.first.openFile("edited", os.O_WRONLY)
	for _, offset := range []int64{0, 2 << 20} {
		writeTextAt(t, file, "edit", offset)
		require.NoError(t, file.Sync())
	}
	replaced := f.second.openFile("replaced", os.O_RDONLY)
	probe, err := f.Open(t.Context(), "replaced")
	require.NoError(t, err)
	f.PutFile("replaced", nil)
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	waitUntil(t, func() bool {
		_, err := probe.ReadAt(make([]byte, 1), 0)
		return errors.Is(err, client.ErrVersionPruned)
	})
	_, err = io.ReadAll(replaced)
	require.ErrorIs(t, err, syscall.ESTALE)
	f.second.requireFile("edited", "edit"+content[4:]+string(make([]byte, 1<<20))+"edit")
}

func testTotalQuota(t *testing.T, f *fixture) {
	f.PutFile("existing", []byte(makeText("existing", 768<<10)))
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--total-quota", "1MiB")
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(f.first.directory, &usage))
	require.EqualValues(t, 256<<10, usage.Bavail*uint64(usage.Bsize))
	_, err := f.first.openFile("existing", os.O_WRONLY).WriteString(makeText("replacement", 512<<10))
	require.ErrorIs(t, err, syscall.EDQUOT)
	f.first.writeFile("small", makeText("small", 128<<10))
}
