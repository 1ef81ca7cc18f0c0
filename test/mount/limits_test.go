//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine/content"
)

var limitTests = map[string]func(*testing.T, *fixture){"LongHoles": testLongHoles, "RenameBeyondPathLimit": testRenameBeyondPathLimit}

func testLongHoles(t *testing.T, f *fixture) {
	const distance = 128 << 20
	f.PutFile("image", []byte("x"))
	edit, err := f.Edit(t.Context(), "image")
	require.NoError(t, err)
	for index := range int64(content.MaxLongHoles) {
		_, err = edit.WriteAt([]byte("x"), (index+1)*distance)
		require.NoError(t, err)
	}
	_, err = edit.WriteAt([]byte("x"), distance/2)
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = edit.Commit(client.Condition{})
	require.NoError(t, err)

	file := f.first.openFile("image", os.O_WRONLY)
	writeTextAt(t, file, "before", 0)
	_, err = file.WriteAt([]byte("x"), distance/2)
	require.ErrorIs(t, err, syscall.EFBIG)
	require.Contains(t, f.first.readLog(), "limit of 24000 holes")
	writeTextAt(t, file, " and after", int64(len("before")))
	require.NoError(t, file.Close())
	require.Equal(t, "before and after", strings.TrimRight(readStart(f.second.openFile("image", os.O_RDONLY)), "\x00"))
}

func testRenameBeyondPathLimit(t *testing.T, f *fixture) {
	parent := "d/" + strings.Repeat(strings.Repeat("d", 250)+"/", 16)
	f.PutFile(parent+strings.Repeat("f", client.MaxPathLength-len(parent)-1), []byte("content"))
	require.NoError(t, os.Rename(f.first.getPath("d"), f.first.getPath("dd")))
	require.ErrorIs(t, os.Rename(f.first.getPath("dd"), f.first.getPath("ddd")), syscall.ENAMETOOLONG)
	require.Equal(t, "dd\ncontent", f.second.requireScript("ls; find . -type f -execdir cat {} +"))
}

func TestDeletionOnFullNodes(t *testing.T) {
	requireRoot(t)
	c := startCluster(t)
	var directories []string
	names := []string{"node-0", "node-1", "node-2", "node-3"}
	c.Kill(names...)
	for _, name := range names {
		directory, copyPath := c.GetProcess(name).DataDirectory, t.TempDir()
		require.NoError(t, exec.Command("cp", "-a", directory+"/.", copyPath).Run())
		skipUnless(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=120m"))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
		require.NoError(t, exec.Command("cp", "-a", copyPath+"/.", directory).Run())
		directories = append(directories, directory)
	}
	c.Start(names...)
	f := newFixture(t, c)
	for index := range 3 {
		f.PutFile(fmt.Sprint("render/frame", index), []byte("content"))
		f.PutFile(fmt.Sprint("render/shot/frame", index), []byte("content"))
	}
	c.WaitHealthy()
	for _, directory := range directories {
		// A node with less than 16 MiB is low on space.
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(directory, &usage))
		require.NoError(t, os.WriteFile(directory+"/filler", make([]byte, int64(usage.Bavail)*usage.Bsize-13<<20), 0o600))
	}
	waitUntil(t, func() bool { return errors.Is(saveInPlace(f.first.getPath("probe"), "probe"), syscall.ENOSPC) })
	require.NoError(t, os.Remove(f.first.getPath("render/frame0")))
	f.first.requireScript("rm -rf render")
	require.NoDirExists(t, f.second.getPath("render"))
}
