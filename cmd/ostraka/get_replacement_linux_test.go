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

func TestReadOnlyDirectoryIsReplaced(t *testing.T) {
	// Permissions then bind root too. The thread stays locked, so it ends with the test.
	runtime.LockOSThread()
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))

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
