package workingcopy

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

func saveBase(t *testing.T, records string, location Location, name string) {
	record := loadRecord(t, records, location)
	record.SetBase(makeSyncedFile(name, 1))
	record.MarkTracked()
	require.NoError(t, record.Save())
}

func hasBase(t *testing.T, records string, location Location, name string) bool {
	return findFile(loadRecord(t, records, location), name, 0).Base != nil
}

func TestDirectoriesWithOnePathKeepSeparateBases(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir() + "/copy"}
	for index := range maxScopeCount + 1 {
		require.NoError(t, os.Mkdir(location.Directory, 0o700))
		saveBase(t, records, location, fmt.Sprint(index))
		require.NoError(t, os.Rename(location.Directory, fmt.Sprint(location.Directory, index)))
	}
	for index := range maxScopeCount + 1 {
		require.NoError(t, os.Rename(fmt.Sprint(location.Directory, index), location.Directory))
		require.Equal(t, index > 0, hasBase(t, records, location, fmt.Sprint(index)), "directory %d", index)
		require.False(t, hasBase(t, records, location, fmt.Sprint(index+1)))
		require.NoError(t, os.Remove(location.Directory))
	}
}

func TestWorkingCopyTakesOverTheBasesOfItsSubdirectory(t *testing.T) {
	records, outer := t.TempDir(), Location{Directory: t.TempDir()}
	inner := Location{Prefix: "sub/", Directory: outer.Directory + "/sub"}
	require.NoError(t, os.Mkdir(inner.Directory, 0o700))
	saveBase(t, records, inner, "file")
	saveBase(t, records, outer, "other")
	require.True(t, hasBase(t, records, inner, "file"))
	require.NoError(t, os.Remove(inner.Directory))
	require.True(t, hasBase(t, records, outer, "sub/file"))
}

func TestBasesOfAMountDoNotApplyToItsMountPoint(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	require.NoError(t, os.Mkdir(location.Directory+"/disk", 0o700))
	record := loadRecord(t, records, location)
	record.scopes["/disk/"] = &scope{"/disk/", statDirectory("/dev")}
	require.True(t, record.scopes["/disk/"].isMountRoot)
	record.SetBase(makeSyncedFile("disk/file", 1))
	record.SetBase(makeSyncedFile("file", 1))
	require.NoError(t, record.Save())
	require.True(t, hasBase(t, records, location, "file"))
	require.False(t, hasBase(t, records, location, "disk/file"))
}

func TestPartlyCreatedRecordIsReplaced(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	for pageCount := range initialPageCount {
		require.NoError(t, os.Truncate(loadRecord(t, records, location).path, int64(pageCount*os.Getpagesize())))
		saveBase(t, records, location, "file")
		require.True(t, hasBase(t, records, location, "file"))
	}
}

func TestFailedSyncIsAnErrorAndSavesNoBase(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	record := loadRecord(t, records, location)
	require.NoError(t, errors.Join(record.BeginLocalWrites(), record.filesystems[0].Close()))
	record.SetBase(makeSyncedFile("file", 1))
	require.ErrorIs(t, record.Save(), ErrNotDurable)
	require.ErrorIs(t, record.EndLocalWrites(false), ErrNotDurable)
	require.False(t, hasBase(t, records, location, "file"))
}

// The released binary with the first format wrote the database, in `put -r DIRECTORY film/project`.
func loadUnscopedRecord(t *testing.T) (records string, location Location, record *Record) {
	records, location = t.TempDir(), Location{Prefix: "project/", Directory: t.TempDir()}
	record = loadRecord(t, records, location)
	database, err := os.ReadFile("testdata/unscoped.db")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(record.path, database, 0o600))
	return records, location, record
}

