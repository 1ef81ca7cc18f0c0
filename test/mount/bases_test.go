//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// baseTests run on the cluster of TestConflicts.
var baseTests = map[string]func(*testing.T, *fixture){
	"RepeatedTruncate": testRepeatedTruncate, "RepeatedRename": testRepeatedRename,
}

// testRepeatedTruncate and testRepeatedRename need the mount to refuse the kernel's repetition of a call after ESTALE.
func testRepeatedTruncate(t *testing.T, f *fixture) {
	requirePrograms(t, "perl")
	f.PutFile("file", []byte("original"))
	f.first.requireScript("cat file")
	f.PutFile("file", []byte("theirs"))
	output, _ := f.first.runScript(`LC_ALL=C perl -e 'truncate("file", 4) or die $!'`)
	require.Contains(t, output, "Stale file handle")
	f.RequireFile("file", []byte("theirs"))
	require.Len(t, f.second.readConflictCopies(), 1)
}

func testRepeatedRename(t *testing.T, f *fixture) {
	temporary := f.first.openFile("temporary", os.O_WRONLY|os.O_CREATE)
	writeText(t, temporary, "ours")
	f.PutFile("temporary", []byte("theirs"))
	require.ErrorIs(t, os.Rename(temporary.Name(), f.first.getPath("file")), syscall.ESTALE)
	f.RequireAbsent("file")
	f.RequireFile("temporary", []byte("theirs"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
}

func testEvictedAllocation(t *testing.T, f *fixture) {
	m, name := f.startMount("--all"), f.GetName()+"/file"
	f.PutFile("file", []byte("original"))
	m.requireFile(name, "original")
	// A remount evicts the unused names of one file system, as a lack of memory does.
	require.NoError(t, unix.Mount("", m.directory, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, ""))
	f.PutFile("file", []byte("theirs"))
	require.ErrorIs(t, saveInPlace(m.getPath(name), "ours"), syscall.ESTALE)
	f.RequireFile("file", []byte("theirs"))
}
