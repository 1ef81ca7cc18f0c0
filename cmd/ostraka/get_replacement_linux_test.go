package main

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// dropCapabilities lets permissions bind root too. The thread stays locked, so it ends with the test.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
}

func TestFileInAnUnreadableDirectoryKeepsItsBase(t *testing.T) {
	dropCapabilities(t)
	var d treeDownload
	var err error
	d.directory = t.TempDir()
	d.record, err = workingcopy.NewRecord(t.TempDir(), workingcopy.Location{Directory: d.directory})
	require.NoError(t, errors.Join(err, os.Mkdir(d.directory+"/private", 0)))
	file := &workingcopy.File{Name: "private/notes", Base: &workingcopy.Base{}, Action: workingcopy.Transfer}
	d.deleteBasesOfAbsentFiles([]*workingcopy.File{file})
	require.NotNil(t, file.Base)
}

func TestReadOnlyDirectoryIsReplaced(t *testing.T) {
	dropCapabilities(t)
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, errors.Join(root.Mkdir("release", 0o700), root.WriteFile("release/frame", nil, 0o600), root.Chmod("release", 0o500)))
	d := &treeDownload{root: root}
	d.group, d.policy.Force = &transferGroup{}, true
	d.record, err = workingcopy.NewRecord(t.TempDir(), workingcopy.Location{Directory: root.Name()})
	require.NoError(t, err)
	require.NoError(t, d.deleteReplacedFiles([]*workingcopy.File{
		{Name: "release", Type: fs.ModeDir, Local: &workingcopy.Local{Mode: fs.ModeDir | 0o500}, Action: workingcopy.Delete},
		{Name: "release/frame", Action: workingcopy.Delete},
	}))
	require.NoDirExists(t, root.Name()+"/release")
}

func TestDirectoryOfAnotherAccountKeepsItsTime(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, errors.Join(root.Mkdir("shots", 0o700), root.Chmod("shots", 0o777)))
	if err := root.Chown("shots", os.Getuid()+1, -1); err != nil {
		t.Skip("the test cannot give a directory to another user:", err)
	}
	dropCapabilities(t)
	d := &treeDownload{root: root}
	d.record, err = workingcopy.NewRecord(t.TempDir(), workingcopy.Location{Directory: root.Name()})
	require.NoError(t, err)
	stored := &workingcopy.Stored{Mode: fs.ModeDir | 0o777, ModTime: workingcopy.Timestamp{Seconds: 1}, HasModTime: true}
	require.NoError(t, d.finishDirectory(&directoryUpdate{File: &workingcopy.File{Name: "shots", Type: fs.ModeDir, Stored: stored}}))
}

func TestReadOnlyFileCarriesItsBase(t *testing.T) {
	dropCapabilities(t)
	directory := t.TempDir()
	record, err := workingcopy.NewRecord(t.TempDir(), workingcopy.Location{Directory: directory})
	require.NoError(t, errors.Join(err, os.WriteFile(directory+"/file", nil, 0o400)))
	scanFile := func() *workingcopy.File {
		info, err := os.Lstat(directory + "/file")
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o400), info.Mode())
		file := &workingcopy.File{Name: "file", Local: workingcopy.NewLocal(info), Stored: &workingcopy.Stored{Version: 1}}
		record.AttachBases(file)
		return file
	}
	record.SaveBaseInFile(scanFile())
	require.NotNil(t, scanFile().Base)
	workingcopy.DeleteBaseInFile(directory + "/file")
	require.Nil(t, scanFile().Base)
}

func TestKnownBugWriteToAnOpenFileIsLostAfterItsReplacement(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.WriteFile("temporary", []byte("download"), 0o600))
	file, err := root.Create("file")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Chmod(0o666))
	if err := file.Chown(os.Getuid()+1, -1); err != nil {
		t.Skip("the test cannot give a file to another user:", err)
	}
	dropCapabilities(t)
	info, err := file.Stat()
	require.NoError(t, err)
	require.NoError(t, renameIfUnchanged(root, "temporary", "file", workingcopy.NewLocal(info)), "the bug no longer shows")
	_, err = file.WriteString("save")
	require.NoError(t, err)
	content, err := root.ReadFile("file")
	require.NoError(t, err)
	require.Equal(t, "download", string(content), "the bug no longer shows")
	t.Skip("known bug: get -r cannot see the writers of another user's file, which then write to the deleted inode")
}

func TestRenameKeepsAFileThatAWriterOpenedAfterTheCheck(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.WriteFile("temporary", []byte("download"), 0o600))
	file, err := root.Create("file")
	require.NoError(t, err)
	defer file.Close()
	if !workingcopy.IsOpenForWriting(root, "file") {
		t.Skip("the filesystem does not show writers")
	}
	info, err := file.Stat()
	require.NoError(t, err)
	require.ErrorIs(t, renameIfUnchanged(root, "temporary", "file", workingcopy.NewLocal(info)), errLocalEdit)
	current, err := root.Lstat("file")
	require.NoError(t, err)
	require.True(t, os.SameFile(info, current))
}
