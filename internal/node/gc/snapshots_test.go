package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func (f *fixture) createSnapshot(snapshot history.Snapshot) (version uint64) {
	version = f.getState().Head.Version
	f.applyChange(history.Change{Kind: history.ChangeCreateSnapshot, Snapshot: &snapshot, Version: version})
	return version
}

func (f *fixture) deleteSnapshot(name string) {
	f.applyChange(history.Change{Kind: history.ChangeDeleteSnapshot, Snapshot: &history.Snapshot{Name: name}})
}

func TestSnapshotSurvivesTheReplacementOfEveryMember(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.client.Put("file", "pinned")
	version := f.createSnapshot(history.Snapshot{Name: "name"})
	f.overwriteFile("file", 4*history.RetainedRecords)
	f.requireFragmentCount(time.Hour, 2)
	for slot := range cluster.Slot(cluster.MemberCount) {
		f.KillNodes(cluster.NodeID(slot) + 1)
		f.ReplaceMember(slot, cluster.NodeID(slot)+11, memstore.New(memstore.SyncManual))
		f.RequireConverged(10 * time.Minute)
	}
	require.NotZero(t, f.RequestCounts[wire.KindFetchStateTransfer])

	f.deleteSnapshot("name")
	f.Clock.Advance(59 * time.Second)
	f.requireEarlierContent("file", version, "pinned")
	f.Clock.Advance(time.Minute)
	require.Equal(t, 1, f.countKeys(11, kv.SpaceFragment))
}

func TestDeletedSnapshotKeepsTheLastReadableVersionOfAFile(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("file", "pinned")
	version := f.createSnapshot(history.Snapshot{Name: "name"})
	f.overwriteFile("file", 2)
	f.requireFragmentCount(time.Minute, 2)
	f.KillNodes(8, 9, 10)
	f.deleteSnapshot("name")
	f.requireFragmentCount(time.Hour, 2)
	f.requireEarlierContent("file", version, "pinned")
	f.RestartNodes(8, 9, 10)
	f.requireFragmentCount(5*time.Minute, 1)
}

func TestSnapshotExpiresWithoutTheFirstMember(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Environment.Clock = shiftedClock{f.client.Process, -100 * time.Hour}
	f.client.Put("file", "pinned")
	f.createSnapshot(history.Snapshot{Name: "name", Lifetime: time.Hour})
	f.overwriteFile("file", 2)
	f.RestartNodes(1, 3, 4, 5, 6, 7, 8, 9, 10)
	f.KillNodes(responsibleNode)
	f.requireFragmentCount(59*time.Minute, 2)
	f.requireFragmentCount(3*time.Minute, 1)
	require.Zero(t, f.getState().Snapshots.MaintenanceTime)
}

func TestScheduleTakesOneSnapshotInEachPeriod(t *testing.T) {
	const hourCount, keptCount = 8, 3
	f := newFixture(t, time.Second)
	schedule := &history.SnapshotSchedule{Hourly: keptCount}
	f.applyChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{SnapshotSchedule: schedule}})
	f.Clock.Advance(10 * time.Minute)
	for range hourCount {
		f.overwriteFile("file", 2)
		f.Clock.Advance(time.Hour)
	}
	f.requireFragmentCount(0, keptCount)
	state := f.getState()
	require.EqualValues(t, keptCount, state.Snapshots.Count)
	require.EqualValues(t, hourCount+1, state.Snapshots.LastID)
	require.Less(t, state.Head.Version, uint64(6*(hourCount+1)), "the members do not repeat each other's batches")
}

// renamePinnedFile renames draft to final, and lets the rename expire and its record be pruned.
// The snapshot "first" pins the content "pinned" at the returned version.
func (f *fixture) renamePinnedFile(beforeRename func()) (version uint64) {
	f.client.Put("draft", "pinned")
	version = f.createSnapshot(history.Snapshot{Name: "first"})
	f.client.Put("draft", "new")
	beforeRename()
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	renameVersion := f.getState().Head.Version
	f.overwriteFile("other", 2*history.RetainedRecords)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "other"})
	f.Clock.Advance(time.Minute)
	f.RestartNodes(8, 9, 10)
	f.Clock.Advance(5 * time.Minute)
	require.GreaterOrEqual(f.t, f.getState().PrunedVersion, renameVersion)
	require.Zero(f.t, f.getState().KeptFileCount)
	return version
}

func TestDeletedSnapshotKeepsTheLastReadableVersionOfARenamedFile(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		pinAgain := func(f *fixture) { f.createSnapshot(history.Snapshot{Name: "second"}) }
		pinAndReplace := func(f *fixture) { pinAgain(f); f.client.Put("draft", "newer") }
		for name, test := range map[string]struct {
			beforeRename     func(*fixture)
			deletesSecondPin bool
		}{
			"one snapshot":                    {func(*fixture) {}, false},
			"kept before it is pinned":        {func(f *fixture) { f.KillNodes(8, 9, 10) }, false},
			"moved file is pinned":            {pinAgain, false},
			"moved file was pinned":           {pinAgain, true},
			"intermediate version was pinned": {pinAndReplace, true},
		} {
			t.Run(name, func(t *testing.T) {
				f := newFixtureInFormat(t, format, time.Second)
				version := f.renamePinnedFile(func() { test.beforeRename(f) })
				if test.deletesSecondPin {
					f.deleteSnapshot("second")
				}
				f.requireFragmentCount(5*time.Minute, 2)
				f.loseFile("final")
				f.deleteSnapshot("first")
				f.requireFragmentCount(10*time.Minute, 2)
				f.requireEarlierContent("draft", version, "pinned")

				if f.getState().Snapshots.Count > 0 {
					f.deleteSnapshot("second")
				}
				f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
				f.requireFragmentCount(5*time.Minute, 0)
				require.Zero(t, f.getState().KeptFileCount)
			})
		}
	})
}

