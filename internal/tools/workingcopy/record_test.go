package workingcopy

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func loadRecord(t *testing.T, recordDirectory string, location Location) *Record {
	record, err := NewRecord(recordDirectory, location)
	require.NoError(t, err)
	require.NoError(t, record.Load())
	return record
}

func makeSyncedFile(name string, version uint64) *File {
	local := &Local{Size: 1, Mode: 0o640, ModTime: Timestamp{-2, 1}, ChangeTime: 3, Inode: 4, IsRecent: true, Digest: Digest{5}}
	return &File{Name: name, Local: local, Stored: &Stored{Version: version, ETag: "etag", Mode: 0o600}}
}

func findFile(record *Record, name string, fileType fs.FileMode) *File {
	f := &File{Name: name, Type: fileType}
	record.AttachBases(f)
	return f
}

func TestRecordIsSharedBySpellingsAndSubdirectories(t *testing.T) {
	records, parent := t.TempDir(), t.TempDir()
	directory := filepath.Join(parent, "copy")
	record := loadRecord(t, records, Location{"film", "shots/", directory, ""}) // The directory does not exist yet.
	saved := makeSyncedFile("sub/file", 7)
	require.NoError(t, os.MkdirAll(directory+"/sub", 0o755))
	record.SetBase(saved)
	record.MarkTracked()
	expected := saved.MakeBase()
	expected.Parents = hashText(statDirectory(directory + "/sub").identity)
	require.NoError(t, os.Symlink("copy/sub", parent+"/link"))
	require.NoError(t, record.Save())

	for location, name := range map[Location]string{
		{"film", "shots/", directory + "/", ""}:        "sub/file",
		{"film", "shots/", parent + "/link/..", ""}:    "sub/file",
		{"film", "shots/sub/", directory + "/sub", ""}: "file",
		{"film", "shots/sub/", parent + "/link", ""}:   "file",
	} {
		record := loadRecord(t, records, location)
		require.Equal(t, &File{Name: name, Base: &expected}, findFile(record, name, 0), location)
		require.Nil(t, findFile(record, name, fs.ModeSymlink).Base)
	}
	for _, location := range []Location{
		{"other", "shots/", directory, ""}, {"film", "other/", directory, ""}, {"film", "shots/", parent, ""},
	} {
		require.Equal(t, &File{Name: "sub/file"}, findFile(loadRecord(t, records, location), "sub/file", 0), location)
	}
}

func TestConcurrentSavesKeepEachOthersUpdates(t *testing.T) {
	const commandCount = 4
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	var commands errgroup.Group
	for index := range uint64(commandCount) {
		record := loadRecord(t, records, location)
		record.SetBase(makeSyncedFile(fmt.Sprint(index), index))
		commands.Go(func() error { return record.Save() })
	}
	require.NoError(t, commands.Wait())
	record := loadRecord(t, records, location)
	for index := range uint64(commandCount) {
		require.Equal(t, index, findFile(record, fmt.Sprint(index), 0).Base.Version)
	}
}

func TestRecordAfterInterruptedCreationOrDamage(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	path := loadRecord(t, records, location).path
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	record := loadRecord(t, records, location)
	record.SetBase(makeSyncedFile("file", 1))
	require.NoError(t, record.Save())
	require.NotNil(t, findFile(loadRecord(t, records, location), "file", 0).Base)

	require.NoError(t, os.WriteFile(path, make([]byte, 32<<10), 0o600))
	require.ErrorContains(t, record.Load(), path)
}
