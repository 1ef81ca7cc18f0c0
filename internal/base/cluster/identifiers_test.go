package cluster

import (
	"math/bits"
	"math/rand/v2"
	"testing"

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
