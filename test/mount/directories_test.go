//go:build linux

package mount

import (
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

var directoryTests = map[string]func(*testing.T, *fixture){
	"ReplacedWorkingDirectory": testReplacedWorkingDirectory, "PathThroughReplacedDirectory": testPathThroughReplacedDirectory,
	"RewrittenMarker": testRewrittenMarker, "RestoredDirectory": testRestoredDirectory, "SaveBelowLink": testSaveBelowLink,
	"DirectoryInodes": testDirectoryInodes, "DirectoryTimes": testDirectoryTimes, "SeekAfterDeletions": testSeekAfterDeletions,
	"LongestPaths": testLongestPaths, "RenameOfCachedDirectory": testRenameOfCachedDirectory,
	"ReturnedDirectory": testReturnedDirectory, "DirectoryReturnsByName": testDirectoryReturnsByName,
	"RefilledUnmarkedDirectory": testRefilledUnmarkedDirectory, "UnmarkedDirectoryOutlivesItsFiles": testUnmarkedDirectoryOutlivesItsFiles,
	"UnmarkedDirectoryWithoutHistory": testUnmarkedDirectoryWithoutHistory,
	"CreationInRefilledDirectory":     testCreationInRefilledDirectory,
	"CreationAfterOwnRestoration":     testCreationAfterOwnRestoration,
	"TimeOfLargeDirectory":            testTimeOfLargeDirectory,
	"DirectoryTimeFollowsOtherMount":  testDirectoryTimeFollowsOtherMount,
	"RefusedRenameStoresNoMarker":     testRefusedRenameStoresNoMarker, "RenameStoresMarkers": testRenameStoresMarkers,
}

// openDirectory returns a descriptor, which refers to the directory as a working directory does.
func (m *mount) openDirectory(name string) int {
	m.t.Helper()
	return int(m.openFile(name, os.O_RDONLY|unix.O_DIRECTORY).Fd())
}

func openAndClose(directory int, name string, flags int) error {
	descriptor, err := unix.Openat(directory, name, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func testReplacedWorkingDirectory(t *testing.T, f *fixture) {
	for name, c := range map[string]struct{ setup, subdirectory, replacement string }{
		"markers":      {"mkdir -p markers/current markers/next", "", "mv current previous; mv next current"},
		"no-markers":   {"", "", "mv current previous; mv next current"},
		"subdirectory": {"", "/pass", "mv current previous; mv next current"},
		"refilled":     {"mkdir -p refilled/current", "", "mv current previous"},
	} {
		f.second.requireScript(c.setup)
		current := name + "/current" + c.subdirectory
		f.PutFile(current+"/frame", []byte("obsolete"))
		f.PutFile(name+"/next"+c.subdirectory+"/frame", []byte("final"))
		directory := f.first.openDirectory(current)
		f.first.listNames(current)
		f.second.requireScript("cd " + name + "; " + c.replacement)
		if name == "refilled" {
			f.PutFile(current+"/frame", []byte("final"))
		}
		for index, err := range []error{
			unix.Unlinkat(directory, "frame", 0), unix.Renameat(directory, "frame", directory, "moved"), unix.Mkdirat(directory, "new", 0o755),
			openAndClose(directory, "frame", unix.O_WRONLY|unix.O_TRUNC), openAndClose(directory, "new", unix.O_WRONLY|unix.O_CREAT),
			openAndClose(directory, ".", unix.O_RDONLY), unix.Fchmod(directory, 0o700),
		} {
			require.ErrorIs(t, err, syscall.ESTALE, "%s, call %d", name, index)
		}
		require.Equal(t, []string{"frame"}, f.first.listNames(current))
		f.first.requireFile(current+"/frame", "final")
	}
}

// testPathThroughReplacedDirectory makes each call while the kernel has the name of the earlier directory cached.
func testPathThroughReplacedDirectory(t *testing.T, f *fixture) {
	for index, script := range []string{
		"cat out/file", "ls out | grep file", "cd out; cat file", "echo new >out/new", "mkdir out/new", "rm out/file", "mv out/file out/new",
		"chmod 700 out", "mv out moved; cat moved/file",
	} {
		for _, replacement := range []string{"mv out old; mv next out", "mv out old; ln -s next out"} {
			if script == "mkdir out/new" && strings.Contains(replacement, "ln") && os.Geteuid() != 0 {
				continue // The kernel does not repeat it after the lookup's ESTALE, and the mount may be unable to trace it.
			}
			parent := fmt.Sprint(index, "-", len(replacement))
			f.second.requireScript(fmt.Sprintf("mkdir -p %s/out %[1]s/next; echo final >%[1]s/next/file", parent))
			f.first.requireScript(fmt.Sprintf(`cd %s; ls out; (cd "%s"; %s); %s`, parent, f.second.getPath(parent), replacement, script))
			require.Empty(t, f.second.listNames(parent+"/old"), script)
		}
	}
}

// testRenameOfCachedDirectory lets the mount, but not the kernel, learn that the directory "a" has moved.
func testRenameOfCachedDirectory(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir a next; echo final >next/file")
	f.first.listNames(".")
	require.NoError(t, unix.Rename(f.second.getPath("a"), f.second.getPath("old")))
	f.first.statFile("old")
	require.NoError(t, unix.Rename(f.second.getPath("next"), f.second.getPath("a")))
	require.NoError(t, unix.Rename(f.first.getPath("a"), f.first.getPath("b")))
	f.first.requireFile("b/file", "final\n")
}

// testReturnedDirectory opens a file through a node that had lost its name.
func testReturnedDirectory(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir a")
	f.PutFile("a/file", []byte("old"))
	f.first.listNames(".")
	require.NoError(t, unix.Rename(f.second.getPath("a"), f.second.getPath("away")))
	f.first.statFile("away")
	require.NoError(t, unix.Rename(f.second.getPath("away"), f.second.getPath("a")))
	file := f.first.openFile("a/file", os.O_WRONLY)
	require.NoError(t, unix.Rename(f.first.getPath("a"), f.first.getPath("b")))
	writeText(t, file, "new")
	require.NoError(t, file.Close())
	f.RequireFile("b/file", []byte("new"))
}

func testRewrittenMarker(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir stored")
	f.PutFile("implicit/file", nil)
	for _, name := range []string{"stored", "implicit"} {
		directory := f.first.openDirectory(name)
		for round := range 2 {
			f.PutFile(name+"/", nil)
			f.PutFile(name+"/", nil)
			require.NoError(t, os.Chmod(f.second.getPath(name), 0o750))
			if round == 1 {
				f.first.listNames(".")
			}
			require.NoError(t, unix.Mkdirat(directory, fmt.Sprint(round), 0o755), name)
		}
	}
}

func testRestoredDirectory(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir -p a/b")
	directory, file := f.first.openDirectory("a/b"), f.first.openFile("a/b/first", os.O_WRONLY|os.O_CREATE)
	writeText(t, file, "first")
	f.second.requireScript("rm -r a")
	require.NoError(t, file.Close())
	require.NoError(t, unix.Renameat(directory, "first", directory, "renamed"))
	f.second.requireFile("a/b/renamed", "first")

	file = f.first.openFile("a/b/second", os.O_WRONLY|os.O_CREATE)
	writeText(t, file, "second")
	f.second.requireScript("rm -r a; mkdir -p a/b")
	require.NoError(t, file.Close())
	f.second.requireFile("a/b/second", "second")
}

func testSaveBelowLink(t *testing.T, f *fixture) {
	for _, mode := range []string{"reject", "last-writer-wins"} {
		if mode != "reject" {
			f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", mode)
		}
		f.first.requireScript(fmt.Sprintf("mkdir -p %s/shots/a; echo old >%[1]s/shots/a/stored", mode))
		files := []*os.File{
			f.first.openFile(mode+"/shots/a/created", os.O_WRONLY|os.O_CREATE), f.first.openFile(mode+"/shots/a/stored", os.O_WRONLY|os.O_TRUNC),
		}
		f.second.requireScript("cd " + mode + "; mv shots archive; ln -s archive shots")
		for _, file := range files {
			writeText(t, file, "frame")
			require.ErrorIs(t, file.Close(), syscall.ESTALE)
		}
		require.Equal(t, []string{"frame", "frame"}, readMatchingFiles(t, f.second.getPath(mode+"/*.conflict-*")))
	}
}

func testDirectoryInodes(t *testing.T, f *fixture) {
	f.PutFile("render/frame", nil)
	inode := f.second.statFile("render").Ino
	for generation := range 3 {
		f.first.requireScript(fmt.Sprint("mv render render.v", generation))
		if generation == 0 {
			require.Equal(t, []uint64{inode, inode}, []uint64{f.first.statFile("render.v0").Ino, f.second.statFile("render.v0").Ino})
		}
		f.PutFile("render/frame", nil)
	}
	for _, m := range []*mount{f.first, f.second, f.startMount(f.GetName())} {
		waitUntil(t, func() bool { return m.requireScript("stat -c %i render* | sort -u | wc -l") == "4\n" })
	}
}

func testDirectoryTimes(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir directory")
	path, explicit := f.first.getPath("directory"), time.Unix(1000, 0)
	for _, script := range []string{
		"echo a >directory/a", "mv directory/a directory/b", "mv directory/b b", "mv b directory/b", "rm directory/b",
		"mkdir directory/c", "rmdir directory/c", "ln -s a directory/d",
	} {
		require.NoError(t, os.Chtimes(path, explicit, explicit))
		before := f.first.statFile("directory")
		require.Equal(t, explicit.Unix(), before.Mtim.Sec)
		f.first.requireScript(script)
		require.Greater(t, f.first.statFile("directory").Mtim.Sec, explicit.Unix(), script)
	}
	later := explicit.Add(time.Hour)
	require.NoError(t, os.Chtimes(f.second.getPath("directory"), later, later))
	waitUntil(t, func() bool { return f.first.statFile("directory").Mtim.Sec == later.Unix() })
}

func testSeekAfterDeletions(t *testing.T, f *fixture) {
	batch := f.NewBatch()
	for index := range 2100 {
		require.NoError(t, batch.Put(t.Context(), fmt.Sprintf("frames/%04d", index), strings.NewReader(""), client.PutOptions{}))
	}
	_, err := batch.Commit(t.Context())
	require.NoError(t, err)
	directory := f.first.openDirectory("frames")
	readNames := func(bufferSize int) []string {
		buffer := make([]byte, bufferSize)
		size, err := unix.Getdents(directory, buffer)
		require.NoError(t, err)
		_, _, names := unix.ParseDirent(buffer[:size], -1, nil)
		return names
	}
	readRemainingNames := func() (names []string) {
		for page := readNames(4096); len(page) > 0; page = readNames(4096) {
			names = append(names, page...)
		}
		return names
	}
	leadingNames := append(readNames(512), readNames(512)...)
	require.NotEmpty(t, leadingNames)
	offset, err := unix.Seek(directory, 0, io.SeekCurrent)
	require.NoError(t, err)
	expected := readRemainingNames()
	require.Len(t, expected, 2100-len(leadingNames))
	for _, name := range leadingNames {
		require.NoError(t, unix.Unlinkat(directory, name, 0))
	}
	_, err = unix.Seek(directory, offset, io.SeekStart)
	require.NoError(t, err)
	require.Equal(t, expected, readRemainingNames())
}

// testLongestPaths has paths that leave no space for the suffix of a link.
func testLongestPaths(t *testing.T, f *fixture) {
	parent := strings.Repeat(strings.Repeat("d", 250)+"/", 16)
	f.PutFile(parent+strings.Repeat("f", client.MaxPathLength-len(parent)), []byte("content"))
	f.PutFile(parent+strings.Repeat("s", client.MaxPathLength-len(parent)-2)+"/f", []byte("content"))
	require.Equal(t, "contentcontent", f.first.requireScript("find . -type f -execdir cat {} +"))
	require.Empty(t, f.first.requireScript("rm -r d*; ls"))
}

func testDirectoryTimeFollowsOtherMount(t *testing.T, f *fixture) {
	f.second.requireScript("mkdir changed unchanged; touch changed/old unchanged/file")
	for directory, script := range map[string]string{".": "touch new", "changed": "mv changed/old changed/new"} {
		f.first.listNames(directory)
		f.first.listNames("unchanged")
		before, unchanged := f.first.statFile(directory).Mtim, f.first.statFile("unchanged").Mtim
		f.second.requireScript("echo content >unchanged/file; " + script)
		waitUntil(t, func() bool { return f.first.statFile(directory).Mtim != before })
		f.first.listNames("unchanged")
		require.Equal(t, unchanged, f.first.statFile("unchanged").Mtim)
	}
}

// testTimeOfLargeDirectory changes the second page of a listing.
func testTimeOfLargeDirectory(t *testing.T, f *fixture) {
	const nameCount, batchSize = 2100, 700
	for first := 0; first < nameCount; first += batchSize {
		batch := f.NewBatch()
		for index := range batchSize {
			require.NoError(t, batch.Put(t.Context(), fmt.Sprintf("frames/%04d", first+index), strings.NewReader(""), client.PutOptions{}))
		}
		_, err := batch.Commit(t.Context())
		require.NoError(t, err)
	}
	f.PutFile("small/old", nil)
	f.first.listNames("frames")
	before := f.first.statFile("frames").Mtim
	for index, name := range []string{"elsewhere", "frames/0000", "frames/new"} {
		f.PutFile(name, []byte("content"))
		// A directory that is listed later shows when the kernel's cache has expired.
		f.first.listNames("small")
		clock := f.first.statFile("small").Mtim
		f.PutFile(fmt.Sprint("small/", index), nil)
		waitUntil(t, func() bool { return f.first.statFile("small").Mtim != clock })
		require.Equal(t, name == "frames/new", f.first.statFile("frames").Mtim != before, name)
	}
}
