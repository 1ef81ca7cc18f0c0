package history

import (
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