// A readable file counts only if it records its rename, because its path otherwise equals a deleted one.
func TestDeletedSnapshotKeepsTheEarlierVersionOfAPinnedRenamedFileOnSevenMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		version := f.renamePinnedFile(func() { f.createSnapshot(history.Snapshot{Name: "second"}) })
		f.KillNodes(8, 9, 10)
		f.deleteSnapshot("first")
		f.requireFragmentCount(10*time.Minute, 2)
		f.requireEarlierContent("draft", version, "pinned")
	})
}

// Each prune of a spread allocation has KeepsReplaced, so the collector judges the recorded extents.
func TestDeletedSnapshotReleasesTheEarlierVersionOfAReadableRenamedFile(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for name, isReplaced := range map[string]bool{"unchanged": false, "replaced": true} {
			t.Run(name, func(t *testing.T) {
				f := spreadAllocation(t, newFixtureInFormat(t, format, time.Second), spreadUploadTimeout)
				f.renamePinnedFile(func() {})
				if isReplaced {
					f.client.Put("final", "replacement")
				}
				f.requireFragmentCount(5*time.Minute, 2)
				f.deleteSnapshot("first")
				f.requireFragmentCount(time.Minute, 1)
				require.Zero(t, f.getState().KeptFileCount)
			})
		}
	})
}

// renameUneditedPinnedFile is renamePinnedFile for a snapshot that pins the renamed content itself.
func (f *fixture) renameUneditedPinnedFile() (version uint64) {
	f.client.Put("draft", "pinned")
	version = f.createSnapshot(history.Snapshot{Name: "first"})
	f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
	f.overwriteFile("other", 2*history.RetainedRecords)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "other"})
	f.Clock.Advance(5 * time.Minute)
	require.Greater(f.t, f.getState().PrunedVersion, version)
	return version
}

func TestDeletedSnapshotKeepsTheLastReadableVersionOfAReplacedRenamedFile(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for name, renameFile := range map[string]func(*fixture) uint64{
			"unedited":                 (*fixture).renameUneditedPinnedFile,
			"edited":                   func(f *fixture) uint64 { return f.renamePinnedFile(func() {}) },
			"kept before it is pinned": func(f *fixture) uint64 { return f.renamePinnedFile(func() { f.KillNodes(8, 9, 10) }) },
			"moved file was pinned": func(f *fixture) uint64 {
				defer f.deleteSnapshot("second")
				return f.renamePinnedFile(func() { f.createSnapshot(history.Snapshot{Name: "second"}) })
			},
		} {
			for _, isRepaired := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, isRepaired=%t", name, isRepaired), func(t *testing.T) {
					f := newFixtureInFormat(t, format, time.Second)
					version := renameFile(f)
					f.client.Put("final", "replacement")
					f.requireFragmentCount(5*time.Minute, 2)
					f.loseFile("final")
					f.deleteSnapshot("first")
					f.requireFragmentCount(10*time.Minute, 2)
					f.requireEarlierContent("draft", version, "pinned")

					if isRepaired {
						f.client.Put("final", "repaired")
						f.requireFragmentCount(5*time.Minute, 1)
					} else {
						f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
						f.requireFragmentCount(5*time.Minute, 0)
					}
					require.Zero(t, f.getState().KeptFileCount)
					f.RequireConverged(time.Minute)
				})
			}
		}
	})
}

func TestReplacementOfARenamedFileOnSevenMembersIsNotLost(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.Collection.Timeouts.LostFile = time.Minute
		f.RestartNodes(f.Group.GetNodes()...)
		f.Clock.Advance(time.Minute)
		version := f.renamePinnedFile(func() {})
		f.client.Put("final", "replacement")
		f.requireFragmentCount(5*time.Minute, 2)
		f.KillNodes(8, 9, 10)
		f.deleteSnapshot("first")
		f.requireFragmentCount(time.Hour, 2)
		f.requireEarlierContent("draft", version, "pinned")
		f.RestartNodes(8, 9, 10)
		f.requireFragmentCount(5*time.Minute, 1)
	})
}

func TestDeletedSnapshotReleasesARenamedAndDeletedFileWithoutThreeMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.renameUneditedPinnedFile()
		f.KillNodes(8, 9, 10)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
		f.deleteSnapshot("first")
		f.requireFragmentCount(time.Minute, 0)
	})
}

// The file at the target has the pinned content, so it is no replacement.
func TestDeletedSnapshotKeepsNoUnchangedRenamedFileWithoutThreeMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.renameUneditedPinnedFile()
		f.KillNodes(8, 9, 10)
		f.deleteSnapshot("first")
		f.Clock.Advance(5 * time.Minute)
		require.Zero(t, f.getState().KeptFileCount)
		require.Zero(t, f.getState().Snapshots.EndedCount)
	})
}

func TestDeletedSnapshotKeepsTheLastReadableVersionOfAFileThatWasRenamedTwice(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.renamePinnedFile(func() {})
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "final", Path: "last"})
		f.client.Put("last", "replacement")
		f.requireFragmentCount(5*time.Minute, 2)
		f.loseFile("last")
		f.deleteSnapshot("first")
		// In format 4, the pinned version names only the target of the first rename, which has no file.
		f.requireFragmentCount(10*time.Minute, chooseByFormat(format, 1, 2))
	})
}