func TestRecordOfTheFirstFormatIsMigrated(t *testing.T) {
	records, location, record := loadUnscopedRecord(t)
	record.scopes[record.prefix].birthTime = 1 // The recorded directory is older than its files.
	require.NoError(t, runTransaction(record.path, false, record.migrateBases))
	require.NoError(t, record.Save())

	record = loadRecord(t, records, location)
	base := findFile(record, "sub/scene", 0).Base
	require.Equal(t, Timestamp{1_700_000_000, 250_000_000}, base.Local.ModTime)
	require.Equal(t, Digest(xxh3.HashString128("scene").Bytes()), base.Local.Digest)
	require.Equal(t, fmt.Sprintf("%x", md5.Sum([]byte("scene"))), base.ETag)
	require.Equal(t, fs.FileMode(0o644), base.StoredMode)
	require.NotNil(t, findFile(record, "link", fs.ModeSymlink).Base)
	require.NotNil(t, findFile(record, "sub", fs.ModeDir).Base)
	require.NoError(t, runTransaction(record.path, false, func(transaction *bbolt.Tx) error {
		require.Zero(t, transaction.Bucket(unscopedBucket).Stats().KeyN)
		return nil
	}))
}

func TestRecordOfTheFirstFormatDoesNotServeALaterDirectory(t *testing.T) {
	records, location, _ := loadUnscopedRecord(t)
	if statDirectory(location.Directory).birthTime == 0 {
		t.Skip("the filesystem has no birth times")
	}
	require.NoError(t, os.Symlink("sub/scene", location.Directory+"/link"))
	require.False(t, hasBase(t, records, location, "sub/scene"))
}

func TestOlderSubdirectoryInheritsNoBase(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	files := []*File{{Name: "sub/older", Local: &Local{ChangeTime: 1}}, {Name: "sub/absent"}, {Name: "deleted"}}
	for _, f := range files {
		saveBase(t, records, location, f.Name)
	}
	loadRecord(t, records, location).AttachBases(files...)
	for _, f := range files {
		require.Equal(t, f.Name == "deleted", f.Base != nil, f.Name)
	}
}

func TestUndoAfterAnUnrecordedUploadIsAnEdit(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	record := loadRecord(t, records, location)
	record.BeginUpload(findFile(record, "file", 0))
	require.NoError(t, record.Save())

	undone := makeSyncedFile("file", 2)
	undone.Stored.ETag = "uploaded"
	undone.Local.ChangeTime++
	loadRecord(t, records, location).AttachBases(undone)
	require.Equal(t, Conflict, Policy{}.DecideFile(undone))
}

func TestSubdirectoryThatWasRenamedWithinTheWorkingCopyIsAnEdit(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "final/frame")
	record, older := loadRecord(t, records, location), makeSyncedFile("take/frame", 1)
	older.Local.Inode, older.Local.ChangeTime = 9, 1
	record.SetBase(older)
	require.NoError(t, record.Save())
	renamed := &File{Name: "final/frame", Local: older.Local}
	loadRecord(t, records, location).AttachBases(renamed)
	require.NotNil(t, renamed.Base)

	renamed = &File{Name: "frame", Local: older.Local}
	loadRecord(t, records, Location{Prefix: "final/", Directory: location.Directory + "/final"}).AttachBases(renamed)
	require.NotNil(t, renamed.Base, "a command on the subdirectory")
}

// The working copy is the root directory, which the test only reads, because /dev is a mount point without privileges.
func TestMountTakesOverFromTheDirectoryThatItCovers(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: "/"}
	record := loadRecord(t, records, location)
	record.scopes["/dev/"] = record.scopes["/"]
	record.SetBase(makeSyncedFile("dev/file", 1))
	require.NoError(t, record.Save())
	saveBase(t, records, location, "dev/sub/file")

	require.True(t, hasBase(t, records, Location{Prefix: "dev/sub/", Directory: "/dev/sub"}, "file"))
	require.NoError(t, runTransaction(record.path, false, func(transaction *bbolt.Tx) error {
		require.Nil(t, record.scopes["/"].findBucket(transaction).Get([]byte("/dev/file")))
		return nil
	}))
}

