package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// renameLostFile moves a lost file from shots/scene to final/take after delay. It returns the version of its earlier content.
func (f *fixture) renameLostFile(delay time.Duration) uint64 {
	f.client.Put("shots/scene", "old")
	version := f.getState().Head.Version
	f.client.Put("shots/scene", "new")
	f.loseFile("shots/scene")
	f.Clock.Advance(delay)
	f.applyChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "shots/", Path: "final/"})
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "final/scene", Path: "final/take"})
	return version
}

func TestRenameOfALostFileReleasesNoEarlierVersion(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the expiry": 0, "after the expiry": time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, time.Second)
			version := f.renameLostFile(delay)
			f.requireFragmentCount(5*time.Minute, 2)
			f.requireEarlierContent("shots/scene", version, "old")

			f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final/take"})
			f.requireFragmentCount(2*time.Minute, 0)
		})
	}
}

func TestRenamedLostFileBlocksUntilTheTimeout(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Hour
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(time.Minute)
	f.renameLostFile(0)
	f.requireFragmentCount(59*time.Minute, 2)
	f.requireFragmentCount(3*time.Minute, 1)
}

func TestRenameOfAReadableFileDelaysNoPrune(t *testing.T) {
	f := newFixture(t, time.Second)
	f.KillNodes(8, 9, 10)
	f.overwriteFile("draft", 2)
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	version := f.getState().Head.Version
	f.Clock.Advance(time.Minute)
	require.GreaterOrEqual(t, f.getState().Horizon, version)
}

func TestRenamedLostFileIsFollowedThroughAReusedName(t *testing.T) {
	f := newFixture(t, time.Second)
	version := f.renameLostFile(0)
	f.client.Put("final/scene", "unrelated")
	f.Clock.Advance(5 * time.Minute)
	f.requireEarlierContent("shots/scene", version, "old")
}

func TestRenamedLostFilesShareOneTimeout(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Hour
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(time.Minute)
	for _, path := range []string{"shots/a", "shots/b", "shots/c"} {
		f.overwriteFile(path, 2)
		f.loseFile(path)
	}
	f.applyChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "shots/", Path: "final/"})
	f.requireFragmentCount(62*time.Minute, 3)
}

func TestRenamedLostFileStopsNoPruningOfOtherFiles(t *testing.T) {
	f := newFixture(t, time.Second)
	version := f.renameLostFile(0)
	f.overwriteFile("other", 3)
	f.requireFragmentCount(5*time.Minute, 3)
	f.requireEarlierContent("shots/scene", version, "old")
}

func TestRenamedFileOnSevenMembersProtectsItsEarlierVersion(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("draft", "old")
	version := f.getState().Head.Version
	f.KillNodes(8, 9, 10)
	f.client.Put("draft", "new")
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	f.requireFragmentCount(5*time.Minute, 2)
	f.requireEarlierContent("draft", version, "old")

	f.RestartNodes(8, 9, 10)
	f.requireFragmentCount(5*time.Minute, 1)
	require.Zero(t, f.getState().KeptFileCount)
}

// The two former paths keep the same content, and must not count each other as its remaining reference.
func TestDeletionReleasesEachFormerPathOfALostFile(t *testing.T) {
	f := newFixture(t, time.Second)
	f.overwriteFile("first", 2)
	f.client.Put("second", "replaced")
	f.loseFile("first")
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "first", Path: "second"})
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "second", Path: "third"})
	f.requireFragmentCount(5*time.Minute, 3)
	require.EqualValues(t, 4, f.getState().KeptFileCount)

	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "third", Path: "fourth"})
	f.requireFragmentCount(5*time.Minute, 3)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "fourth"})
	f.requireFragmentCount(2*time.Minute, 0)
	require.Zero(t, f.getState().KeptFileCount)
}

func TestDeletionOfACopyOfALostFileReleasesItsEarlierVersions(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("original", "content")
	f.client.Put("copy", "replaced")
	f.applyChange(history.Change{Kind: history.ChangeCopy, Source: "original", Path: "copy"})
	f.loseFile("original")
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "copy"})
	f.requireFragmentCount(2*time.Minute, 1)
}

func TestLaterLossOfARenamedFileHasItsOwnTimeout(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Hour
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(time.Minute)
	f.renameLostFile(0)
	f.Clock.Advance(45 * time.Minute)
	f.client.Put("draft", "old")
	version := f.getState().Head.Version
	f.client.Put("draft", "new")
	f.loseFile("draft")
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final/draft"})
	f.Clock.Advance(59 * time.Minute)
	f.requireEarlierContent("draft", version, "old")
	f.requireFragmentCount(3*time.Minute, 2)
}
