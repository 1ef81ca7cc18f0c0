//go:build linux

package mount

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// In these tests, the first mount sees none of its callers.

// saveWithoutFork keeps another test's child from closing an inherited descriptor, which would make that child the saver.
func saveWithoutFork(method, path, content string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return saveMethods[method](path, content)
}

func testHiddenViewerAdvancesNoEditor(t *testing.T, f *fixture) {
	f.first = f.startIsolatedMount()
	for method, save := range saveMethods {
		name := method + "/cut.edl"
		f.loadFile(name)
		f.PutFile(name, []byte("theirs"))
		require.Equal(t, "theirs", f.first.requireScript("cat "+name))
		for range 2 {
			require.ErrorIs(t, save(f.first.getPath(name), "ours"), syscall.ESTALE, method)
			f.RequireFile(name, []byte("theirs"))
		}
		f.first.requireFile(name, "theirs")
		require.NoError(t, saveWithoutFork(method, f.first.getPath(name), "merged"), method)
		f.RequireFile(name, []byte("merged"))
	}
}

func testHiddenProcessSavesAfterReload(t *testing.T, f *fixture) {
	f.first = f.startIsolatedMount()
	for _, method := range []string{"InPlace", "RenameOver", "OpenForUpdate"} {
		name := method + "/cut.edl"
		f.loadFile(name)
		f.PutFile(name, []byte("draft"))
		f.first.requireFile(name, "draft")
		// The reload may have been a viewer's, until a conflict has been reported.
		require.ErrorIs(t, saveMethods[method](f.first.getPath(name), "merged"), syscall.ESTALE, method)
		f.first.requireFile(name, "draft")
		require.NoError(t, saveWithoutFork(method, f.first.getPath(name), "merged"), method)

		// Another program's save leaves the editor outdated.
		f.PutFile(name, []byte("their draft"))
		f.first.requireScript(fmt.Sprintf("for i in 1 2 3 4 5; do sed -i 's/ draft/s/' %s && break; done", name))
		require.ErrorIs(t, saveWithoutFork(method, f.first.getPath(name), "ours"), syscall.ESTALE, method)
		f.RequireFile(name, []byte("theirs"))
	}
}

// testHiddenEditorForksDuringSave lets a child close its copy of the editor's descriptor first.
// See journal/bugs/mount-hidden-editor-forks.md.
func testHiddenEditorForksDuringSave(t *testing.T, f *fixture) {
	f.first = f.startIsolatedMount()
	for _, save := range []struct{ name, writtenName, content string }{
		{"in-place", "in-place", "written"}, {"renamed", "temporary", "moved"}, {"truncated", "truncated", ""},
	} {
		f.loadFile(save.name)
		f.PutFile(save.name, []byte("their draft"))
		// Another program of the editor's user advances their shared base.
		f.first.requireScript(fmt.Sprintf("for i in 1 2 3 4 5; do sed -i 's/ draft/s/' %s && break; done", save.name))
		file := f.first.openFile(save.writtenName, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
		writeText(t, file, save.content)
		require.NoError(t, exec.Command("true").Run())
		err := file.Close()
		if save.writtenName != save.name {
			require.NoError(t, err)
			err = os.Rename(f.first.getPath(save.writtenName), f.first.getPath(save.name))
		}
		// A mere truncation is saved after the close has returned.
		if save.content != "" {
			require.ErrorIs(t, err, syscall.ESTALE, save.name)
		}
		waitUntil(t, func() bool { return slices.Contains(f.second.readConflictCopies(), save.content) })
		f.RequireFile(save.name, []byte("theirs"))
	}
}

func testHiddenProcessesSaveUnderLock(t *testing.T, f *fixture) {
	requirePrograms(t, "flock")
	mounts := []*mount{f.startIsolatedMount(), f.startIsolatedMount()}
	f.PutFile("counter", []byte("0"))
	for index := range 6 {
		mounts[index%2].requireScript("exec 9>>lock; flock 9; count=$(cat counter); printf $((count + 1)) >counter")
		f.RequireFile("counter", fmt.Append(nil, index+1))
	}

	// A lock from before the read protects nothing.
	f.first = mounts[0]
	require.NoError(t, lockFile(f.first.openFile("lock", os.O_RDONLY), syscall.LOCK_EX))
	f.loadFile("d/cut.edl")
	f.PutFile("d/cut.edl", []byte("theirs"))
	f.first.requireScript("cat d/cut.edl")
	f.requireRefusedSaves("d/cut.edl")
}

// testHiddenProcessClosesAfterRename repeats perl -pi, whose processes often get the lock owner of an earlier one.
func testHiddenProcessClosesAfterRename(t *testing.T, f *fixture) {
	requirePrograms(t, "perl")
	f.PutFile("counter", []byte("0"))
	f.startIsolatedMount().requireScript(`for i in $(seq 30); do perl -pi -e '$_++' counter; done`)
	f.RequireFile("counter", []byte("30"))
}

// testHiddenCopyOutAndBack repeats its commands, because only some runs give the second cp the lock owner of cat.
func testHiddenCopyOutAndBack(t *testing.T, f *fixture) {
	m, copyPath := f.startIsolatedMount(), t.TempDir()+"/copy"
	for index := range 20 {
		name := fmt.Sprint("file-", index)
		f.PutFile(name, []byte("original"))
		m.requireScript("cp " + name + " " + copyPath)
		f.PutFile(name, []byte("theirs"))
		m.requireScript("cat " + name + "; ! cp " + copyPath + " " + name)
		f.RequireFile(name, []byte("theirs"))
	}
}