func TestSubdirectoryIsMigratedIntoItsWorkingCopy(t *testing.T) {
	records, location, _ := loadUnscopedRecord(t)
	record := loadRecord(t, records, Location{Prefix: "project/sub/", Directory: location.Directory + "/sub"})
	require.Equal(t, "/project/", record.scopes[record.prefix].key)
}

func TestRecordOfTheFirstFormatDeletesNothingBelowAMountPoint(t *testing.T) {
	records, location, record := loadUnscopedRecord(t)
	require.NoError(t, os.Mkdir(location.Directory+"/sub", 0o700))
	record.scopes[record.prefix].birthTime = 1
	require.NoError(t, runTransaction(record.path, false, record.migrateBases))
	require.Equal(t, Conflict, decideDeletionOfScene(record))
	require.NotNil(t, findFile(record, "link", fs.ModeSymlink).Base)
	require.NoError(t, record.Save())
	record, err := NewRecord(records, location)
	require.NoError(t, err)
	record.scopes[record.prefix].birthTime = 1
	require.NoError(t, runTransaction(record.path, false, record.migrateBases))
	require.Equal(t, Conflict, decideDeletionOfScene(record), "the second command")
	require.NoError(t, runTransaction(record.path, false, func(transaction *bbolt.Tx) error {
		require.NotNil(t, transaction.Bucket(unscopedBucket).Get([]byte("/project/sub/scene")), "the Base for the return of the disk")
		return nil
	}))
}

func TestUndoAfterAKilledDownloadIsAnEdit(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	record := loadRecord(t, records, location)
	record.BeginDownload(findFile(record, "file", 0))
	require.NoError(t, record.Save())

	for changeTimeOffset, expected := range []Action{Transfer, Conflict} {
		f := makeSyncedFile("file", 2)
		f.Stored.ETag = "fetched"
		f.Local.ChangeTime += int64(changeTimeOffset)
		loadRecord(t, records, location).AttachBases(f)
		require.Equal(t, expected, Policy{}.DecideFile(f))
	}
}

func TestRecordOfTheFirstFormatSurvivesARenamedSubdirectory(t *testing.T) {
	_, location, record := loadUnscopedRecord(t)
	path := location.Directory + "/sub/scene"
	require.NoError(t, errors.Join(os.Mkdir(location.Directory+"/sub", 0o700), os.WriteFile(path, nil, 0o600)))
	info, err := os.Lstat(path)
	require.NoError(t, err)
	moved := unscopedBase{Base{Local: *NewLocal(info)}}
	replaced := unscopedBase{Base{Local: Local{ChangeTime: moved.Local.ChangeTime + 1}}}
	require.NoError(t, runTransaction(record.path, true, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(unscopedBucket)
		return errors.Join(
			bucket.Put([]byte("/project/previous/scene"), codec.Encode(&moved)), bucket.Put([]byte("/project/sub/scene"), codec.Encode(&replaced)))
	}))
	require.NoError(t, record.Load())
	require.NotNil(t, findFile(record, "link", fs.ModeSymlink).Base)
}

func TestRolledBackFileWithItsInodeHasNoBase(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	f := makeSyncedFile("file", 1)
	f.Local.Size++
	f.Local.ChangeTime--
	loadRecord(t, records, location).AttachBases(f)
	require.Nil(t, f.Base)
}

// decideDeletionOfScene decides on the absent file sub/scene of loadUnscopedRecord, which was stored again with equal content.
func decideDeletionOfScene(record *Record) Action {
	f := &File{Name: "sub/scene", Stored: &Stored{Version: 100, ETag: fmt.Sprintf("%x", md5.Sum([]byte("scene"))), Mode: 0o644}}
	record.AttachBases(f)
	return Policy{IsUpload: true, Delete: true}.DecideFile(f)
}

