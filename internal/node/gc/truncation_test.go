package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestKnownBugTruncationKeepsTheWholeBlob(t *testing.T) {
	const stripeCount = 3
	countFragmentsAfter := func(piece history.Piece) int {
		f := newFixture(t, time.Second)
		f.client.PutStaged("file", make([]byte, stripeCount*erasure.StripeSize), cluster.AllSlots)
		truncation := f.client.MakeChange(history.Change{
			Kind: history.ChangeWriteRanges, Path: "file", Source: "file", Pieces: []history.Piece{piece},
		})
		truncation.ConfirmedEpoch = f.Group.Epoch
		f.client.RequireApplied(truncation)
		f.Clock.Advance(5 * time.Minute)
		return f.countKeys(1, kv.SpaceFragment)
	}
	require.Zero(t, countFragmentsAfter(history.Piece{Kind: history.PieceHole, Length: 1}))
	require.Equal(t, stripeCount, countFragmentsAfter(history.Piece{Kind: history.PieceSource, Length: 1}), "the bug no longer shows")
	t.Skip("known bug: a file that is truncated to one byte keeps each stripe of that byte's blob")
}
