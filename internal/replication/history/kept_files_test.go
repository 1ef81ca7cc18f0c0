package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeptFileIsReadableUntilItsRelease(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("deleted", "content"))
	for _, content := range []string{"version 2", "version 3", "version 4"} {
		r.commitChanges(makePut("file", content))
	}
	r.commitChanges(makeDelete("deleted"))
	effects := r.commitChanges(Change{Kind: ChangePrune, Version: 5, Prune: &PruneOptions{KeepsReplaced: true}})
	require.Len(t, effects.Released, 1)
	require.EqualValues(t, 2, r.state.KeptFileCount)

	makeQuery := func(version uint64) Query {
		return Query{Kind: QueryFile, Path: "file", AtVersion: true, Version: version}
	}
	for version, expected := range map[uint64]Status{1: StatusVersionPruned, 2: StatusOK, 3: StatusOK, 4: StatusVersionPruned} {
		require.Equal(t, expected, r.runQuery(makeQuery(version)).Status, "version %d", version)
	}
	require.Equal(t, StatusVersionPruned, r.runQuery(Query{Kind: QueryList, AtVersion: true, Version: 2}).Status)

	effects = r.commitChanges(Change{Kind: ChangePrune, Version: 3, Prune: &PruneOptions{ReleasedPaths: []string{"absent", "file"}}})
	require.Len(t, effects.Released, 1)
	require.True(t, effects.Affects(new(makeQuery(2))))
	require.Equal(t, StatusVersionPruned, r.runQuery(makeQuery(2)).Status)

	r.commitChanges(Change{Kind: ChangeRestore, Path: "file", Version: 3})
	require.Equal(t, makeETag("version 3"), r.getFile("file").ETag)
	effects = r.commitChanges(Change{Kind: ChangePrune, Version: 5, Prune: &PruneOptions{ReleasedPaths: []string{"file"}}})
	require.Empty(t, effects.Released)
	require.Zero(t, r.state.KeptFileCount)
}

// A release may be committed after the pin has ended.
func TestRunEndsBeforeAPinnedFileWithAnotherSuccessor(t *testing.T) {
	r := newTestReplica(t)
	for _, target := range []string{"report", "other", "report"} {
		r.commitChanges(makePut("temporary", "earlier"))
		if target == "other" {
			r.commitChanges(Change{Kind: ChangeCreateSnapshot, Version: r.state.Head.Version, Snapshot: &Snapshot{Name: "name"}})
		}
		r.commitChanges(makePut("temporary", "later"), Change{Kind: ChangeRename, Source: "temporary", Path: target})
	}
	r.commitChanges(Change{Kind: ChangePrune, Version: r.state.Head.Version, Prune: &PruneOptions{KeepsReplaced: true}})
	require.Equal(t, 3, len(slices.Collect(ScanKeptRuns(r.store, testAllocation, &r.state, KeptRange{Path: "temporary"}))))

	options := &PruneOptions{ReleasedRanges: []KeptRange{{"temporary", 5, 5}}}
	r.commitChanges(Change{Kind: ChangePrune, Version: r.state.Horizon, Prune: options})
	require.EqualValues(t, 1, r.state.Snapshots.FileCount)
	var ranges []KeptRange
	for run := range ScanKeptRuns(r.store, testAllocation, &r.state, KeptRange{Path: "temporary"}) {
		require.Equal(t, "report", run.RenamedPath)
		ranges = append(ranges, run.KeptRange)
	}
	require.Equal(t, []KeptRange{{"temporary", 2, 2}, {"temporary", 7, 7}}, ranges)
}

func TestPruneKeepsTheRecordsAboveItsLimit(t *testing.T) {
	r := newTestReplica(t)
	r.commitEmptyBatches(3 * RetainedRecords)
	r.commitChanges(Change{Kind: ChangePrune, Version: 2 * RetainedRecords, Prune: &PruneOptions{RecordLimit: 5}})
	require.EqualValues(t, 2*RetainedRecords, r.state.Horizon)
	require.EqualValues(t, 5, r.state.PrunedVersion)
}
