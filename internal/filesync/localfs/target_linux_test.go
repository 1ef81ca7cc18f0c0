package localfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/syscalltest"
)

func makeContent(text string, err error) Content {
	return Content{Write: func(output io.Writer) error {
		_, writeErr := io.WriteString(output, text)
		return errors.Join(writeErr, err)
	}}
}

// createTarget returns a Target whose file has the content "old", and which calls beforeRename after its last check.
func createTarget(t *testing.T, beforeRename func(path string)) (target *Target, trashPath string) {
	parent, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { parent.Close() })
	require.NoError(t, parent.WriteFile("file", []byte("old"), 0o600))
	target, trashPath = &Target{Parent: parent, Name: "file"}, t.TempDir()+"/file"
	target.Expected, err = StatFile(target.getPath("file"))
	require.NoError(t, err)
	target.ReserveTrash = func(...*plan.Local) (string, error) {
		beforeRename(target.getPath("file"))
		return trashPath, nil
	}
	return target, trashPath
}

func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

// runWithAndWithoutRenameFlags also runs check as on NFS.
func runWithAndWithoutRenameFlags(t *testing.T, check func(*testing.T)) {
	t.Run("flags", check)
	t.Run("no-flags", func(t *testing.T) {
		syscalltest.DisableSystemCall(t, unix.SYS_RENAMEAT2)
		check(t)
	})
}

func TestSaveAfterTheLastCheckIsKept(t *testing.T) {
	runWithAndWithoutRenameFlags(t, func(t *testing.T) {
		saveFile := func(path string) { require.NoError(t, os.WriteFile(path, []byte("later save"), 0o600)) }
		target, trashPath := createTarget(t, saveFile)
		_, err := target.ReplaceFile(makeContent("download", nil))
		require.ErrorIs(t, err, ErrLocalEdit)
		requireOnlyFile(t, target.getPath("file"), "later save")
		require.NoFileExists(t, trashPath)

		target, _ = createTarget(t, saveFile)
		require.ErrorIs(t, target.RemoveFile(), ErrLocalEdit)
		require.NoError(t, os.WriteFile(trashPath, nil, 0o600))
		require.ErrorIs(t, target.moveFile(trashPath, "file"), ErrLocalEdit)
		requireOnlyFile(t, target.getPath("file"), "later save")
	})
}

func TestReplacedInodeMovesToTheTrash(t *testing.T) {
	runWithAndWithoutRenameFlags(t, func(t *testing.T) {
		target, trashPath := createTarget(t, func(string) {})
		written, err := target.ReplaceFile(makeContent("download", nil))
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), written.Mode)
		requireOnlyFile(t, target.getPath("file"), "download")
		require.True(t, target.hasState(trashPath, target.Expected))
	})
}

func TestFilesystemWithoutFlagsOrHardLinksIsRefused(t *testing.T) {
	syscalltest.DisableSystemCall(t, unix.SYS_LINKAT)
	syscalltest.DisableSystemCall(t, unix.SYS_RENAMEAT2)
	target, _ := createTarget(t, func(string) {})
	for _, refused := range []*Target{target, {Parent: target.Parent, Name: "new"}} {
		_, err := refused.ReplaceFile(makeContent("download", nil))
		require.ErrorIs(t, err, ErrUnsafeRename)
		requireOnlyFile(t, target.getPath("file"), "old")
	}
	target.IsForced = true
	_, err := target.ReplaceFile(makeContent("download", nil))
	require.NoError(t, err)
	requireOnlyFile(t, target.getPath("file"), "download")
}

func TestFileThatAWriterOpensAfterTheLastCheckIsKept(t *testing.T) {
	target, _ := createTarget(t, func(path string) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		if !IsOpenForWriting(path) {
			t.Skip("the filesystem does not show writers")
		}
	})
	_, err := target.ReplaceFile(makeContent("download", nil))
	require.ErrorIs(t, err, ErrLocalEdit)
	requireOnlyFile(t, target.getPath("file"), "old")
}

