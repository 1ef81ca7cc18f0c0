package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func newFormat3Fixture(t *testing.T) *fixture { return newFixtureInFormat(t, 3, time.Second) }

func TestRenameOfALostFileReleasesNoEarlierVersionInFormat3(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the expiry": 0, "after the expiry": time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newFormat3Fixture(t)
			version := f.renameLostFile(delay)
			f.overwriteFile("other", 2)
			f.requireFragmentCount(5*time.Minute, 4)
			f.requireEarlierContent("shots/scene", version, "old")
			require.Equal(t, history.BaseFormat, f.getState().Format)

			// No client writes after the raise.
			f.ClusterVersions = nil
			f.requireFragmentCount(5*time.Minute, 3)
			f.requireEarlierContent("shots/scene", version, "old")
		})
	}
}

func TestFormat3PrunesDeletionsBesideALostFile(t *testing.T) {
	f := newFormat3Fixture(t)
	f.client.Put("lost", "content")
	f.loseFile("lost")
	f.overwriteFile("other", 2)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "other"})
	f.requireFragmentCount(time.Minute, 1)
}

func TestFormat3PrunesARenameOnceEightMembersAreComplete(t *testing.T) {
	f := newFormat3Fixture(t)
	f.KillNodes(8, 9, 10)
	f.overwriteFile("draft", 2)
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	f.requireFragmentCount(time.Minute, 2)
	f.RestartNodes(8)
	f.requireFragmentCount(5*time.Minute, 1)
}

func TestKnownBugRenameStopsPrunesOfASpreadAllocationInFormat3(t *testing.T) {
	f := spreadAllocation(t, newFormat3Fixture(t), spreadUploadTimeout)
	f.overwriteFile("draft", 2)
	f.requireFragmentCount(time.Minute, 1)
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	f.overwriteFile("other", 2)
	f.Clock.Advance(5 * time.Minute)
	require.Equal(t, 3, f.countKeys(1, kv.SpaceFragment), "the bug no longer shows")
	f.ClusterVersions = nil
	f.requireFragmentCount(5*time.Minute, 2)
	t.Skip("known bug: before cluster version 4, a spread allocation is not pruned after a rename")
}

func TestRenameThatOvertakesAPruneOfFormat3ReleasesNoEarlierVersion(t *testing.T) {
	f := newFormat3Fixture(t)
	var submitPrune func()
	f.Collection.Submit = func(_ cluster.AllocationID, operation history.Operation, done func(history.Result, error)) {
		submitPrune = func() {
			submission := f.client.MakeChange(operation.Changes[0])
			operation.ID = submission.Operation.ID
			submission.Operation = operation
			f.client.Coordinator.Submit(submission, done)
		}
	}
	f.RestartNodes(f.Group.GetNodes()...)
	f.client.Put("draft", "old")
	version := f.getState().Head.Version
	f.client.Put("draft", "new")
	f.loseFile("draft")
	require.True(t, f.Clock.AdvanceUntil(time.Minute, func() bool { return submitPrune != nil }))
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	submitPrune()
	f.requireFragmentCount(time.Minute, 2)
	f.requireEarlierContent("draft", version, "old")
}

func TestFormat3BatchThatWritesAndRenamesALostFileKeepsItsEarlierVersion(t *testing.T) {
	f := newFormat3Fixture(t)
	f.client.Put("draft", "old")
	version := f.getState().Head.Version
	f.putAndRenameDraft()
	f.loseFile("final")
	f.requireFragmentCount(5*time.Minute, 2)
	f.ClusterVersions = nil
	f.overwriteFile("other", 2*history.RetainedRecords)
	f.requireFragmentCount(5*time.Minute, 3)
	require.Greater(t, f.getState().PrunedVersion, version)
	f.requireEarlierContent("draft", version, "old")

	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
	f.requireFragmentCount(5*time.Minute, 1)
}

func TestKnownBugRenameThatExpiredInFormat3ProtectsNoPinnedVersion(t *testing.T) {
	f := newFormat3Fixture(t)
	f.renamePinnedFile(func() {})
	f.ClusterVersions = nil
	f.loseFile("final")
	f.deleteSnapshot("first")
	// With a fix, the pinned version stays, and the count is 2.
	f.requireFragmentCount(10*time.Minute, 1)
}

func TestKnownBugFormat3BatchThatWritesAndRenamesKeepsOnlyTheReplacedVersion(t *testing.T) {
	f := newFormat3Fixture(t)
	f.overwriteFile("draft", 2)
	f.putAndRenameDraft()
	f.loseFile("final")
	f.requireFragmentCount(time.Minute, 3)
	f.ClusterVersions = nil
	// With a fix, both earlier versions stay, and the count is 3.
	f.requireFragmentCount(5*time.Minute, 2)
}
