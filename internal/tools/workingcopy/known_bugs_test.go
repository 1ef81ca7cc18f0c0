package workingcopy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugUndoAfterATransferWithoutATraceIsOverwritten(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	if _, isSupported := readOutdatedTime(location.Directory); !isSupported {
		t.Skip("the filesystem has no extended attributes")
	}
	// An upload has written neither this record nor an attribute. The user has then saved the recorded content again.
	f := makeSyncedFile("file", 2)
	f.Stored.ETag = "uploaded"
	f.Local.ModTime.Seconds++
	loadRecord(t, records, location).AttachBases(f)
	require.Equal(t, Transfer, Policy{}.DecideFile(f), "the bug no longer shows")
	t.Skip("known bug: get -r overwrites the undo, which looks like a touch beside another writer's edit")
}

func TestKnownBugBackupIsNotRecognizedAfterManyDownloads(t *testing.T) {
	records, location := t.TempDir(), Location{Directory: t.TempDir()}
	saveBase(t, records, location, "file")
	for index := range maxReplacedFileCount + 1 {
		record, f := loadRecord(t, records, location), makeSyncedFile("file", uint64(index+2))
		f.Base, f.Stored.ETag, f.Local.ModTime.Seconds = record.GetBase(f), fmt.Sprint(index), int64(index)
		record.SetFetchedBase(f)
		require.NoError(t, record.Save())
		backup := makeSyncedFile("file", 1)
		backup.Base = loadRecord(t, records, location).GetBase(backup)
		require.Equal(t, index < maxReplacedFileCount, hasReplacedContent(backup), "after %d downloads", index+1)
	}
	t.Skip("known bug: a backup that is renamed back within the working copy, or has a future time, then counts as an edit")
}
