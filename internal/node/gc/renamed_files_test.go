package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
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

// chooseByFormat returns an expected value that the rename log has changed.
func chooseByFormat[T any](format history.Format, withoutLog, withLog T) T {
	if format < 5 {
		return withoutLog
	}
	return withLog
}

func TestRenameOfALostFileReleasesNoEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for name, delay := range map[string]time.Duration{"before the expiry": 0, "after the expiry": time.Minute} {
			t.Run(name, func(t *testing.T) {
				f := newFixtureInFormat(t, format, time.Second)
				version := f.renameLostFile(delay)
				f.requireFragmentCount(5*time.Minute, 2)
				f.requireEarlierContent("shots/scene", version, "old")

				f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final/take"})
				f.requireFragmentCount(2*time.Minute, 0)
			})
		}
	})
}

func TestRenamedLostFileBlocksUntilTheTimeout(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.Collection.Timeouts.LostFile = time.Hour
		f.RestartNodes(f.Group.GetNodes()...)
		f.Clock.Advance(time.Minute)
		f.renameLostFile(0)
		f.requireFragmentCount(59*time.Minute, 2)
		f.requireFragmentCount(3*time.Minute, 1)
	})
}

func TestRenameOfAReadableFileDelaysNoPrune(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.KillNodes(8, 9, 10)
		f.overwriteFile("draft", 2)
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
		version := f.getState().Head.Version
		f.Clock.Advance(time.Minute)
		require.GreaterOrEqual(t, f.getState().Horizon, version)
	})
}

func TestRenamedLostFileIsFollowedThroughAReusedName(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		version := f.renameLostFile(0)
		f.client.Put("final/scene", "unrelated")
		f.Clock.Advance(5 * time.Minute)
		f.requireEarlierContent("shots/scene", version, "old")
	})
}

func TestRenamedLostFilesShareOneTimeout(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.Collection.Timeouts.LostFile = time.Hour
		f.RestartNodes(f.Group.GetNodes()...)
		f.Clock.Advance(time.Minute)
		for _, path := range []string{"shots/a", "shots/b", "shots/c"} {
			f.overwriteFile(path, 2)
			f.loseFile(path)
		}
		f.applyChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "shots/", Path: "final/"})
		f.requireFragmentCount(62*time.Minute, 3)
	})
}

func TestRenamedLostFileStopsNoPruningOfOtherFiles(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		version := f.renameLostFile(0)
		f.overwriteFile("other", 3)
		f.requireFragmentCount(5*time.Minute, 3)
		f.requireEarlierContent("shots/scene", version, "old")
	})
}

func TestRenamedFileOnSevenMembersProtectsItsEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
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
	})
}

// The two former paths keep the same content, and must not count each other as its remaining reference.
func TestDeletionReleasesEachFormerPathOfALostFile(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.overwriteFile("first", 2)
		f.client.Put("second", "replaced")
		f.loseFile("first")
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "first", Path: "second"})
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "second", Path: "third"})
		f.requireFragmentCount(5*time.Minute, 3)
		// Format 4 also keeps the moved file at each source.
		require.Equal(t, chooseByFormat[uint64](format, 4, 2), f.getState().KeptFileCount)

		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "third", Path: "fourth"})
		f.requireFragmentCount(5*time.Minute, 3)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "fourth"})
		f.requireFragmentCount(2*time.Minute, 0)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func (f *fixture) setAttribute(path string) {
	f.applyChange(history.Change{Kind: history.ChangeSetAttributes, Path: path, Attributes: []history.Attribute{{Key: "mode", Value: "1"}}})
}

func TestLostFileIsFollowedThroughAChangeOfAttributes(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Hour)
		f.client.Put("first", "old")
		version := f.getState().Head.Version
		f.client.Put("first", "new")
		f.loseFile("first")
		f.setAttribute("first")
		f.Clock.Advance(2 * time.Hour)
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "first", Path: "second"})
		f.setAttribute("second")
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "second", Path: "third"})
		f.client.Put("second", "unrelated")
		for _, delay := range []time.Duration{5 * time.Minute, 2 * time.Hour} {
			f.requireFragmentCount(delay, 3)
			f.requireEarlierContent("first", version, "old")
		}
		// Two kept files of the first path have the lost content.
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "third"})
		f.requireFragmentCount(2*time.Hour, 1)
	})
}