func TestDirectoryWithARenamedFileIsNoMountPoint(t *testing.T) {
	_, location, record := loadUnscopedRecord(t)
	path := location.Directory + "/sub/renamed"
	require.NoError(t, errors.Join(os.Mkdir(location.Directory+"/sub", 0o700), os.WriteFile(path, nil, 0o600)))
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.NoError(t, runTransaction(record.path, true, func(transaction *bbolt.Tx) error {
		return transaction.Bucket(unscopedBucket).Put([]byte("/project/previous"), codec.Encode(&unscopedBase{Base{Local: *NewLocal(info)}}))
	}))
	require.NoError(t, record.Load())
	require.Equal(t, Delete, decideDeletionOfScene(record))
}

func TestFileThatAKilledDownloadMovedAwayIsNotDeleted(t *testing.T) {
	for _, beginDownload := range []func(*Record, *File){(*Record).BeginDownload, (*Record).MarkOutdatedBase} {
		records, location := t.TempDir(), Location{Directory: t.TempDir()}
		saveBase(t, records, location, "file")
		record := loadRecord(t, records, location)
		beginDownload(record, findFile(record, "file", 0))
		require.NoError(t, record.Save())
		f := &File{Name: "file", Stored: makeSyncedFile("file", 2).Stored}
		loadRecord(t, records, location).AttachBases(f)
		require.Equal(t, Conflict, Policy{IsUpload: true, Delete: true}.DecideFile(f))
	}
}

func TestBaseInACopiedFileMayBeOutdated(t *testing.T) {
	location := Location{Directory: t.TempDir()}
	record := loadRecord(t, t.TempDir(), location)
	require.NoError(t, os.WriteFile(location.Directory+"/file", nil, 0o600))
	record.SaveBaseInFile(makeSyncedFile("file", 1))
	for inodeOffset := range uint64(2) {
		f := makeSyncedFile("file", 2)
		f.Local.Inode += inodeOffset
		record.AttachBases(f)
		require.Equal(t, inodeOffset > 0, f.Base.MayBeOutdated)
	}
}

func TestKnownBugRecordOfTheFirstFormatDeletesBelowARemovedMountPoint(t *testing.T) {
	_, _, record := loadUnscopedRecord(t) // The directory sub is absent, as a mount point that was removed with its disk.
	record.scopes[record.prefix].birthTime = 1
	require.NoError(t, runTransaction(record.path, false, record.migrateBases))
	require.Equal(t, Delete, decideDeletionOfScene(record), "the bug no longer shows")
	t.Skip("known bug: put -r --delete deletes sub/scene, because the record does not tell whether sub was a mount point")
}

func TestRewrittenFileInAStickyDirectoryMayBeAnUndo(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	for mode, expected := range map[fs.FileMode]Action{0o775: Transfer, fs.ModeSticky | 0o775: Conflict} {
		require.NoError(t, os.Chmod(location.Directory, mode))
		f := makeSyncedFile("file", 2)
		f.Stored.ETag = "uploaded"
		f.Local.ModTime.Seconds++
		loadRecord(t, records, location).AttachBases(f)
		require.Equal(t, expected, Policy{}.DecideFile(f), mode)
	}
}

func TestFileOfAMovedBackupCanHaveTheRecordedChangeTime(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	directory, backup := location.Directory+"/sub", t.TempDir()
	birthTime := statDirectory(backup).birthTime
	if birthTime == 0 {
		t.Skip("the filesystem has no birth times")
	}
	require.NoError(t, os.Mkdir(directory, 0o700))
	record, f := loadRecord(t, records, location), makeSyncedFile("sub/file", 1)
	f.Local.ChangeTime = birthTime + 1
	record.SetBase(f)
	require.NoError(t, errors.Join(record.Save(), os.Remove(directory), os.Rename(backup, directory)))
	f.Local.Inode++
	f.Local.Size++
	f.Local.ModTime.Seconds--
	loadRecord(t, records, location).AttachBases(f)
	require.Equal(t, Conflict, Policy{IsUpload: true}.DecideFile(f))
}
