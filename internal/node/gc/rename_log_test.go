package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func (f *fixture) renameFile(source, target string) {
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: source, Path: target})
}

// raiseClusterVersion returns once a write has upgraded the allocation.
func (f *fixture) raiseClusterVersion() {
	f.ClusterVersions = nil
	for range 2 {
		f.setRetention(f.getState().Settings.GetRetention())
	}
	require.Equal(f.t, history.CurrentFormat, f.getState().Format)
}

func (f *fixture) requireEmptyRenameLog() {
	f.t.Helper()
	state := f.getState()
	require.Equal(f.t, history.RenameLogState{LastUnloggedVersion: state.Renames.LastUnloggedVersion}, state.Renames)
	require.Zero(f.t, state.KeptFileCount)
}

// saveWithBackup saves as an editor does.
func (f *fixture) saveWithBackup(path, content string) {
	f.renameFile(path, path+"~")
	f.client.Put(path, content)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: path + "~"})
}

func TestRenameOfFormat4KeepsItsRuleAfterTheUpgrade(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the expiry": 0, "after the expiry": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureInFormat(t, 4, time.Minute)
			version := f.renameLostFile(0)
			f.Clock.Advance(delay)
			f.raiseClusterVersion()
			f.renameFile("final/take", "last")
			// The later saves through the former path have their own runs.
			for range 3 {
				f.overwriteFile("shots/scene", 2)
				f.renameFile("shots/scene", "report")
			}
			f.requireFragmentCount(10*time.Minute, 3)
			f.requireEarlierContent("shots/scene", version, "old")

			f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "last"})
			f.requireFragmentCount(10*time.Minute, 1)
			f.requireEmptyRenameLog()
		})
	}
}

func TestRenameLogProtectsAVersionThatFormat4Superseded(t *testing.T) {
	for _, hasEarlierDeletion := range []bool{false, true} {
		f := newFixtureInFormat(t, 4, time.Second)
		f.client.Put("draft", "pinned")
		version := f.createSnapshot(history.Snapshot{Name: "name"})
		f.client.Put("draft", "new")
		if hasEarlierDeletion {
			f.client.Put("other", "content")
			f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "other"})
		}
		f.raiseClusterVersion()
		f.renameFile("draft", "final")
		f.renameFile("final", "last")
		f.client.Put("last", "replacement")
		f.requireFragmentCount(5*time.Minute, 2)
		f.loseFile("last")
		f.deleteSnapshot("name")
		f.requireFragmentCount(5*time.Minute, 2)
		f.requireEarlierContent("draft", version, "pinned")

		f.client.Put("last", "repaired")
		f.requireFragmentCount(5*time.Minute, 1)
		f.requireEmptyRenameLog()
	}
}

// The chain is longer than a prune follows, and than one release removes.
func TestPinnedVersionIsFollowedThroughManySavesAndRenames(t *testing.T) {
	const saveCount = 40
	f := newFixture(t, time.Second)
	f.client.Put("take 0", "pinned")
	version := f.createSnapshot(history.Snapshot{Name: "name"})
	for index := range saveCount {
		f.saveWithBackup(fmt.Sprint("take ", index), "edited")
		f.renameFile(fmt.Sprint("take ", index), fmt.Sprint("take ", index+1))
	}
	f.requireFragmentCount(5*time.Minute, 2)
	lastPath := fmt.Sprint("take ", saveCount)
	f.loseFile(lastPath)
	f.deleteSnapshot("name")
	f.requireFragmentCount(5*time.Minute, 2)
	f.requireEarlierContent("take 0", version, "pinned")

	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: lastPath})
	f.requireFragmentCount(5*time.Minute, 0)
	f.requireEmptyRenameLog()
}

// No record counts the one reference of such a successor's blob.
func TestSmallLostSuccessorOfARenameOntoAFileKeepsThatFile(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("report", "old")
	version := f.getState().Head.Version
	f.client.Put("temporary", "new")
	f.loseFile("temporary")
	f.renameFile("temporary", "report")
	f.renameFile("report", "final")
	f.requireFragmentCount(5*time.Minute, 2)
	f.requireEarlierContent("report", version, "old")
	require.EqualValues(t, 1, f.getState().KeptFileCount)
}

