package erasure

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func makeRandomData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestRotationMovesEachShardAndSurvivesFourLosses(t *testing.T) {
	const size, stripe = 6001, 3
	data, plainID := makeRandomData(size), cluster.UniqueID{Origin: 1, Sequence: 1<<49 - 1}
	plain := Encode(plainID, stripe, data)
	require.Equal(t, data[:GetShardSize(size)], GetShard(plain[0]), "an ID of an earlier release has no rotation")
	for rotation := range cluster.MemberCount {
		id := plainID.WithRotation(rotation)
		expected := Encode(id, stripe, data)
		for index := range cluster.MemberCount {
			slot := cluster.Slot((index + rotation) % cluster.MemberCount)
			require.Equal(t, GetShard(plain[index]), GetShard(expected[slot]))
			require.True(t, Verify(id, stripe, slot, expected[slot]))
			require.Equal(t, rotation == 0, Verify(id, stripe, cluster.Slot(index), expected[slot]))

			damaged := expected
			for offset := range cluster.MemberCount - cluster.DataCount {
				damaged[(index+offset)%cluster.MemberCount] = nil
			}
			rebuilt, err := RebuildFragment(id, stripe, cluster.Slot(index), &damaged, size)
			require.NoError(t, err)
			require.Equal(t, expected[index], rebuilt)
			require.NoError(t, Rebuild(id, stripe, &damaged, size))
			require.Equal(t, expected, damaged)
		}
	}
}
