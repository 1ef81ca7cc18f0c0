package erasure

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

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

// Release 0.2.0 takes slot 0 for the first shard, and would return another shard's bytes if it accepted the fragment.
func TestOnlyAnUnrotatedFragmentHasTheChecksumOfItsSlot(t *testing.T) {
	for rotation := range cluster.MemberCount {
		id := cluster.UniqueID{Origin: 1, Sequence: 2}.WithRotation(rotation)
		for slot, fragment := range Encode(id, 0, makeRandomData(600)) {
			covered, stored := fragment[:len(fragment)-checksumSize], fragment[len(fragment)-checksumSize:]
			input := append(id.AppendKey(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(covered))), 0, 0, 0, 0, byte(slot))
			require.Equal(t, rotation == 0, xxh3.Hash(input) == binary.LittleEndian.Uint64(stored), "rotation %d, slot %d", rotation, slot)
		}
	}
}
