package erasure

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestAnyThreeMembersRebuildWideFragments(t *testing.T) {
	blob := cluster.UniqueID{Sequence: 1}
	for _, size := range []int{1, 4096, 70_001} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		expected, narrow := EncodeWide(blob, data), Encode(blob, 0, data)
		require.Equal(t, narrow[:], expected[:cluster.MemberCount])
		for holders := range cluster.AllSlots {
			if holders.Count() > WideHolderCount {
				continue
			}
			var fragments WideFragments
			for slot := range holders.All() {
				fragments[slot], fragments[GetExtraSlot(slot)] = expected[slot], expected[GetExtraSlot(slot)]
			}
			if err := RebuildWide(blob, &fragments, size); holders.Count() < WideHolderCount {
				require.ErrorIs(t, err, ErrTooFewFragments)
			} else {
				require.NoError(t, err)
				require.Equal(t, expected, fragments)
			}
		}
	}
}

func BenchmarkInlineEncodings(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10, InlineLimit} {
		data := make([]byte, size)
		b.Run(fmt.Sprint("narrow/", size), func(b *testing.B) {
			for b.Loop() {
				Encode(cluster.UniqueID{}, 0, data)
			}
		})
		b.Run(fmt.Sprint("wide/", size), func(b *testing.B) {
			for b.Loop() {
				EncodeWide(cluster.UniqueID{}, data)
			}
		})
	}
}