func TestFailedDownloadKeepsThePreviousFile(t *testing.T) {
	target, _ := createTarget(t, func(string) {})
	for _, name := range []string{"file", "new"} {
		_, err := (&Target{Parent: target.Parent, Name: name, IsForced: true}).ReplaceFile(makeContent("part", io.ErrUnexpectedEOF))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		requireOnlyFile(t, target.getPath("file"), "old")
	}
}

func TestOnlyTheTemporariesOfTheGivenNamesAreRemoved(t *testing.T) {
	target, _ := createTarget(t, func(string) {})
	temporary, err := target.WriteTemporary(makeContent("download", nil))
	require.NoError(t, err)
	RemoveTemporaries(target.Parent.Name(), []string{"other"})
	require.FileExists(t, target.getPath(temporary.Name))
	RemoveTemporaries(target.Parent.Name(), []string{"file"})
	requireOnlyFile(t, target.getPath("file"), "old")
}

func openWithoutTrash(t *testing.T, flags int) (*Target, *os.File) {
	target, _ := createTarget(t, func(string) {})
	target.IsForced, target.IsUnchecked, target.Writers, target.ReserveTrash = true, true, new(WriterIndex), nil
	file, err := os.OpenFile(target.getPath("file"), flags, 0)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return target, file
}

// Without fstatfs, FindWriter knows as little as on NFS.
func TestOpenFileIsNotReplacedWithoutATrash(t *testing.T) {
	for _, hasLeases := range []bool{true, false} {
		if !hasLeases {
			syscalltest.DisableSystemCall(t, unix.SYS_FSTATFS)
		}
		target, file := openWithoutTrash(t, os.O_WRONLY)
		_, err := target.ReplaceFile(makeContent("download", nil))
		require.ErrorIs(t, err, ErrOpenForWriting)
		_, err = file.WriteString("later save")
		require.NoError(t, err)
		requireOnlyFile(t, target.getPath("file"), "later save")

		target, file = openWithoutTrash(t, os.O_WRONLY|os.O_TRUNC|os.O_APPEND)
		_, replaceErr := target.ReplaceFile(makeContent("download", nil))
		_, err = file.WriteString(" and save")
		require.NoError(t, errors.Join(replaceErr, err))
		requireOnlyFile(t, target.getPath("file"), "download and save")

		target, _ = openWithoutTrash(t, os.O_RDONLY)
		_, err = target.ReplaceFile(makeContent("download", nil))
		require.NoError(t, err)
		requireOnlyFile(t, target.getPath("file"), "download")
		_, isKnown := FindWriter(target.getPath("file"))
		require.Equal(t, hasLeases, isKnown)
	}
}

func TestForcedDownloadWithAScanReplacesNoOpenFileWithoutATrash(t *testing.T) {
	target, file := openWithoutTrash(t, os.O_WRONLY)
	target.IsUnchecked = false
	_, err := target.ReplaceFile(makeContent("download", nil))
	require.ErrorIs(t, err, ErrOpenForWriting)
	_, err = file.WriteString("later save")
	require.NoError(t, err)
	requireOnlyFile(t, target.getPath("file"), "later save")

	target, _ = openWithoutTrash(t, os.O_RDONLY)
	target.IsUnchecked = false
	_, err = target.ReplaceFile(makeContent("download", nil))
	require.NoError(t, err)
	requireOnlyFile(t, target.getPath("file"), "download")
}

func TestKnownBugWriteOfAnInvisibleWriterIsLostWithoutATrash(t *testing.T) {
	target, file := openWithoutTrash(t, os.O_WRONLY)
	// The writer now appears as one on another NFS client does.
	syscalltest.DisableSystemCall(t, unix.SYS_FSTATFS)
	syscalltest.DisableSystemCall(t, unix.SYS_READLINKAT)
	_, replaceErr := target.ReplaceFile(makeContent("download", nil))
	_, err := file.WriteString("later save")
	require.NoError(t, errors.Join(replaceErr, err))
	requireOnlyFile(t, target.getPath("file"), "download")
	t.Skip("known bug: outside a working copy, get replaces a file whose writer the kernel does not show")
}