// An editor saves by renaming the file to a backup, writing a new one, and deleting the backup.
func TestRenameOfALostFileKeepsTheVersionThatAnEditorMovedAside(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.client.Put("shots/scene", "old")
		version := f.getState().Head.Version
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "shots/scene", Path: "shots/scene~"})
		f.client.Put("shots/scene", "new")
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "shots/scene~"})
		f.loseFile("shots/scene")
		f.applyChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "shots/", Path: "final/"})
		f.requireFragmentCount(5*time.Minute, 2)
		f.requireEarlierContent("shots/scene", version, "old")
	})
}

func TestRenamedLostFileIsFollowedThroughALostReplacement(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		version := f.renameLostFile(0)
		f.client.Put("final/take", "replacement")
		f.loseFile("final/take")
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "final/take", Path: "last"})
		f.requireFragmentCount(5*time.Minute, 3)
		f.requireEarlierContent("shots/scene", version, "old")
	})
}

func TestTruncationOfARenamedLostFileReleasesItsEarlierVersions(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.client.Put("first", "old")
		blob := f.client.PutStaged("first", make([]byte, erasure.StripeSize+1), cluster.AllSlots)
		f.Clock.Advance(10 * time.Millisecond)
		for id := cluster.NodeID(6); id <= cluster.MemberCount; id++ {
			f.Nodes[id].Node.WithReplica(f.client.Allocation, func(locked *replica.Replica) {
				address := wire.FragmentAddress{Blob: blob.ID, Stripe: 1, Slot: locked.GetHeader().Slot}
				f.Nodes[id].Store.Write([]kv.Mutation{{Key: replica.MakeFragmentKey(f.client.Allocation, address)}})
				locked.RequestReplacement(blob, 1)
			})
		}
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "first", Path: "second"})
		f.Clock.Advance(5 * time.Minute)
		require.Equal(t, chooseByFormat[uint64](format, 2, 1), f.getState().KeptFileCount)

		pieces := []history.Piece{{Kind: history.PieceSource, Length: erasure.StripeSize}}
		truncation := f.client.MakeChange(history.Change{Kind: history.ChangeWriteRanges, Source: "second", Path: "second", Pieces: pieces})
		truncation.ConfirmedEpoch = f.Group.Epoch
		f.client.RequireApplied(truncation)
		f.Clock.Advance(5 * time.Minute)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func TestDeletionOfACopyOfALostFileReleasesItsEarlierVersions(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.client.Put("original", "content")
		f.client.Put("copy", "replaced")
		f.applyChange(history.Change{Kind: history.ChangeCopy, Source: "original", Path: "copy"})
		f.loseFile("original")
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "copy"})
		f.requireFragmentCount(2*time.Minute, 1)
	})
}

func TestLaterLossOfARenamedFileHasItsOwnTimeout(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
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
	})
}

// putAndRenameDraft writes draft and renames it to final in one operation.
func (f *fixture) putAndRenameDraft() {
	submission := f.client.MakePut("draft", "new")
	rename := history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"}
	submission.Operation.Changes = append(submission.Operation.Changes, rename)
	f.client.RequireApplied(submission)
}

func TestLostFileThatOneBatchWritesAndRenamesKeepsItsEarlierVersions(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for name, delay := range map[string]time.Duration{"one prune": 0, "two prunes": 50 * time.Minute} {
			t.Run(name, func(t *testing.T) {
				f := newFixtureInFormat(t, format, time.Hour)
				f.client.Put("draft", "first")
				version := f.getState().Head.Version
				f.client.Put("draft", "second")
				f.Clock.Advance(delay)
				f.putAndRenameDraft()
				f.loseFile("final")
				for _, duration := range []time.Duration{30 * time.Minute, 2 * time.Hour} {
					f.requireFragmentCount(duration, 3)
					f.requireEarlierContent("draft", version, "first")
					f.requireEarlierContent("draft", version+1, "second")
				}
				f.applyChange(history.Change{Kind: history.ChangeRestore, Path: "draft", Version: version + 1})
				f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
				f.requireFragmentCount(2*time.Hour, 1)
				require.Zero(t, f.getState().KeptFileCount)
			})
		}
	})
}

func TestDeletionOfAFileThatOneBatchWroteAndRenamedReleasesItsEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.client.Put("draft", "old")
		f.putAndRenameDraft()
		f.loseFile("final")
		f.requireFragmentCount(5*time.Minute, 2)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final"})
		f.requireFragmentCount(2*time.Minute, 0)
	})
}

