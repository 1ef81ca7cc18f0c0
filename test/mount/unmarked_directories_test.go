//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

func testRefilledUnmarkedDirectory(t *testing.T, f *fixture) {
	renameByClient := func(name string) {
		_, err := f.RenamePrefix(t.Context(), name+"/", name+".old/", client.RenamePrefixOptions{})
		require.NoError(t, err)
	}
	for name, rename := range map[string]func(string){
		"by-mount": func(name string) { f.second.requireScript("mv " + name + " " + name + ".old") }, "by-client": renameByClient,
		"after-put": func(name string) {
			for range 12 {
				f.PutFile(name+"/pass/frame", []byte("again"))
			}
			renameByClient(name)
		},
	} {
		f.PutFile(name+"/pass/frame", []byte("obsolete"))
		directory := f.first.openDirectory(name + "/pass")
		// The kernel then sends the first unlink without a lookup.
		f.first.listNames(name + "/pass")
		rename(name)
		f.PutFile(name+"/pass/frame", []byte("final"))
		for index, err := range []error{
			unix.Unlinkat(directory, "frame", 0), unix.Renameat(directory, "frame", directory, "moved"),
			openAndClose(directory, "frame", unix.O_WRONLY|unix.O_TRUNC), openAndClose(directory, ".", unix.O_RDONLY),
		} {
			require.ErrorIs(t, err, syscall.ESTALE, "%s, call %d", name, index)
		}
		f.first.requireFile(name+"/pass/frame", "final")
		require.NoError(t, openAndClose(f.first.openDirectory(name+"/pass"), "frame", unix.O_RDONLY))
	}
}

