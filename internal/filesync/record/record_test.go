package record

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

func makeLocation(directory, prefix string) Location {
	return Location{GetIdentity: func() (string, error) { return "allocation", nil }, Directory: directory, Prefix: prefix}
}

// createTree returns a directory in which each file has its name as the content.
func createTree(t *testing.T, names ...string) string {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, errors.Join(os.MkdirAll(path.Dir(root+"/"+name), 0o755), os.WriteFile(root+"/"+name, []byte(name), 0o644)))
	}
	return root
}

func openRecord(t *testing.T, location Location, mode Mode) *Record {
	r, err := Open(t.Context(), location, Options{Mode: mode, PrintMessage: t.Logf})
	require.NoError(t, err)
	t.Cleanup(r.Close)
	return r
}

// simulateMount makes r treat the directory name as the root of another filesystem.
func simulateMount(r *Record, name string) *Record {
	status := r.statDirectory(r.getLocalPath(name))
	status.IsMountRoot = true
	r.directories[r.getLocalPath(name)] = status
	return r
}

func setBase(t *testing.T, r *Record, name string) *Record {
	f := &plan.File{Name: name, Local: &plan.Local{Size: 1, Digest: plan.Digest{1}}, Stored: &plan.Stored{Version: 1}}
	_, _, err := r.AttachEntries(t.Context(), []*plan.File{f})
	require.NoError(t, err)
	f.SetBase(false)
	r.UpdateEntry(f)
	return r
}

func readEntries(t *testing.T, r *Record) map[string]*plan.File {
	unscanned, _, err := r.AttachEntries(t.Context(), nil)
	require.NoError(t, err)
	files := map[string]*plan.File{}
	for _, f := range unscanned {
		files[f.Name] = f
	}
	return files
}

func TestRecordServesExactlyTheLocationsThatPairItsFiles(t *testing.T) {
	root, link := createTree(t, "sub/file", "sub-other/file"), t.TempDir()+"/link"
	require.NoError(t, os.Symlink(root+"/sub", link))
	require.NoError(t, setBase(t, openRecord(t, makeLocation(root, "tree/"), Create), "sub/file").Save())
	for pair, expectedCount := range map[[2]string]int{
		{root + "/", "tree/"}: 1, {link + "/..", "tree/"}: 1, {link, "tree/sub/"}: 1,
		{root, "other/"}: 0, {root + "/sub", "tree/"}: 0, {root + "/sub", "tree/my-sub/"}: 0, {root + "/sub-other", "tree/sub-other/"}: 0,
	} {
		require.Len(t, readEntries(t, openRecord(t, makeLocation(pair[0], pair[1]), UseExisting)), expectedCount, pair)
	}
	require.NoDirExists(t, root+"/sub/.ostraka")
}

func TestConcurrentSavesKeepEachOthersUpdates(t *testing.T) {
	root := createTree(t, "a/file", "b/file")
	openRecord(t, makeLocation(root, ""), Create).Close()
	first, second := openRecord(t, makeLocation(root+"/a", "a/"), Create), openRecord(t, makeLocation(root+"/b", "b/"), Create)
	require.NoError(t, errors.Join(setBase(t, first, "file").Save(), setBase(t, second, "file").Save()))
	require.Len(t, readEntries(t, openRecord(t, makeLocation(root, ""), ReadOnly)), 2)
}

func TestRecordAfterInterruptedCreationOrDamage(t *testing.T) {
	location := makeLocation(createTree(t, "file"), "")
	openRecord(t, location, Create)
	database := getStorePath(location.Directory, databaseName)
	for pageCount := range initialPageCount {
		require.NoError(t, os.Truncate(database, int64(pageCount*os.Getpagesize())))
		require.NoError(t, setBase(t, openRecord(t, location, Create), "file").Save())
		require.Contains(t, readEntries(t, openRecord(t, location, ReadOnly)), "file")
	}
	require.NoError(t, os.WriteFile(database, make([]byte, 32<<10), 0o600))
	_, err := Open(t.Context(), location, Options{Mode: CreateIfPossible})
	require.ErrorContains(t, err, database)
}

func TestFailedSyncSavesNoBase(t *testing.T) {
	location := makeLocation(createTree(t, "file"), "")
	r := openRecord(t, location, Create)
	require.NoError(t, errors.Join(r.BeginLocalWrites(), r.filesystems[0].Close()))
	require.ErrorIs(t, setBase(t, r, "file").Save(), ErrNotDurable)
	require.ErrorIs(t, r.Save(), ErrNotDurable)
	require.Empty(t, readEntries(t, openRecord(t, location, ReadOnly)))
}

func TestRootThatIsReplacedDuringACommandGetsNoBase(t *testing.T) {
	location, other := makeLocation(createTree(t, "file"), ""), makeLocation(createTree(t, "file"), "")
	openRecord(t, other, Create)
	r := openRecord(t, location, Create)
	require.NoError(t, errors.Join(os.RemoveAll(location.Directory), os.Rename(other.Directory, location.Directory)))
	require.ErrorIs(t, setBase(t, r, "file").Save(), errReplaced)
}

