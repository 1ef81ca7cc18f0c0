package main

import (
	"io"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

func TestDeletionWaitsForTheFileThatTookItsContent(t *testing.T) {
	var u treeUpload
	u.directory, u.group = t.TempDir(), &transferGroup{progress: &progressBar{output: io.Discard}}
	// The scan lists this file under another spelling, as on a filesystem that ignores case.
	require.NoError(t, os.WriteFile(u.directory+"/take", nil, 0o600))
	info, err := os.Lstat(u.directory + "/take")
	require.NoError(t, err)
	makeDeletion := func(name string, fileType fs.FileMode, replacedName string) *workingcopy.File {
		return &workingcopy.File{
			Name: name, Type: fileType, ReplacedName: replacedName,
			Stored: &workingcopy.Stored{Size: 1}, Base: &workingcopy.Base{}, Action: workingcopy.Delete,
		}
	}
	files := []*workingcopy.File{
		{Name: "Take", Local: workingcopy.NewLocal(info), Action: workingcopy.Keep},
		{Name: "edit", Local: &workingcopy.Local{Inode: 1}, ReplacedName: "edit", Action: workingcopy.Blocked},
		makeDeletion("take", 0, ""), makeDeletion("edit", fs.ModeDir, "edit"), makeDeletion("edit/cut", 0, "edit"),
		makeDeletion("unrelated", 0, ""),
	}
	u.withholdDeletions(files)
	for _, file := range files {
		require.Equal(t, file.Name == "unrelated", isDeletion(file), file.Name)
	}
}

func TestDirectoryWithARemainingFileKeepsItsPermissions(t *testing.T) {
	var u treeUpload
	u.policy.Force = true
	for _, action := range []workingcopy.Action{workingcopy.Conflict, workingcopy.Keep, workingcopy.Delete} {
		files := []*workingcopy.File{
			{Name: "private", Type: fs.ModeDir, Stored: &workingcopy.Stored{}, Action: workingcopy.Delete},
			{Name: "private/inner/fees", Stored: &workingcopy.Stored{}, Action: action},
		}
		u.withholdDeletions(files)
		require.Equal(t, action == workingcopy.Delete, isDeletion(files[0]), "action %d", action)
	}
}