func testCreationInRefilledDirectory(t *testing.T, f *fixture) {
	for name, create := range map[string]func(directory int, path string) error{
		"exclusive": func(directory int, path string) error {
			return openAndClose(directory, path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
		},
		"open": func(directory int, path string) error {
			return openAndClose(directory, path, unix.O_WRONLY|unix.O_CREAT)
		},
		"mkdir":   func(directory int, path string) error { return unix.Mkdirat(directory, path, 0o755) },
		"symlink": func(directory int, path string) error { return unix.Symlinkat("frame", directory, path) },
		"rename": func(directory int, path string) error {
			f.first.writeFile("source", "moved")
			return unix.Renameat(unix.AT_FDCWD, f.first.getPath("source"), directory, path)
		},
	} {
		refill := func(path string) (directory int) {
			f.PutFile(path+"/frame", nil)
			directory = f.first.openDirectory(path)
			_, err := f.RenamePrefix(t.Context(), path+"/", path+".old/", client.RenamePrefixOptions{})
			require.NoError(t, err)
			f.PutFile(path+"/frame", nil)
			return directory
		}
		require.ErrorIs(t, create(refill(name), "notes"), syscall.ESTALE, name)
		require.Equal(t, []string{"frame"}, f.second.listNames(name))

		// The kernel has cached the first directory, and repeats a call by path.
		refill(name + "-by-path")
		require.NoError(t, create(unix.AT_FDCWD, f.first.getPath(name+"-by-path/notes")), name)
	}
}

// testCreationAfterOwnRestoration renames a job's directory during one save, which restores that directory for the next one.
func testCreationAfterOwnRestoration(t *testing.T, f *fixture) {
	f.PutFile("render/frame-0", nil)
	directory, file := f.first.openDirectory("render"), f.first.openFile("render/frame-1", os.O_WRONLY|os.O_CREATE)
	_, err := f.RenamePrefix(t.Context(), "render/", "render.old/", client.RenamePrefixOptions{})
	require.NoError(t, err)
	writeText(t, file, "1")
	require.NoError(t, file.Close())
	require.NoError(t, openAndClose(directory, "frame-2", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL))
	f.RequireFile("render/frame-2", nil)
}

// testUnmarkedDirectoryOutlivesItsFiles replaces all files, in each way but a rename by another machine.
func testUnmarkedDirectoryOutlivesItsFiles(t *testing.T, f *fixture) {
	f.PutFile("a/spool/job-0", nil)
	directory := f.first.openDirectory("a/spool")
	for index := 1; index <= 4; index++ {
		f.PutFile(fmt.Sprint("a/spool/job-", index), nil)
		f.Cluster.MustRun("rm", fmt.Sprint(f.GetName(), "/a/spool/job-", index-1))
	}
	require.NoError(t, openAndClose(directory, "job-4", unix.O_RDONLY))
	for range 40 {
		f.PutFile("a/spool/job-4", []byte("again"))
	}
	require.NoError(t, openAndClose(directory, "job-4", unix.O_RDONLY))
	f.Cluster.MustRun("rm", f.GetName()+"/a/spool/job-4")
	f.PutFile("a/spool/job-5", nil)
	require.NoError(t, openAndClose(directory, "job-5", unix.O_RDONLY))
	require.NoError(t, unix.Rename(f.first.getPath("a"), f.first.getPath("b")))
	require.NoError(t, unix.Unlinkat(directory, "job-5", 0))
}

func testUnmarkedDirectoryWithoutHistory(t *testing.T, f *fixture) {
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	f.PutFile("a/file", []byte(makeText("original", 1<<20)))
	probe, err := f.Open(t.Context(), "a/file")
	require.NoError(t, err)
	defer probe.Close()
	directory, file := f.first.openDirectory("a"), f.first.openFile("a/file", os.O_WRONLY|os.O_TRUNC)
	writeText(t, file, "ours")
	require.NoError(t, file.Close())
	isProbePruned := func() bool {
		_, err := probe.ReadAt(make([]byte, 1), 0)
		return errors.Is(err, client.ErrVersionPruned)
	}
	waitUntil(t, isProbePruned)
	require.NoError(t, openAndClose(directory, "file", unix.O_RDONLY))

	// After a put, nothing shows that the directory has stayed. Only a removal is refused, and not by path.
	f.PutFile("a/file", []byte(makeText("pruned", 1<<20)))
	probe, err = f.Open(t.Context(), "a/file")
	require.NoError(t, err)
	defer probe.Close()
	f.PutFile("a/file", []byte("theirs"))
	waitUntil(t, isProbePruned)
	require.NoError(t, openAndClose(directory, "file", unix.O_RDONLY))
	require.ErrorIs(t, unix.Unlinkat(directory, "file", 0), syscall.ESTALE)
	f.first.requireFile("a/file", "theirs")
	require.NoError(t, unix.Unlink(f.first.getPath("a/file")))
}

func testDirectoryReturnsByName(t *testing.T, f *fixture) {
	f.second.requireScript("mkdir a; printf old >a/file")
	file := f.first.openFile("a/file", os.O_RDWR)
	require.NoError(t, unix.Rename(f.second.getPath("a"), f.second.getPath("moved")))
	waitUntil(t, func() bool { return unix.Stat(f.first.getPath("a"), new(unix.Stat_t)) != nil })
	require.NoError(t, unix.Rename(f.second.getPath("moved"), f.second.getPath("a")))
	require.NoError(t, unix.Rename(f.first.getPath("a"), f.first.getPath("final")))
	writeText(t, file, "new")
	require.NoError(t, file.Close())
	f.RequireFile("final/file", []byte("new"))
}

func testRefusedRenameStoresNoMarker(t *testing.T, f *fixture) {
	parent := "long/" + strings.Repeat(strings.Repeat("d", 250)+"/", 16)
	for _, path := range []string{parent + strings.Repeat("f", client.MaxPathLength-len(parent)), "a/b/file", "full/file", "c/file"} {
		f.PutFile(path, []byte("old"))
	}
	require.ErrorIs(t, unix.Rename(f.first.getPath("long"), f.first.getPath("longer")), unix.ENAMETOOLONG)
	require.ErrorIs(t, unix.Rename(f.first.getPath("a/b"), f.first.getPath("full")), unix.ENOTEMPTY)
	f.first.requireFile("c/file", "old")
	f.PutFile("c/file", []byte("theirs"))
	require.ErrorIs(t, unix.Rename(f.first.getPath("c/file"), f.first.getPath("moved")), unix.ESTALE)
	for _, marker := range []string{"long/", "a/", "a/b/", "c/"} {
		f.RequireAbsent(marker)
	}
}

func testRenameStoresMarkers(t *testing.T, f *fixture) {
	for _, path := range []string{"a/b/file", "c/file", "prefix/file", "empty/"} {
		f.PutFile(path, nil)
	}
	parent, source, replaced := f.first.openDirectory("a"), f.first.openDirectory("a/b"), f.second.openDirectory("empty")
	inodes := []uint64{f.first.statFile("a").Ino, f.first.statFile("a/b").Ino}
	require.NoError(t, unix.Rename(f.first.getPath("a/b"), f.first.getPath("empty")))
	require.ErrorIs(t, unix.Unlinkat(replaced, "file", 0), unix.ESTALE)
	require.NoError(t, errors.Join(unix.Mkdirat(parent, "new", 0o755), unix.Renameat(source, "file", source, "moved")))
	for _, m := range []*mount{f.first, f.second} {
		m.openDirectory("empty") // A stat alone may be 1 s old.
		require.Equal(t, inodes, []uint64{m.statFile("a").Ino, m.statFile("empty").Ino})
	}
	require.NoError(t, unix.Rename(f.first.getPath("c/file"), f.first.getPath("moved")))
	for _, path := range []string{"a/", "c/", "empty/", "empty/moved"} {
		f.RequireFile(path, nil)
	}

	m := f.startMount(f.GetName() + "/prefix")
	f.PutFile("prefix/", nil)
	require.NoError(t, unix.Rename(m.getPath("file"), m.getPath("moved")))
}
