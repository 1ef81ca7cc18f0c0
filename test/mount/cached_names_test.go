//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// cachedNameTests change a file on the second mount while the kernel has its name, size or pages cached for the first.
var cachedNameTests = map[string]func(*testing.T, *fixture){
	"StatAfterListing":          testStatAfterListing,
	"OpenAfterListingAndAppend": testOpenAfterListingAndAppend, "OpenBesideStat": testOpenBesideStat,
	"OpenOfReplacedLink": testOpenOfReplacedLink, "OpenWithoutLookup": testOpenWithoutLookup, "RenameToOwnName": testRenameToOwnName,
	"RemovalOfCachedName": testRemovalOfCachedName, "ReusedSnapshotName": testReusedSnapshotName,
	"RenameDeletesOnlyOtherType": testRenameDeletesOnlyOtherType, "CopyAfterRemoteAppend": testCopyAfterRemoteAppend,
	"LockExpiresRemovedNames": testLockExpiresRemovedNames, "OpenBesideChangeOfMode": testOpenBesideChangeOfMode,
	"CopyAfterAppendsOfTwoMounts": testCopyAfterAppendsOfTwoMounts, "RepeatedCallReadsAgain": testRepeatedCallReadsAgain,
	"OpenAfterScanIsCurrent": testOpenAfterScanIsCurrent, "ChangeAboveKnownDirectory": testChangeAboveKnownDirectory,
	"ScanKeepsDirectoryHidden": testScanKeepsDirectoryHidden, "DeletionOfListedNameBeforeRename": testDeletionOfListedNameBeforeRename,
	"CreationThroughLink": testCreationThroughLink, "RemovalOfLookedUpName": testRemovalOfLookedUpName,
	"ChangeBeforeFirstPage": testChangeBeforeFirstPage, "ReopeningAfterScan": testReopeningAfterScan, "EvictionOfNames": testEvictionOfNames,
}

func (m *mount) listNames(directory string) (names []string) {
	m.t.Helper()
	entries, err := os.ReadDir(m.getPath(directory))
	require.NoError(m.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func (m *mount) appendText(name, text string) {
	m.t.Helper()
	file := m.openFile(name, os.O_WRONLY|os.O_APPEND)
	writeText(m.t, file, text)
	require.NoError(m.t, file.Close())
}

func testOpenAfterListingAndAppend(t *testing.T, f *fixture) {
	for name, flags := range map[string]int{"read": os.O_RDONLY, "updated": os.O_RDWR} {
		f.PutFile(name, []byte("first"))
		f.first.requireFile(name, "first")
		f.first.listNames(".")
		f.second.appendText(name, ",second")
		require.Equal(t, "first,second", readStart(f.first.openFile(name, flags)))
	}

	follower := f.first.openFile("read", os.O_RDONLY)
	mapping, err := unix.Mmap(int(follower.Fd()), 0, len("first,second"), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	require.Equal(t, "first,second", string(mapping))
	require.NoError(t, unix.Munmap(mapping))
	f.second.appendText("read", ",third")
	waitUntil(t, func() bool { return readStart(follower) == "first,second,third" })
}

// testOpenBesideStat makes the kernel drop the attributes of lookups, because other replies overtake them.
func testOpenBesideStat(t *testing.T, f *fixture) {
	f.PutFile("log", nil)
	var pollers errgroup.Group
	var isDone atomic.Bool
	for range 3 {
		pollers.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				_, err = os.Stat(f.first.getPath("log"))
			}
			return err
		})
	}
	defer func() {
		isDone.Store(true)
		require.NoError(t, pollers.Wait())
	}()
	for size := 1; size <= 300; size++ {
		f.second.appendText("log", "x")
		require.Equal(t, strings.Repeat("x", size), f.first.readFile("log"))
	}
}

func testOpenOfReplacedLink(t *testing.T, f *fixture) {
	f.PutFile("v1", []byte("old"))
	f.PutFile("v2", []byte("new"))
	require.Equal(t, []string{"v1", "v2"}, f.first.listNames("."))
	for name, creator := range map[string]*mount{"created": f.first, "listed": f.second} {
		require.NoError(t, os.Symlink("v2", f.second.getPath("temporary")))
		require.NoError(t, os.Symlink("v1", creator.getPath(name)))
		if creator == f.second {
			f.first.listNames(".")
		}
		f.first.requireFile(name, "old")
		require.NoError(t, os.Rename(f.second.getPath("temporary"), f.second.getPath(name)))
		f.first.requireFile(name, "new")
	}
}

