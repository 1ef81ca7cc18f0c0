package record

import (
	"errors"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// recordFiles saves the present state of each file as its Base, and closes r.
func recordFiles(t *testing.T, r *Record, names ...string) {
	for _, name := range names {
		local, err := localfs.StatFile(r.getLocalPath(name))
		require.NoError(t, err)
		f := &plan.File{Name: name, Local: local, Stored: &plan.Stored{Version: 1}}
		_, _, err = r.AttachEntries(t.Context(), []*plan.File{f})
		require.NoError(t, err)
		f.SetBase(false)
		r.UpdateEntry(f)
	}
	require.NoError(t, r.Save())
	r.Close()
}

func listEntryNames(t *testing.T, r *Record) []string {
	return slices.Sorted(maps.Keys(readEntries(t, r)))
}

func TestHardLinkedCopyKeepsItsOwnRecord(t *testing.T) {
	original, duplicate := makeLocation(createTree(t, "old", "new"), ""), makeLocation(createTree(t, "old", ".ostraka/lock"), "")
	recordFiles(t, openRecord(t, original, Create), "old")
	require.NoError(t, os.Link(getStorePath(original.Directory, databaseName), getStorePath(duplicate.Directory, databaseName)))
	recordFiles(t, openRecord(t, original, Create), "new")
	require.Equal(t, []string{"new", "old"}, listEntryNames(t, openRecord(t, original, ReadOnly)))
	require.Equal(t, []string{"old"}, listEntryNames(t, openRecord(t, duplicate, ReadOnly)))
}

func TestCommandThroughABindMountErasesNoEntry(t *testing.T) {
	for _, name := range []string{"", "shots/", "shots/010/"} {
		for _, mode := range []Mode{ReadOnly, Create} {
			root := createTree(t, "shots/010/rejected", "shots/010/fetched", "shots/notes")
			recordFiles(t, openRecord(t, makeLocation(root, ""), Create), "shots/010/rejected", "shots/notes")
			// The job sees no parent directory.
			require.NoError(t, os.Rename(root+"/shots", root+"/volume"))
			recordFiles(t, openRecord(t, makeLocation(root+"/volume", "shots/"), Create), "010/fetched")
			require.NoError(t, os.Rename(root+"/volume", root+"/shots"))

			r := openRecord(t, makeLocation(root+"/"+name, name), mode)
			require.Subset(t, listEntryNames(t, r), []string{"shots/010/rejected"[len(name):], "shots/010/fetched"[len(name):]}, name)
			require.NoError(t, r.Save())
			r.Close()
			require.Len(t, readEntries(t, openRecord(t, makeLocation(root, ""), Create)), 3, name)
		}
	}
}

func TestRestoredInnerRecordGetsNoEntryOfAnAbsentFile(t *testing.T) {
	root := createTree(t, "shots/old", "shots/new")
	recordFiles(t, openRecord(t, makeLocation(root+"/shots", "shots/"), Create), "old")
	require.NoError(t, os.Rename(root+"/shots/.ostraka", root+"/backup"))
	recordFiles(t, openRecord(t, makeLocation(root, ""), Create), "shots/old", "shots/new")
	require.NoError(t, errors.Join(os.Rename(root+"/backup", root+"/shots/.ostraka"), os.Remove(root+"/shots/new")))
	require.Equal(t, []string{"shots/old"}, listEntryNames(t, openRecord(t, makeLocation(root, ""), Create)))
}

func TestNewDiskGetsTheEntriesOfItsFiles(t *testing.T) {
	root := createTree(t, "disk/copied", "disk/other", "disk/absent")
	location := makeLocation(root, "")
	recordFiles(t, openRecord(t, location, Create), "disk/copied", "disk/other", "disk/absent")
	require.NoError(t, errors.Join(os.Rename(root+"/disk", root+"/covered"), os.Mkdir(root+"/disk", 0o755),
		os.Link(root+"/covered/copied", root+"/disk/copied"), os.WriteFile(root+"/disk/other", nil, 0o644)))
	for range 2 {
		r := simulateMount(openRecord(t, location, Create), "disk")
		_, err := r.OpenInnerStores(t.Context(), []*plan.File{{Name: "disk/copied"}})
		require.NoError(t, err)
		files := readEntries(t, r)
		require.Len(t, files, 2)
		require.Equal(t, []plan.Doubt{plan.NoDoubt, plan.InBackup}, []plan.Doubt{files["disk/copied"].Doubt, files["disk/other"].Doubt})
		require.NoError(t, r.Save())
		r.Close()
	}
}

func TestWritableDirectoryOfAnUnwritableMountHasARecord(t *testing.T) {
	root := createTree(t, "disk/renders/frame")
	require.NoError(t, os.Chmod(root+"/disk", 0o555))
	t.Cleanup(func() { _ = os.Chmod(root+"/disk", 0o755) })
	if os.Getuid() == 0 {
		// Root may write any directory, and access(2) checks only the real user.
		require.NoError(t, errors.Join(os.Chmod(root+"/..", 0o755), os.Chmod(root, 0o777), os.Chmod(root+"/disk/renders", 0o777)))
		require.NoError(t, syscall.Setreuid(61000, -1))
		t.Cleanup(func() { require.NoError(t, syscall.Setreuid(0, -1)) })
	}
	if !isWritable(root) {
		t.Skip("another user cannot reach TMPDIR")
	}
	r := simulateMount(openRecord(t, makeLocation(root, ""), Create), "disk")
	require.NoError(t, setBase(t, r, "disk/renders/frame").Save())
	require.NotNil(t, r.GetTrash(root+"/disk/renders/frame"))
	r.Close()
	require.Contains(t, readEntries(t, openRecord(t, makeLocation(root+"/disk/renders", "disk/renders/"), ReadOnly)), "frame")
}

func TestCommandOnASubdirectorySeesTheTrashOfAMergedWorkingCopy(t *testing.T) {
	root := createTree(t, "sub/file")
	inner := openRecord(t, makeLocation(root+"/sub", "sub/"), Create)
	state, err := localfs.StatFile(root + "/sub/file")
	require.NoError(t, err)
	trashPath, err := inner.GetTrash(root+"/sub/file").ReservePath(root+"/sub/file", time.Hour, state)
	require.NoError(t, errors.Join(err, os.Rename(root+"/sub/file", trashPath)))
	inner.Close()
	outer := setBase(t, openRecord(t, makeLocation(root, ""), Create), "sub/file")
	require.NoError(t, errors.Join(outer.Save(), os.WriteFile(trashPath, []byte("later save"), 0)))
	outer.Close()
	r := openRecord(t, makeLocation(root+"/sub", "sub/"), Create)
	require.Equal(t, []LateWrite{{root + "/sub/file", trashPath}}, r.FindLateWrites())
}
