package cluster

import (
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlobIDsAreOrderedAndUnpredictable(t *testing.T) {
	source := NewIDSource(rand.New(rand.NewPCG(1, 2)).Uint64)
	previous := source.NewInlineID()
	var changedBits uint64
	for range 100 {
		next := source.NewInlineID()
		require.True(t, next.IsInline())
		require.Equal(t, previous.Origin+1, next.Origin)
		changedBits |= next.Sequence ^ previous.Sequence
		previous = next
	}
	require.Equal(t, secretBitCount, bits.OnesCount64(changedBits))
	require.False(t, source.NewBlobID().IsInline())
}

func TestTimedBlobIDsOfAllSourcesFollowTheTime(t *testing.T) {
	random, previous := rand.New(rand.NewPCG(1, 2)).Uint64, uint64(0)
	for index := range 100 {
		source := NewTimedIDSource(random, func() time.Time { return time.Unix(1_800_000_000+2*int64(index), 0) })
		id, rangeStart := source.NewBlobID(), source.DrawRangeStart()
		require.Less(t, previous, id.Origin)
		require.Less(t, id.Origin, rangeStart)
		require.Equal(t, id.Origin+1, source.NewBlobID().Origin)
		previous = rangeStart
	}
	for _, unixTime := range []int64{-1, 0, 1 << 31, 1 << 40} {
		source := NewTimedIDSource(random, func() time.Time { return time.Unix(unixTime, 0) })
		require.False(t, source.NewBlobID().IsInline())
		require.True(t, source.NewInlineID().IsInline())
	}
}