// testOpenWithoutLookup reaches a node as the open of a bind-mounted file does.
func testOpenWithoutLookup(t *testing.T, f *fixture) {
	f.PutFile("settings", []byte("original"))
	path := fmt.Sprint("/proc/self/fd/", f.first.openFile("settings", unix.O_PATH).Fd())
	readContent := func() (string, error) {
		// A child between its fork and its exec would keep the file open.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		content, err := os.ReadFile(path)
		return string(content), err
	}
	for _, expected := range []string{"longer content", "short", "equal"} {
		f.second.writeFile("settings", expected)
		// The kernel releases the previous handle after its close has returned. Until then the node keeps its version.
		waitUntil(t, func() bool {
			content, err := readContent()
			if err != nil {
				require.ErrorIs(t, err, syscall.ESTALE)
				return false
			}
			require.Equal(t, expected, content)
			return true
		})
	}
	f.second.writeFile("settings", "seen by stat")
	waitUntil(t, func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() == int64(len("seen by stat"))
	})

	reader, err := os.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	f.second.writeFile("settings", "later")
	_, err = readContent()
	require.ErrorIs(t, err, syscall.ESTALE, "the node has the version of an open handle")
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "seen by stat", string(content))
}

func testRenameToOwnName(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	f.PutFile("cut.edl", []byte("original"))
	// A blocked rename in the test's own process could not be ended.
	f.first.requireScript(fmt.Sprintf(`exec python3 -c 'import os, pathlib
os.listdir(); pathlib.Path("%s").write_text("theirs"); os.rename("cut.edl", "cut.edl")'`, f.second.getPath("cut.edl")))
	f.first.requireFile("cut.edl", "theirs")
}

func testRemovalOfCachedName(t *testing.T, f *fixture) {
	f.PutFile("latest", nil)
	require.NoError(t, os.Symlink("target", f.second.getPath("link")))
	f.first.listNames(".")
	require.NoError(t, os.Rename(f.second.getPath("link"), f.second.getPath("latest")))
	require.NoError(t, syscall.Unlink(f.first.getPath("latest")))
	require.Empty(t, f.second.listNames("."))
}

// testRenameDeletesOnlyOtherType reads the history, as the change feed does.
func testRenameDeletesOnlyOtherType(t *testing.T, f *fixture) {
	f.first.requireScript("echo a >cut; sed -i s/a/b/ cut; ln -s target link; mv -T link cut; echo c >file; mv -T file cut")
	f.second.requireFile("cut", "c\n")
	var deletedPaths []string
	for record, err := range f.Log(t.Context()) {
		require.NoError(t, err)
		for _, operation := range record.Operations {
			for _, change := range operation.Changes {
				if change.Kind == "delete" {
					deletedPaths = append(deletedPaths, change.Path)
				}
			}
		}
	}
	require.ElementsMatch(t, []string{"cut", "cut.rclonelink"}, deletedPaths)
}

func testReusedSnapshotName(t *testing.T, f *fixture) {
	for _, content := range []string{"first", "second", "third"} {
		f.createSnapshot(t, "latest", content)
		f.first.requireFile(".snapshots/latest/shots/file", content)
		_, err := f.DeleteSnapshot(t.Context(), "latest")
		require.NoError(t, err)
	}
}

