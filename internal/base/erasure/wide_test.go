package erasure

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestAnySixShardsRebuildWideFragments(t *testing.T) {
	blob := cluster.UniqueID{Sequence: 1}
	for isTriple, holderCount := range map[bool]int{false: 3, true: 2} {
		for _, size := range []int{1, 383, 4096, 70_001} {
			data := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			expected, narrow := EncodeWide(blob, data, isTriple), Encode(blob, 0, data)
			require.Equal(t, narrow[:], expected[:cluster.MemberCount])
			for holders := range cluster.AllSlots {
				if holders.Count() > holderCount {
					continue
				}
				var fragments WideFragments
				for slot := range holders.All() {
					extra := expected[GetExtraSlot(slot)]
					require.Len(t, extra, GetExtraFragmentSize(size, isTriple))
					require.True(t, Verify(blob, 0, GetExtraSlot(slot), extra))
					fragments[slot], fragments[GetExtraSlot(slot)] = expected[slot], extra
				}
				if err := RebuildWide(blob, &fragments, size, isTriple); holders.Count() < holderCount {
					require.ErrorIs(t, err, ErrTooFewFragments)
				} else {
					require.NoError(t, err)
					require.Equal(t, expected, fragments)
				}
			}
		}
	}
}

func TestFragmentsOfTwoContentsDoNotRebuild(t *testing.T) {
	first, second := EncodeWide(cluster.UniqueID{}, []byte("content 1"), true), EncodeWide(cluster.UniqueID{}, []byte("content 2"), true)
	mixed := WideFragments{8: first[8], 18: first[18], 9: second[9], 19: second[19]}
	require.ErrorIs(t, RebuildWide(cluster.UniqueID{}, &mixed, len("content 1"), true), ErrInconsistent)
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
				EncodeWide(cluster.UniqueID{}, data, false)
			}
		})
		b.Run(fmt.Sprint("triple/", size), func(b *testing.B) {
			for b.Loop() {
				EncodeWide(cluster.UniqueID{}, data, true)
			}
		})
	}
}
