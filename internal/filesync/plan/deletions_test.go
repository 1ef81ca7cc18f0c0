package plan

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionWaitsForTheFileThatTookItsContent(t *testing.T) {
	// The scan lists "take" under another spelling, as on a filesystem that ignores case.
	guard := DeletionGuard{
		FindInode:     func(f *File) uint64 { return map[string]uint64{"take": 2}[f.Name] },
		ReportSkipped: func(*File, string) {},
	}
	makeDeletion := func(name string, fileType fs.FileMode, replacedName string) *File {
		return &File{
			Name: name, Type: fileType, ReplacedName: replacedName,
			Stored: &Stored{Size: 1}, Entry: Entry{Base: &Base{}}, Action: Delete,
		}
	}
	files := []*File{
		{Name: "Take", Local: &Local{Inode: 2}, Action: Keep},
		{Name: "edit", Local: &Local{Inode: 1}, ReplacedName: "edit", Action: Blocked},
		makeDeletion("take", 0, ""), makeDeletion("edit", fs.ModeDir, "edit"), makeDeletion("edit/cut", 0, "edit"),
		makeDeletion("unrelated", 0, ""),
	}
	guard.WithholdDeletions(files)
	for _, file := range files {
		require.Equal(t, file.Name == "unrelated", file.IsDeletion(), file.Name)
	}
}

func TestDirectoryWithARemainingFileKeepsItsPermissions(t *testing.T) {
	guard := DeletionGuard{IsForced: true}
	for _, action := range []Action{Conflict, Keep, Delete} {
		files := []*File{
			{Name: "private", Type: fs.ModeDir, Stored: &Stored{}, Action: Delete},
			{Name: "private/inner/fees", Stored: &Stored{}, Action: action},
		}
		guard.WithholdDeletions(files)
		require.Equal(t, action == Delete, files[0].IsDeletion(), "action %d", action)
	}
}

func TestDownloadKeepsTheOtherSpellingOfAStoredName(t *testing.T) {
	files := []*File{
		{Name: "take", Local: &Local{Inode: 1, HasHardLinks: true}, Stored: &Stored{}},
		{Name: "Take", Local: &Local{Inode: 1, HasHardLinks: true}, Action: Delete},
		{Name: "hard-link", Local: &Local{Inode: 1, HasHardLinks: true}, Action: Delete},
	}
	KeepOtherSpellings(files)
	require.Equal(t, []Action{Ignore, Delete}, []Action{files[1].Action, files[2].Action})
}