func TestEntriesOfAMountLeaveWithIt(t *testing.T) {
	location, disk := makeLocation(createTree(t, "disk/file"), ""), t.TempDir()+"/disk"
	require.NoError(t, setBase(t, openRecord(t, location, Create), "disk/covered").Save())
	require.NoError(t, setBase(t, simulateMount(openRecord(t, location, Create), "disk"), "disk/file").Save())
	require.NoError(t, os.Rename(location.Directory+"/disk", disk))
	require.Empty(t, readEntries(t, openRecord(t, location, Create)))
	require.Contains(t, readEntries(t, openRecord(t, makeLocation(disk, "disk/"), ReadOnly)), "file")
}

func TestLinkWithTheNameOfTheRecordIsNotFollowed(t *testing.T) {
	root, outside := createTree(t), t.TempDir()
	require.NoError(t, os.Symlink(outside, root+"/"+DirectoryName))
	_, err := Open(t.Context(), makeLocation(root, ""), Options{Mode: Create})
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoError(t, os.Remove(outside), "the directory is not empty")
}

func TestFileBehindALinkIsAbsent(t *testing.T) {
	location := makeLocation(createTree(t, "sub/file"), "")
	require.NoError(t, setBase(t, openRecord(t, location, Create), "sub/file").Save())
	require.NoError(t, errors.Join(os.RemoveAll(location.Directory+"/sub"), os.Symlink(createTree(t, "file"), location.Directory+"/sub")))
	require.Nil(t, readEntries(t, openRecord(t, location, Create))["sub/file"].Local)
}

func TestTrashKeepsLateWritesBeyondItsRetention(t *testing.T) {
	const oddName = "private/a \"b\"\n\xff"
	root := createTree(t, "recent", "touched", "mapped", oddName)
	require.NoError(t, os.Chmod(root+"/private", 0o700))
	r, modTime := openRecord(t, makeLocation(root, ""), Create), time.Unix(1, 0)
	moveToTrash := func(name string, retention time.Duration) string {
		require.NoError(t, os.Chtimes(root+"/"+name, modTime, modTime))
		state, err := localfs.StatFile(root + "/" + name)
		require.NoError(t, err)
		state.Digest = localfs.HashContent(root+"/"+name, 0)
		trashPath, err := (&Trash{root: root}).ReservePath(root+"/"+name, retention, state)
		require.NoError(t, errors.Join(err, os.Rename(root+"/"+name, trashPath)))
		return trashPath
	}
	recent, touched := moveToTrash("recent", time.Hour), moveToTrash("touched", -time.Hour)
	mapped, saved := moveToTrash("mapped", -time.Hour), moveToTrash(oddName, -time.Hour)
	require.NoError(t, os.Chtimes(touched, time.Now(), time.Now()))
	require.Empty(t, r.FindLateWrites())
	require.NoError(t, errors.Join(
		os.WriteFile(saved, []byte("save"), 0), os.WriteFile(mapped, []byte("MAPPED"), 0), os.Chtimes(mapped, modTime, modTime)))

	r.ShrinkTrash(0)
	require.FileExists(t, recent)
	require.NoDirExists(t, path.Dir(touched))
	require.NoFileExists(t, path.Dir(touched)+indexSuffix)
	require.ElementsMatch(t, []LateWrite{{root + "/mapped", mapped}, {root + "/" + oddName, saved}}, r.FindLateWrites())
	info, err := os.Stat(path.Dir(saved))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o700), info.Mode().Perm())
}

func TestTrashYieldsItsSpaceExceptForWrittenFiles(t *testing.T) {
	root, trashPaths := createTree(t, "closed", "open", "saved"), map[string]string{}
	if _, isKnown := localfs.FindWriter(root + "/open"); !isKnown {
		t.Skip("the filesystem does not show writers")
	}
	r := openRecord(t, makeLocation(root, ""), Create)
	for _, name := range []string{"/closed", "/open", "/saved"} {
		state, err := localfs.StatFile(root + name)
		require.NoError(t, err)
		trashPaths[name], err = r.GetTrash(root+name).ReservePath(root+name, time.Hour, state)
		require.NoError(t, errors.Join(err, os.Rename(root+name, trashPaths[name])))
	}
	file, err := os.OpenFile(trashPaths["/open"], os.O_WRONLY, 0)
	require.NoError(t, errors.Join(err, os.WriteFile(trashPaths["/saved"], []byte("later save"), 0)))
	r.ShrinkTrash(0)
	require.FileExists(t, trashPaths["/closed"])
	r.ShrinkTrash(1 << 62)
	require.NoFileExists(t, trashPaths["/closed"])
	_, err = file.WriteString("later save")
	require.NoError(t, errors.Join(err, file.Close()))
	require.Len(t, r.FindLateWrites(), 2)
}
