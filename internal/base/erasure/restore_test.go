package erasure

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func acquireDirtyBuffer(_, size int) []byte { return bytes.Repeat([]byte{0xa5}, size) }

func TestRestoreDataShardsFromAnySixFragments(t *testing.T) {
	for _, size := range []int{1, 7, 6000, 6001} {
		data := makeRandomData(size)
		for slots := range cluster.AllSlots + 1 {
			if slots.Count() != cluster.DataCount {
				continue
			}
			fragments := Encode(cluster.UniqueID{}, 0, data)
			for slot := range (cluster.AllSlots &^ slots).All() {
				fragments[slot] = nil
			}
			require.NoError(t, RestoreDataShards(&fragments, size, acquireDirtyBuffer))
			require.Equal(t, data, bytes.Join(SliceData(&fragments, size, 0, size), nil), "slots %v", slots)
		}
	}
}

func TestRestoreDataShardsChecksTheStripeChecksum(t *testing.T) {
	const size = 600
	fragments := Encode(cluster.UniqueID{}, 0, make([]byte, size))
	fragments[0] = nil
	fragments[cluster.DataCount][0] ^= 1
	require.ErrorIs(t, RestoreDataShards(&fragments, size, acquireDirtyBuffer), ErrInconsistent)
	require.Nil(t, fragments[0])
}