func TestNewFileAtTheFormerPathOfALostFileReleasesNoEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for name, test := range map[string]struct {
			earlierCount, lostCount, laterCount int
			beforeRename, afterRename           time.Duration
			isOneBatch                          bool
		}{
			"one prune":                {lostCount: 1, laterCount: 1},
			"after the expiry":         {lostCount: 1, laterCount: 1, afterRename: 3 * time.Minute},
			"rename above the horizon": {lostCount: 3, laterCount: 1, beforeRename: 50 * time.Second},
			"several releases":         {earlierCount: 300, lostCount: 1, laterCount: 1},
			"overwritten":              {lostCount: 1, laterCount: 20},
			"written and renamed":      {laterCount: 1, isOneBatch: true},
		} {
			t.Run(name, func(t *testing.T) {
				f := newFixtureInFormat(t, format, time.Minute)
				f.overwriteFile("draft", test.earlierCount)
				f.client.Put("draft", "old")
				version := f.getState().Head.Version
				for range test.lostCount {
					f.client.Put("draft", "new")
					f.loseFile("draft")
				}
				f.Clock.Advance(test.beforeRename)
				if test.isOneBatch {
					f.putAndRenameDraft()
					f.loseFile("final")
				} else {
					f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
				}
				f.Clock.Advance(test.afterRename)
				f.overwriteFile("draft", test.laterCount)
				f.Clock.Advance(3 * time.Minute)
				f.requireEarlierContent("draft", version, "old")

				f.client.Put("final", "repaired")
				f.requireFragmentCount(5*time.Minute, 2)
				require.Zero(t, f.getState().KeptFileCount)
			})
		}
	})
}

func TestReplacedOrDeletedLostFileHoldsNoLaterVersionsOfItsPath(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		for _, path := range []string{"copied", "deleted"} {
			f.overwriteFile(path, 2)
		}
		f.applyChange(history.Change{Kind: history.ChangeCopy, Source: "copied", Path: "copy"})
		f.setAttribute("deleted")
		f.loseFile("copied")
		f.loseFile("deleted")
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "deleted"})
		for _, path := range []string{"copied", "deleted"} {
			f.overwriteFile(path, 2)
		}
		f.requireFragmentCount(5*time.Minute, 3)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

// A former file costs a check of its holders and, if it lacks some, a search of all references.
func TestDeletedFileIsNoFormerFile(t *testing.T) {
	f := newFixtureInFormat(t, 4, time.Second)
	f.KillNodes(8, 9, 10)
	f.client.Put("draft", "deleted")
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "draft"})
	f.client.Put("draft", "current")
	f.Clock.Advance(time.Minute)
	versions := history.KeptRange{Path: "draft", LastVersion: f.getState().Horizon}
	kept, isFound := history.FindKeptRun(f.Nodes[responsibleNode].Store, f.client.Allocation, f.getState(), versions)
	require.True(t, isFound)
	require.Nil(t, kept.Former)
}

// Each prune of a spread allocation keeps the replaced files, and each rotation leaves a former file.
func TestRotatedFilesOfASpreadAllocationAreReleased(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := spreadAllocation(t, newFixtureInFormat(t, format, time.Second), spreadUploadTimeout)
		for range 5 {
			f.overwriteFile("log", 2)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "log", Path: "log.1"})
		}
		f.client.Put("log", "current")
		f.requireFragmentCount(time.Minute, 2)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func TestSecondRenameFromTheFormerPathOfALostFileReleasesNoEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for name, test := range map[string]struct {
			delay                time.Duration
			isLaterFileDiscarded bool
		}{
			"one prune":        {},
			"after the expiry": {delay: time.Minute},
			"the later file is lost, and deleted at its target": {isLaterFileDiscarded: true},
		} {
			t.Run(name, func(t *testing.T) {
				f := newFixtureInFormat(t, format, time.Second)
				version := f.renameLostFile(test.delay)
				f.client.Put("shots/scene", "unrelated")
				f.Clock.Advance(test.delay)
				if test.isLaterFileDiscarded {
					f.loseFile("shots/scene")
				}
				f.applyChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "shots/", Path: "second/"})
				f.Clock.Advance(5 * time.Minute)
				f.requireEarlierContent("shots/scene", version, "old")
				f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "second/scene"})
				f.Clock.Advance(5 * time.Minute)
				f.requireEarlierContent("shots/scene", version, "old")

				f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final/take"})
				f.requireFragmentCount(5*time.Minute, 0)
				require.Zero(t, f.getState().KeptFileCount)
			})
		}
	})
}