func TestUnavailableFileBlocksOnlyItsReads(t *testing.T) {
	c := startCluster(t)
	f := newFixture(t, c, "--timeout", "20s")
	c.WaitHealthy()
	c.MustRun("repair", "pause")
	c.Kill("node-0", "node-1", "node-2")
	f.PutFile("degraded", []byte(makeText("degraded", 50_000)))
	f.PutFile("large", []byte(makeText("large", 2<<20)))
	c.Start("node-0", "node-1", "node-2")
	c.WaitReady("node-0", "node-1", "node-2")
	// The version at which the reader has opened the file is pruned, but the file stays current.
	reader := f.startMount("--timeout", "6s", f.GetName()).startShell()
	require.Empty(t, reader.runCommand("exec 3<large"))
	opened, err := f.GetSummary(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	waitUntil(t, func() bool {
		f.PutFile("probe", nil)
		summary, err := f.GetSummary(t.Context())
		return err == nil && summary.OldestVersion > opened.Version
	})
	c.Kill("node-7", "node-8", "node-9")
	waitUntil(t, func() bool {
		_, err := f.PutBytes(t.Context(), "probe", nil, client.PutOptions{})
		return err == nil
	})
	require.Equal(t, "50000\n", f.first.requireScript("stat -c %s degraded; : <degraded; unlink degraded"))
	f.RequireAbsent("degraded")
	// Unlike cat, dd calls no fstat, which would read the file at a later version.
	require.Contains(t, reader.runCommand("dd bs=4096 of=/dev/null <&3"), "Input/output error")
}

func testCopyAfterRemoteAppend(t *testing.T, f *fixture) {
	f.second.writeFile("log", "first,")
	log := f.second.openFile("log", os.O_WRONLY|os.O_APPEND)
	writeText(t, log, "second")
	f.first.listNames(".")
	require.NoError(t, log.Close())
	source, err := unix.Open(f.first.getPath("log"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(source)
	target := f.first.openFile("copy", os.O_WRONLY|os.O_CREATE)
	_, err = unix.CopyFileRange(source, nil, int(target.Fd()), nil, 1<<20, 0)
	require.NoError(t, cmp.Or(err, target.Close()))
	f.RequireFile("copy", []byte("first,second"))
}

func testCopyAfterAppendsOfTwoMounts(t *testing.T, f *fixture) {
	f.second.writeFile("log", "first,")
	log := f.second.openFile("log", os.O_WRONLY|os.O_APPEND)
	writeText(t, log, "second,")
	f.first.listNames(".")
	require.NoError(t, log.Close())
	// os.OpenFile would ask for the size.
	appender, err := unix.Open(f.first.getPath("log"), unix.O_WRONLY|unix.O_APPEND|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	_, err = unix.Write(appender, []byte("third"))
	require.NoError(t, cmp.Or(err, unix.Close(appender)))
	source, err := unix.Open(f.first.getPath("log"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(source)
	readCount, err := unix.Sendfile(int(openFIFO(t).Fd()), source, nil, 100)
	require.NoError(t, err)
	require.Equal(t, len("first,second,third"), readCount)
}

func testLockExpiresRemovedNames(t *testing.T, f *fixture) {
	f.PutFile("lock", nil)
	lock := f.first.openFile("lock", os.O_RDONLY)
	f.first.writeFile("file", "job")
	require.NoError(t, os.Mkdir(f.first.getPath("directory"), 0o755))
	require.NoError(t, cmp.Or(os.Remove(f.second.getPath("file")), os.Remove(f.second.getPath("directory")), lockFile(lock, unix.LOCK_EX)))
	require.ErrorIs(t, unix.Access(f.first.getPath("file"), unix.F_OK), unix.ENOENT)
	require.ErrorIs(t, unix.Stat(f.first.getPath("directory"), new(unix.Stat_t)), unix.ENOENT)
}

// testOpenBesideChangeOfMode changes the mode without a pause, so that some changes fall between the read of an open and its reply.
func testOpenBesideChangeOfMode(t *testing.T, f *fixture) {
	f.second.writeFile("file", "0")
	for index := range 30 {
		earlier := f.first.openFile("file", os.O_RDONLY)
		var isDone atomic.Bool
		var changes errgroup.Group
		changes.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = earlier.Chmod(0o644)
			}
			return err
		})
		f.second.writeFile("file", fmt.Sprint(index))
		content, err := os.ReadFile(f.first.getPath("file"))
		isDone.Store(true)
		require.NoError(t, cmp.Or(err, changes.Wait(), earlier.Close()))
		require.Equal(t, fmt.Sprint(index), string(content))
	}
}

// testStatAfterListing makes each stat in a new process, as an editor that starts does.
func testStatAfterListing(t *testing.T, f *fixture) {
	for name, change := range map[string]string{
		"overwritten": "printf longer >$name", "appended": "printf ing >>$name", "replaced": "printf longer >new; mv new $name",
	} {
		f.PutFile(name, []byte("old"))
		script := fmt.Sprintf("name=%s; ls -l >/dev/null; (cd %s; %s); stat -c %%s $name", name, f.second.directory, change)
		require.Equal(t, "6\n", f.first.requireScript(script), name)
	}
	script := fmt.Sprintf("set *; (cd %s; for name; do printf x >$name; done); stat --printf %%s $@", f.second.directory)
	require.Equal(t, "111", f.first.requireScript(script))

	f.first.listNames(".")
	f.second.writeFile("overwritten", "in place")
	info, err := f.first.openFile("overwritten", unix.O_PATH).Stat()
	require.NoError(t, err)
	require.EqualValues(t, len("in place"), info.Size())
}

// testRepeatedCallReadsAgain repeats calls with equal registers, which only their lookups tell from one call.
func testRepeatedCallReadsAgain(t *testing.T, f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	path, err := unix.BytePtrFromString(f.first.getPath("a/b/job"))
	require.NoError(t, err)
	openFile := func(flags uintptr) syscall.Errno {
		descriptor, _, errno := unix.Syscall6(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(path)), flags|unix.O_CLOEXEC, 0o644, 0, 0)
		if errno == 0 {
			require.NoError(t, unix.Close(int(descriptor)))
		}
		return errno
	}
	for _, flags := range []uintptr{unix.O_RDONLY, unix.O_PATH, unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL} {
		for index := range 6 {
			isPresent := index%2 == 0
			expected := map[bool]syscall.Errno{false: unix.ENOENT}
			if flags&unix.O_EXCL != 0 {
				expected = map[bool]syscall.Errno{true: unix.EEXIST}
			}
			if isPresent {
				f.PutFile("a/b/job", []byte("queued"))
			} else {
				_, err := f.Delete(t.Context(), "a/b/job", client.DeleteOptions{})
				require.NoError(t, err)
				f.PutFile("a/b/", nil)
			}
			require.Equal(t, expected[isPresent], openFile(flags), "flags %#x, call %d", flags, index)
		}
	}
}

// testOpenAfterScanIsCurrent changes files that a page of the scan has. Only a further stat of that scan may be older.
func testOpenAfterScanIsCurrent(t *testing.T, f *fixture) {
	const fileCount = 40
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getName := func(index int) string { return fmt.Sprintf("frames/%02d", index) }
	for index := range fileCount {
		f.PutFile(getName(index), make([]byte, index))
	}
	f.PutFile("lock", nil)
	lock := f.first.openFile("lock", os.O_RDONLY)
	scanFiles := func() {
		for index := range fileCount - 5 {
			require.EqualValues(t, index, f.first.statFile(getName(index)).Size)
		}
	}
	scanFiles()
	f.PutFile(getName(35), []byte("new"))
	f.first.requireFile(getName(35), "new")
	f.first.writeFile(getName(36), "own")
	require.EqualValues(t, len("own"), f.first.statFile(getName(36)).Size)
	require.NoError(t, unix.Unlink(f.first.getPath(getName(37))))
	require.NoFileExists(t, f.first.getPath(getName(37)))

	scanFiles()
	f.PutFile(getName(38), []byte("locked"))
	require.NoError(t, lockFile(lock, unix.LOCK_SH))
	require.EqualValues(t, len("locked"), f.first.statFile(getName(38)).Size)
}

// testScanKeepsDirectoryHidden starts a page between the paths "shot" and "shot/", so it lists only the directory that the file hides.
func testScanKeepsDirectoryHidden(t *testing.T, f *fixture) {
	const fileCount = 20
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var names []string
	for index := fileCount; index > 0; index-- {
		names = append(names, fmt.Sprintf("%02d", index))
	}
	names = append(names, "02", "03", "shot.edl", "shot")
	for _, name := range append([]string{"shot/frame"}, names...) {
		f.PutFile(name, []byte("content"))
	}
	for _, name := range names {
		require.EqualValues(t, unix.S_IFREG, f.first.statFile(name).Mode&unix.S_IFMT, name)
	}
}

// testChangeAboveKnownDirectory changes directories that a deeper marker confirms without a read.
func testChangeAboveKnownDirectory(t *testing.T, f *fixture) {
	f.second.requireScript("mkdir -p a/b/c; printf first >a/b/c/file")
	readAfterExpiry := func(expected string) {
		time.Sleep(tree.CacheTimeout + pollInterval)
		f.first.requireFile("a/b/c/file", expected)
	}
	f.first.requireFile("a/b/c/file", "first")
	inode := f.first.statFile("a").Ino
	f.second.requireScript("chmod 700 a")
	readAfterExpiry("first")
	require.EqualValues(t, 0o700, f.first.statFile("a").Mode&0o777)

	// The deepest marker keeps its ID, and returns to its path in other directories.
	f.second.requireScript("mv a old; mkdir -p a/b; mv old/b/c a/b/c; printf other >a/b/sibling")
	readAfterExpiry("first")
	require.NotEqual(t, inode, f.first.statFile("a").Ino)
	f.first.requireFile("a/b/sibling", "other")
}

// See journal/bugs/mount-deletion-of-cached-name-hides-overlap.md.
func testDeletionOfListedNameBeforeRename(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("original"))
	f.first.writeFile("file.new", "ours")
	f.first.listNames(".")
	f.second.writeFile("file", "theirs")
	require.NoError(t, unix.Unlink(f.first.getPath("file")))
	require.ErrorIs(t, unix.Rename(f.first.getPath("file.new"), f.first.getPath("file")), unix.ESTALE)
	f.RequireFile("file", []byte("theirs"))
}

// testCreationThroughLink has a link whose target leads through a directory with the name of the new file.
func testCreationThroughLink(t *testing.T, f *fixture) {
	f.second.requireScript("mkdir -p shots/take/take; ln -s shots/take/take current")
	require.NoError(t, f.first.openFile("current/take", os.O_WRONLY|os.O_CREATE|os.O_EXCL).Close())
	f.RequireFile("shots/take/take/take", nil)
}

func testRemovalOfLookedUpName(t *testing.T, f *fixture) {
	for index, change := range []struct {
		script   string
		expected error
	}{
		{"printf new >$name", nil}, {"rm $name", unix.ENOENT}, {"ln -sf target $name", nil}, {"rm $name; mkdir $name", unix.EISDIR},
	} {
		name := fmt.Sprint("file-", index)
		f.PutFile(name, nil)
		f.first.statFile(name)
		f.second.requireScript("name=" + name + "; " + change.script)
		require.Equal(t, change.expected, unix.Unlink(f.first.getPath(name)), change.script)
	}
	require.Equal(t, []string{"file-3"}, f.second.listNames("."))
}

// testChangeBeforeFirstPage changes a directory after an open that has read its first page.
func testChangeBeforeFirstPage(t *testing.T, f *fixture) {
	f.PutFile("lock", nil)
	lock := f.first.openFile("lock", os.O_RDONLY)
	for name, change := range map[string]func(path string){
		"own": func(path string) { f.first.writeFile(path, "new") },
		"locked": func(path string) {
			f.PutFile(path, nil)
			require.NoError(t, cmp.Or(lockFile(lock, unix.LOCK_SH), lockFile(lock, unix.LOCK_UN)))
		},
	} {
		f.PutFile(name+"/", nil)
		directory := f.first.openFile(name, unix.O_DIRECTORY|unix.O_NONBLOCK)
		requireNames := func(expected ...string) {
			_, seekErr := directory.Seek(0, io.SeekStart)
			names, err := directory.Readdirnames(0)
			require.NoError(t, cmp.Or(seekErr, err))
			require.Equal(t, expected, names, name)
		}
		change(name + "/first")
		requireNames("first")
		f.PutFile(name+"/second", nil)
		requireNames("first", "second")
	}
}

// testReopeningAfterScan acts as Samba does for a listing and then a download, of a file that was replaced in between.
func testReopeningAfterScan(t *testing.T, f *fixture) {
	const fileCount = 40
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	openPath := func(index int) int {
		descriptor, err := unix.Open(f.first.getPath(fmt.Sprintf("%02d", index)), unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
		return descriptor
	}
	for index := range fileCount {
		f.PutFile(fmt.Sprintf("%02d", index), nil)
	}
	for index := range fileCount {
		openPath(index)
	}
	// The first download begins another sequence, and each later one follows an open.
	for index := range fileCount {
		f.PutFile(fmt.Sprintf("%02d", index), []byte("replaced"))
		content, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", openPath(index)))
		require.NoError(t, err)
		require.Equal(t, "replaced", string(content))
	}
}

func testEvictionOfNames(t *testing.T, f *fixture) {
	const limit, fileCount = 8, 100
	var puts errgroup.Group
	for index := range fileCount {
		puts.Go(func() error {
			_, err := f.PutBytes(t.Context(), fmt.Sprint("frames/", index), []byte("frame"), client.PutOptions{})
			return err
		})
	}
	require.NoError(t, puts.Wait())
	address := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	m := f.startMount("--cached-names", fmt.Sprint(limit), "--metrics-listen", address, f.GetName())
	unsaved := m.openFile("frames/0", os.O_RDWR)
	writeText(t, unsaved, "draft")
	require.Len(t, m.listNames("frames"), fileCount)
	// The kernel cannot drop a name before it has processed its reply. Only further names cause a second attempt.
	var addedCount int
	waitUntil(t, func() bool {
		addedCount++
		require.NoError(t, os.Symlink("0", m.getPath(fmt.Sprint("frames/link-", addedCount))))
		count := readGauge(address, "ostraka_mount_cached_names")
		return count > 0 && count <= 8*limit
	})
	m.requireFile("frames/1", "frame")
	m.requireFile("frames/0", "draft")
	require.NoError(t, unsaved.Close())
	f.RequireFile("frames/0", []byte("draft"))
}
