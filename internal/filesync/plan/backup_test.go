package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeSyncedFile returns a file that has had each of contents on both sides. A negative content was fetched.
func makeSyncedFile(name string, contents ...int) *File {
	f := &File{LocalPath: "/root/" + name}
	for index, content := range contents {
		state := modelFile{content, int64(index + 1), int64(index + 1)}
		f.Local, f.Stored = makeModelLocal(state), makeModelStored(state)
		f.Local.Digest = makeDigest(content)
		f.SetBase(content > 0)
	}
	return f
}

// saveContent deletes the local file for the content 0.
func saveContent(f *File, content, replacedParentCount int) *File {
	if f.Local, f.ReplacedParentCount = nil, replacedParentCount; content != 0 {
		f.Local = makeModelLocal(modelFile{content, 1000, 1000})
		f.Local.Digest = makeDigest(content)
	}
	return f
}

func requireUploads(t *testing.T, expected map[*File]Action) {
	t.Helper()
	MarkBackups(slices.Collect(maps.Keys(expected)))
	for f, action := range expected {
		require.Equal(t, action, Policy{IsUpload: true, Delete: true}.DecideFile(f), f.LocalPath)
	}
}

func TestEarlierContentPutsItsDirectoryInDoubt(t *testing.T) {
	downloads := make([]int, 100)
	for index := range downloads {
		downloads[index] = -1 - index
	}
	requireUploads(t, map[*File]Action{
		saveContent(makeSyncedFile("sub/returned", downloads...), -1, 0): Conflict,
		saveContent(makeSyncedFile("sub/edited", 1), 2, 0):               Conflict,
		saveContent(makeSyncedFile("sub/absent/file", 1), 0, 1):          Conflict,
		makeSyncedFile("sub/unchanged", 1):                               Adopt,
		saveContent(makeSyncedFile("other/edited", -1), 2, 0):            Transfer,
	})
}

func TestOnlyASingleUndoOfOwnUploadsIsAnEdit(t *testing.T) {
	makeUndo := func(name string, replacedParentCount int) *File {
		return saveContent(makeSyncedFile(name, -1, 2), -1, replacedParentCount)
	}
	requireUploads(t, map[*File]Action{makeUndo("a", 0): Transfer, saveContent(makeSyncedFile("b", -1), 0, 0): Delete})
	requireUploads(t, map[*File]Action{makeUndo("a", 0): Conflict, makeUndo("sub/b", 0): Conflict})
	requireUploads(t, map[*File]Action{makeUndo("sub/a", 1): Conflict})
	requireUploads(t, map[*File]Action{saveContent(makeSyncedFile("a", 1, -2, 3), 1, 0): Conflict})
}

func TestReplacedDirectoryWithACopyKeepsFetchedChanges(t *testing.T) {
	requireUploads(t, map[*File]Action{
		saveContent(makeSyncedFile("sub/inner/copy", 1), 1, 2):     Transfer,
		saveContent(makeSyncedFile("sub/fetched", -1, 2), 3, 1):    Conflict,
		saveContent(makeSyncedFile("sub/absent", -1), 0, 1):        Conflict,
		saveContent(makeSyncedFile("sub/output", 1), 2, 1):         Transfer,
		saveContent(makeSyncedFile("generated/fetched", -1), 2, 1): Transfer,
	})
}

func TestGeneratedDirectoryMayRepeatAFewFiles(t *testing.T) {
	requireOutput := func(frameCount int, repeated *File, action Action) {
		t.Helper()
		expected := map[*File]Action{}
		for index := range frameCount {
			expected[saveContent(makeSyncedFile(fmt.Sprint("sub/frames/", index), -1), 2, 2)] = action
		}
		MarkBackups(append(slices.Collect(maps.Keys(expected)), repeated))
		requireUploads(t, expected)
	}
	for _, contents := range [][]int{{1}, {1, 2}} {
		requireOutput(3, saveContent(makeSyncedFile("sub/status", contents...), 1, 1), Transfer)
		requireOutput(2, saveContent(makeSyncedFile("sub/status", contents...), 1, 1), Conflict)
		withRecordedTime := saveContent(makeSyncedFile("sub/status", contents...), 1, 1)
		withRecordedTime.Local.ModTime.Seconds = 1
		requireOutput(100, withRecordedTime, Conflict)
	}
	requireOutput(100, saveContent(makeSyncedFile("sub/status", 1, -2), 1, 1), Conflict)
}

func TestOlderFileInAReplacedDirectoryShowsABackup(t *testing.T) {
	draft := saveContent(makeSyncedFile("sub/draft", 1, 2), 3, 1)
	draft.Local.ModTime.Seconds, draft.Local.Inode, draft.Base.Local.ChangeTime = 1, 1, 2e9
	requireUploads(t, map[*File]Action{draft: Conflict, saveContent(makeSyncedFile("sub/absent", -1), 0, 1): Conflict})
}

func TestUndoAfterAKilledTransferIsAConflict(t *testing.T) {
	for _, isUpload := range []bool{true, false} {
		f := makeSyncedFile("a", 1)
		if isUpload {
			saveContent(f, 2, 0)
		}
		f.BeginTransfer(isUpload)
		f.Stored = makeModelStored(modelFile{2, 2, 2})
		saveContent(f, 1, 0).ResolveIntent()
		require.Equal(t, Conflict, Policy{}.DecideFile(f), "isUpload=%v", isUpload)
	}
}

func TestFileThatAKilledDownloadMovedAwayIsNotDeleted(t *testing.T) {
	f := makeSyncedFile("a", 1)
	f.BeginTransfer(false)
	saveContent(f, 0, 0).ResolveIntent()
	requireUploads(t, map[*File]Action{f: Conflict})
}

func TestKilledTransferWithoutEffectIsRepeated(t *testing.T) {
	f := makeSyncedFile("a", 1)
	f.Stored = makeModelStored(modelFile{2, 2, 2})
	f.BeginTransfer(false)
	f.ResolveIntent()
	require.Equal(t, Transfer, Policy{}.DecideFile(f))

	f = saveContent(makeSyncedFile("a", 1), 2, 0)
	f.BeginTransfer(true)
	f.ResolveIntent()
	requireUploads(t, map[*File]Action{f: Transfer})
}

func TestKnownBugBackupWithoutRecordedContentIsAnEdit(t *testing.T) {
	requireUploads(t, map[*File]Action{
		saveContent(makeSyncedFile("sub/edited", 1, -2), 3, 1): Transfer,
		saveContent(makeSyncedFile("sub/absent", -1), 0, 1):    Delete,
	})
	t.Skip("known bug: the backup equals a directory that a job has generated again")
}