func TestDeletionOfTheLastRenamedFileFreesSpaceWithoutThreeMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.KillNodes(8, 9, 10)
		for _, target := range []string{"first", "second", "third"} {
			f.overwriteFile("temporary", 2)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "temporary", Path: target})
		}
		f.requireFragmentCount(5*time.Minute, 6)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "third"})
		// Format 4 also releases the earlier versions of the two other files.
		f.requireFragmentCount(5*time.Minute, chooseByFormat(format, 2, 4))
		require.Equal(t, chooseByFormat[uint64](format, 0, 2), f.getState().KeptFileCount)
	})
}

func TestRotatedFilesOfAnAbsentPathAreReleased(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := spreadAllocation(t, newFixtureInFormat(t, format, time.Second), spreadUploadTimeout)
		for _, target := range []string{"log.1", "log.2", "log.1"} {
			f.overwriteFile("log", 2)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "log", Path: target})
		}
		f.requireFragmentCount(time.Minute, 2)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func TestDeletionAtTheFormerPathOfALostFileReleasesNoEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		const path = "shots/scene"
		deletion := history.Change{Kind: history.ChangeDelete, Path: path}
		for name, test := range map[string]struct {
			putCount int
			removal  history.Change
		}{
			"deleted":            {1, deletion},
			"overwritten":        {3, deletion},
			"overwritten often":  {20, deletion},
			"empty, and deleted": {0, deletion},
			"empty, and renamed": {0, history.Change{Kind: history.ChangeRename, Source: path, Path: "empty"}},
		} {
			for _, delays := range [][2]time.Duration{{0, 0}, {30 * time.Second, 0}, {3 * time.Minute, 0}, {0, 3 * time.Minute}} {
				t.Run(fmt.Sprint(name, delays), func(t *testing.T) {
					f := newFixtureInFormat(t, format, time.Minute)
					version := f.renameLostFile(0)
					for range 2 {
						f.Clock.Advance(delays[0])
						f.applyChange(history.Change{Kind: history.ChangePut, Path: path})
						f.overwriteFile(path, test.putCount)
						f.Clock.Advance(delays[1])
						f.applyChange(test.removal)
					}
					f.Clock.Advance(5 * time.Minute)
					f.requireEarlierContent(path, version, "old")

					f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "final/take"})
					f.requireFragmentCount(5*time.Minute, 0)
					require.Zero(t, f.getState().KeptFileCount)
				})
			}
		}
	})
}

func TestDeletionAtTheFormerPathOfAReadableFileFreesSpaceWithoutThreeMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		for _, delay := range []time.Duration{0, time.Minute} {
			f := newFixtureInFormat(t, format, time.Second)
			f.KillNodes(8, 9, 10)
			f.overwriteFile("log", 2)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "log", Path: "log.1"})
			f.overwriteFile("log", 3)
			f.Clock.Advance(delay)
			f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "log"})
			f.Clock.Advance(5 * time.Minute)
			// The renamed file remains, and at most its own earlier version.
			require.LessOrEqual(t, f.countKeys(1, kv.SpaceFragment), 2)
		}
	})
}

// Above the horizon, only the batch's record distinguishes a rename from a deletion, which would release the earlier version.
func TestUnexpiredRenameOfAFileOnSevenMembersReleasesNoEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, 10*time.Minute)
		f.client.Put("draft", "old")
		version := f.getState().Head.Version
		f.KillNodes(8, 9, 10)
		f.client.Put("draft", "new")
		f.Clock.Advance(15 * time.Minute)
		require.NotZero(t, f.getState().KeptFileCount)
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"})
		f.Clock.Advance(5 * time.Minute)
		f.requireEarlierContent("draft", version, "old")
	})
}

