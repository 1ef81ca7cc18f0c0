package history

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyPrunedVersionsWithoutAChangeAreIdle(t *testing.T) {
	r := newTestReplica(t)
	r.commitEmptyBatches(2)
	r.commitChanges(makePut("first", "A"))
	version := r.state.Head.Version
	r.commitEmptyBatches(RetainedRecords)
	r.pruneAllRecords()
	r.commitChanges(makePut("second", "A"))
	require.Greater(t, r.state.PrunedVersion, version)
	require.True(t, r.state.IsUnchangedBetween(version, r.state.PrunedVersion))
	require.False(t, r.state.IsUnchangedBetween(version-1, r.state.PrunedVersion))
	require.False(t, r.state.IsUnchangedBetween(version, r.state.Head.Version))
}

func TestRangeWriteTakesOnlyAMarkedMD5(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("file", "A"))
	change := Change{
		Kind: ChangeWriteRanges, Path: "file", Source: "file", Content: makeInlineContent("B"),
		Pieces: []Piece{{Kind: PieceSource, Length: ToEnd}, {Kind: PieceContent, Length: 1}},
	}
	r.commitChanges(change)
	require.EqualValues(t, 1, r.getFile("file").ETag.PartCount)
	change.Content.ETag = ETag{MD5: makeETag("ABB").MD5, PartCount: WholeFilePartCount}
	r.commitChanges(change)
	require.Equal(t, makeETag("ABB"), r.getFile("file").ETag)
}

func TestDeletedAllocationKeepsOnlySmallRecords(t *testing.T) {
	r := newTestReplica(t)
	large := r.newOperation()
	for index := range 100 {
		large.Changes = append(large.Changes, makePut(fmt.Sprint(strings.Repeat("p", 1000), index), ""))
	}
	require.Equal(t, StatusOK, r.commitOperation(large).Status)
	small := r.newOperation(makePut("small", ""))
	require.Equal(t, StatusOK, r.commitOperation(small).Status)
	r.commitChanges(Change{Kind: ChangeDeleteAllocation})
	r.store.Write(CollectDeleted(r.store, testAllocation, &r.state, math.MaxInt))

	_, isFound := LoadRecord(r.store, testAllocation, 1)
	require.False(t, isFound)
	require.Equal(t, StatusStale, r.commitOperation(large).Status)
	require.True(t, r.commitOperation(small).Duplicate)
}

func TestExtentListsOfEarlierVersionsCountTowardsTheTotalQuota(t *testing.T) {
	const quota = 100_000
	r := newTestReplica(t)
	r.commitChanges(Change{Kind: ChangeSettings, Settings: SettingsUpdate{TotalQuotaBytes: new(int64(quota))}})
	change := Change{Kind: ChangeWriteRanges, Path: "image", Source: "image", Content: makeInlineContent("A")}
	for range 100 {
		change.Pieces = append(change.Pieces, Piece{Kind: PieceContent, Length: 1}, Piece{Kind: PieceHole, Length: 1})
	}
	saveCount := 0
	for ; r.commitOperation(r.newOperation(change)).Status == StatusOK; saveCount++ {
		require.Less(t, saveCount, 100)
	}
	require.Greater(t, saveCount, 1)
	require.Greater(t, r.runQuery(Query{Kind: QueryState}).State.Usage.StoredBytes, int64(quota/2))

	r.commitChanges(Change{Kind: ChangeRename, Source: "image", Path: "renamed"})
	r.commitChanges(makeDelete("renamed"))
	r.pruneAllRecords()
	require.Zero(t, r.runQuery(Query{Kind: QueryState}).State.Usage.StoredBytes)
}