// The replacement's earlier blob still has all its holders.
func TestDeletedSnapshotKeepsTheVersionOfARenamedFileWhoseAppendIsLost(t *testing.T) {
	f := newFixture(t, time.Second)
	version := f.renamePinnedFile(func() {})
	f.renameFile("final", "last")
	f.KillNodes(8, 9, 10)
	submission := f.client.MakePut("last", "appended")
	change := &submission.Operation.Changes[0]
	change.Kind, change.Source, submission.ConfirmedEpoch = history.ChangeWriteRanges, "last", f.Group.Epoch
	change.Pieces = []history.Piece{{Kind: history.PieceSource, Length: history.ToEnd}, {Kind: history.PieceContent, Length: 8}}
	f.client.RequireApplied(submission)
	f.deleteSnapshot("first")
	f.requireFragmentCount(5*time.Minute, 3)
	f.requireEarlierContent("draft", version, "pinned")
	f.RestartNodes(8, 9, 10)
	f.requireFragmentCount(5*time.Minute, 2)
	f.requireEmptyRenameLog()
}

func TestDeletionOfARestoredFileFreesSpaceWithoutThreeMembers(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.KillNodes(8, 9, 10)
	f.overwriteFile("draft", 2)
	restoration := f.client.MakeChange(history.Change{Kind: history.ChangeRestore, Path: "draft", Version: f.getState().Head.Version - 1})
	restoration.ConfirmedEpoch = f.Group.Epoch
	f.client.RequireApplied(restoration)
	f.renameFile("draft", "final")
	f.requireFragmentCount(5*time.Minute, 2)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
	f.requireFragmentCount(5*time.Minute, 0)
	f.requireEmptyRenameLog()
}

func TestSnapshotRetainsNoRenameOfAFileThatItLacks(t *testing.T) {
	f := newSpreadFixture(t, spreadUploadTimeout)
	f.client.Put("report", "pinned")
	f.createSnapshot(history.Snapshot{Name: "name"})
	for range 20 {
		f.overwriteFile("temporary", 2)
		f.renameFile("temporary", "report")
	}
	f.requireFragmentCount(time.Minute, 2)
	f.requireEmptyRenameLog()
}

func TestDeletionAtARotatedPathFreesSpaceAfterADeletedSnapshotWithoutThreeMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := spreadAllocation(t, newFixtureInFormat(t, format, time.Second), spreadUploadTimeout)
		f.Collection.Timeouts.LostFile = time.Minute
		f.RestartNodes(f.Group.GetNodes()...)
		f.Clock.Advance(time.Minute)
		f.overwriteFile("log", 1)
		f.createSnapshot(history.Snapshot{Name: "nightly"})
		f.overwriteFile("log", 1)
		f.renameFile("log", "log.1")
		f.Clock.Advance(time.Minute)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "log.1"})
		f.requireFragmentCount(time.Minute, 1)

		f.overwriteFile("log", 1)
		f.KillNodes(8, 9, 10)
		f.overwriteFile("log", 1)
		f.renameFile("log", "log.1")
		f.overwriteFile("log", 5)
		f.deleteSnapshot("nightly")
		f.Clock.Advance(time.Minute)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "log"})
		// The rotated file remains, and the two versions that precede it at the path.
		// A file that counted as lost would release those after Timeouts.LostFile. At format 4 that is a known issue.
		f.requireFragmentCount(10*time.Minute, chooseByFormat(format, 1, 3))
	})
}

func TestDeletedCopiesAreReleasedWithoutACheckOfHolders(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.KillNodes(8, 9, 10)
	f.client.Put("original", "content")
	for range 20 {
		copying := f.client.MakeChange(history.Change{Kind: history.ChangeCopy, Source: "original", Path: "copy"})
		copying.ConfirmedEpoch = f.Group.Epoch
		f.client.RequireApplied(copying)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "copy"})
	}
	f.Clock.Advance(2 * time.Hour)
	require.Zero(t, f.getState().Usage.RetainedBytes)
	require.Zero(t, f.RequestCounts[wire.KindCheckStripes])
}