func TestDeletedLogOfASpreadAllocationIsReleased(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := spreadAllocation(t, newFixtureInFormat(t, format, time.Second), spreadUploadTimeout)
		for range 5 {
			f.overwriteFile("log", 2)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "log", Path: "log.1"})
			f.overwriteFile("log", 2)
			f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "log"})
		}
		f.requireFragmentCount(time.Minute, 1)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func TestBatchThatRenamesALostFileAndReusesItsPathReleasesNoEarlierVersion(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.overwriteFile("draft", 2)
		f.loseFile("draft")
		submission := f.client.MakePut("draft", "unrelated")
		rename := history.Change{Kind: history.ChangeRename, Source: "draft", Path: "final"}
		submission.Operation.Changes = append([]history.Change{rename}, submission.Operation.Changes...)
		f.client.RequireApplied(submission)
		// Format 4 takes a file for renamed only if its path was absent in some version.
		f.requireFragmentCount(5*time.Minute, chooseByFormat(format, 2, 3))
	})
}

func TestDeletionOfALaterRenamedFileKeepsTheEarlierVersionOfAFileOnSevenMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.client.Put("draft", "old")
		version := f.getState().Head.Version
		f.KillNodes(8, 9, 10)
		for _, target := range []string{"first", "second"} {
			f.client.Put("draft", target)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "draft", Path: target})
		}
		f.requireFragmentCount(5*time.Minute, 3)
		f.requireEarlierContent("draft", version, "old")

		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "second"})
		// Beside such a last file, format 4 counts a former file only if it is unreadable.
		f.requireFragmentCount(5*time.Minute, chooseByFormat(format, 1, 2))
		require.Equal(t, "first", f.client.Get("first"))
	})
}

func TestTimeoutOfAFormerFileReleasesNoEarlierVersionOfARenamedFileOnSevenMembers(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := newFixtureInFormat(t, format, time.Second)
		f.Collection.Timeouts.LostFile = 10 * time.Minute
		f.RestartNodes(f.Group.GetNodes()...)
		f.Clock.Advance(time.Minute)
		f.renameLostFile(0)
		f.client.Put("shots/scene", "intact")
		version := f.getState().Head.Version
		// These members are among the 5 holders of the lost file, so the running ones prove that it is lost.
		f.KillNodes(3, 4, 5)
		f.client.Put("shots/scene", "on seven members")
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "shots/scene", Path: "second"})
		f.Clock.Advance(20 * time.Minute)
		f.requireEarlierContent("shots/scene", version, "intact")

		// The timeout applies once the last file has SuccessorQuorum holders.
		f.RestartNodes(3, 4, 5)
		f.requireFragmentCount(20*time.Minute, 2)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func TestReleasedContentOfAFormerFileStartsNoLostFileTimeout(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		f := spreadAllocation(t, newFixtureInFormat(t, format, time.Second), spreadUploadTimeout)
		f.Collection.Timeouts.LostFile = time.Minute
		f.RestartNodes(f.Group.GetNodes()...)
		f.Clock.Advance(time.Minute)
		rotation := history.Change{Kind: history.ChangeRename, Source: "log", Path: "log.1"}
		f.overwriteFile("log", 1)
		f.createSnapshot(history.Snapshot{Name: "nightly"})
		f.overwriteFile("log", 1)
		f.applyChange(rotation)
		f.Clock.Advance(time.Minute)
		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "log.1"})
		f.requireFragmentCount(time.Minute, 1)
		f.overwriteFile("log", 1)
		f.Clock.Advance(time.Minute)

		f.KillNodes(8, 9, 10)
		f.overwriteFile("log", 1)
		f.applyChange(rotation)
		f.deleteSnapshot("nightly")
		f.requireFragmentCount(10*time.Minute, 3)

		f.RestartNodes(8, 9, 10)
		f.requireFragmentCount(10*time.Minute, 1)
		require.Zero(t, f.getState().KeptFileCount)
	})
}

func TestLostFileKeepsNoLaterSavesThroughItsTemporaryPath(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, format history.Format) {
		const saveCount = 5
		f := newFixtureInFormat(t, format, time.Minute)
		f.client.Put("temporary", "lost")
		f.loseFile("temporary")
		f.applyChange(history.Change{Kind: history.ChangeRename, Source: "temporary", Path: "first"})
		for range saveCount {
			f.overwriteFile("temporary", 1)
			f.applyChange(history.Change{Kind: history.ChangeRename, Source: "temporary", Path: "report"})
		}
		// A release of format 4 takes all kept files of a path or none.
		f.requireFragmentCount(5*time.Minute, chooseByFormat(format, 1+saveCount, 2))

		f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "first"})
		f.requireFragmentCount(5*time.Minute, 1)
	})
}
