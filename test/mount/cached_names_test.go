//go:build linux

package mount

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// testOpenDuringOwnChange overlaps an open with a commit that succeeds on any version of the file.
func testOpenDuringOwnChange(t *testing.T, f *fixture) {
	for index := range 40 {
		name := fmt.Sprint(index)
		f.first.writeFile(name, "old")
		file := f.first.openFile(name, os.O_RDONLY)
		f.second.writeFile(name, "new")
		var change errgroup.Group
		change.Go(func() error { return file.Chmod(0o600) })
		for range index % 4 {
			require.NoFileExists(t, f.first.getPath("absent"))
		}
		f.first.requireFile(name, "new")
		require.NoError(t, change.Wait())
		require.NoError(t, file.Close())
	}
}

// testOpenAfterUnrepeatedOpen lets the kernel's repetition of an open end at its lookup.
func testOpenAfterUnrepeatedOpen(t *testing.T, f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	names := []string{"a", "b", "c", "d", "e"}
	for _, name := range names {
		f.PutFile(name, []byte("old"))
	}
	f.first.writeFile("replaced", "old")
	require.NoError(t, os.Remove(f.second.getPath("replaced")))
	require.NoError(t, os.Mkdir(f.second.getPath("replaced"), 0o755))
	_, err := os.ReadFile(f.first.getPath("replaced"))
	require.ErrorIs(t, err, syscall.EISDIR)
	for _, name := range names {
		f.first.statFile(name)
	}
	f.PutFile("e", []byte("new"))
	f.first.requireFile("e", "new")
}
