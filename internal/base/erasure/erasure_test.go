package erasure

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

var testBlob = cluster.UniqueID{Origin: 0x1122334455667788, Sequence: 9}

const testStripe = 3

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func selectFragments(fragments Fragments, slots cluster.SlotSet) *Fragments {
	var selected Fragments
	for slot := range slots.All() {
		selected[slot] = fragments[slot]
	}
	return &selected
}

func checkSubset(t *testing.T, data []byte, fragments Fragments, slots cluster.SlotSet) {
	subset := selectFragments(fragments, slots)
	decoded, err := Decode([]byte("prefix"), subset, len(data))
	if slots.Count() < cluster.DataCount {
		require.ErrorIs(t, err, ErrTooFewFragments)
		require.ErrorIs(t, Rebuild(testBlob, testStripe, subset, len(data)), ErrTooFewFragments)
		return
	}
	require.NoError(t, err)
	require.Equal(t, append([]byte("prefix"), data...), decoded)
	for slot, expected := range fragments {
		actual, err := RebuildFragment(testBlob, testStripe, cluster.Slot(slot), subset, len(data))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "slot %d from slots %010b", slot, slots)
	}
	require.NoError(t, Rebuild(testBlob, testStripe, subset, len(data)))
	require.Equal(t, fragments, *subset)
}

func TestEverySubsetOfSixDecodesAndRebuilds(t *testing.T) {
	for _, size := range []int{0, 1, 5, 7, 384, 385, 4096} {
		data := generateData(size)
		fragments := Encode(testBlob, testStripe, data)
		for slots := range cluster.AllSlots + 1 {
			checkSubset(t, data, fragments, slots)
		}
	}
}

func TestManySizesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sizes := []int{InlineLimit, StripeSize - 1, StripeSize}
	for size := range 1000 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		var slots cluster.SlotSet
		for _, slot := range random.Perm(cluster.MemberCount)[:cluster.DataCount] {
			slots.Add(cluster.Slot(slot))
		}
		data := generateData(size)
		checkSubset(t, data, Encode(testBlob, testStripe, data), slots)
	}
}

func TestDataShardsAreRangesOfTheStripe(t *testing.T) {
	data := generateData(4096)
	fragments := Encode(testBlob, testStripe, data)
	var joined []byte
	for _, fragment := range fragments[:cluster.DataCount] {
		require.Len(t, fragment, 683+trailerSize)
		joined = append(joined, GetShard(fragment)...)
	}
	require.Equal(t, append(data, 0, 0), joined)
}

func TestEncodeIntoIgnoresThePreviousContents(t *testing.T) {
	for _, size := range []int{1, 100, 4096} {
		data, buffer := generateData(size), generateData(GetBufferSize(size))
		fragments := EncodeInto(buffer[:0], testBlob, testStripe, data)
		require.Equal(t, Encode(testBlob, testStripe, data), fragments)
		require.Same(t, &buffer[0], &fragments[0][0])
	}
}

func TestDecodeWritesNothingPastTheStripe(t *testing.T) {
	data, buffer := generateData(601), bytes.Repeat([]byte{0xff}, 700)
	_, err := Decode(buffer[:0], selectFragments(Encode(testBlob, testStripe, data), 0b1111001100), len(data))
	require.NoError(t, err)
	require.Equal(t, append(data, bytes.Repeat([]byte{0xff}, 99)...), buffer)
}

func TestVerifyBindsContentsAndAddress(t *testing.T) {
	fragment := Encode(testBlob, testStripe, generateData(100))[7]
	require.True(t, Verify(testBlob, testStripe, 7, fragment))
	require.False(t, Verify(testBlob, testStripe, 6, fragment))
	require.False(t, Verify(testBlob, testStripe+1, 7, fragment))
	require.False(t, Verify(cluster.UniqueID{Origin: testBlob.Origin}, testStripe, 7, fragment))
	require.False(t, Verify(cluster.UniqueID{Sequence: testBlob.Sequence}, testStripe, 7, fragment))
	for index := range fragment {
		damaged := bytes.Clone(fragment)
		damaged[index] ^= 1
		require.False(t, Verify(testBlob, testStripe, 7, damaged))
		require.False(t, Verify(testBlob, testStripe, 7, fragment[:index]))
	}
}

func TestInconsistentFragmentsAreRefused(t *testing.T) {
	const size = 600
	for name, modify := range map[string]func(*Fragments) int{
		"other data": func(f *Fragments) int { f[9] = Encode(testBlob, testStripe, make([]byte, size))[9]; return size },
		"wrong shard with a valid checksum": func(f *Fragments) int {
			f[9][0] ^= 1
			writeTrailer(testBlob, testStripe, 9, f[9], getStripeChecksum(f[9]))
			return size
		},
		"short fragment": func(f *Fragments) int { f[9] = f[9][:3]; return size },
		"smaller size":   func(*Fragments) int { return size - 1 },
		"negative size":  func(*Fragments) int { return -1 },
	} {
		fragments := selectFragments(Encode(testBlob, testStripe, generateData(size)), 0b1111110000)
		claimedSize := modify(fragments)
		output, err := Decode(nil, fragments, claimedSize)
		require.ErrorIs(t, err, ErrInconsistent, name)
		require.Empty(t, output, name)
		_, err = RebuildFragment(testBlob, testStripe, 0, fragments, claimedSize)
		require.ErrorIs(t, err, ErrInconsistent, name)
		require.ErrorIs(t, Rebuild(testBlob, testStripe, fragments, claimedSize), ErrInconsistent, name)
		require.Nil(t, fragments[0], name)
	}
}

func TestStripesCoverTheBlob(t *testing.T) {
	for size, expectedCount := range map[int64]uint32{0: 0, 1: 1, StripeSize: 1, StripeSize + 1: 2, 10 << 30: 6827} {
		require.Equal(t, expectedCount, CountStripes(size))
		var total int64
		for stripe := range expectedCount + 1 {
			total += int64(GetStripeSize(size, stripe))
		}
		require.Equal(t, size, total)
	}
}

// Fragments are stored, so a new version of a dependency must not change the matrix or the checksums.
func TestFragmentFormatIsStable(t *testing.T) {
	var shards string
	for _, fragment := range Encode(testBlob, testStripe, []byte("ostraka format 1")) {
		shards += hex.EncodeToString(GetShard(fragment))
	}
	require.Equal(t, "6f737472616b6120666f726d617420310000b9f61cfac22818d51f64bf26", shards)
	require.Equal(t, "64bf260d57ac109a550bd87159c2260e0366c7", hex.EncodeToString(Encode(testBlob, testStripe, []byte("ostraka format 1"))[9]))
}

func BenchmarkStripe(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10, StripeSize} {
		data, buffer := generateData(size), make([]byte, GetBufferSize(size))
		fragments := Encode(testBlob, testStripe, data)
		withoutTwo := selectFragments(fragments, 0b0011111100)
		runBenchmark := func(name string, operation func()) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					operation()
				}
			})
		}
		runBenchmark("Encode", func() { Encode(testBlob, testStripe, data) })
		runBenchmark("EncodeInto", func() { EncodeInto(buffer, testBlob, testStripe, data) })
		runBenchmark("Decode", func() { _, _ = Decode(buffer[:0], &fragments, size) })
		runBenchmark("DecodeWithoutTwo", func() { _, _ = Decode(buffer[:0], withoutTwo, size) })
	}
}

func TestRebuildFragmentRefusesNonzeroPadding(t *testing.T) {
	const size = 7
	fragments := selectFragments(Encode(testBlob, testStripe, generateData(size)), 0b111111)
	fragments[5][0] = 1
	_, err := RebuildFragment(testBlob, testStripe, 9, fragments, size)
	require.ErrorIs(t, err, ErrInconsistent)
}

func BenchmarkRebuildFragment(b *testing.B) {
	for _, size := range []int{4000, 60000, StripeSize} {
		fragments := selectFragments(Encode(testBlob, testStripe, generateData(size)), 0b0011111100)
		for _, slot := range []cluster.Slot{0, 9} {
			b.Run(fmt.Sprintf("size=%d/slot=%d", size, slot), func(b *testing.B) {
				for b.Loop() {
					if _, err := RebuildFragment(testBlob, testStripe, slot, fragments, size); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestSliceDataReturnsARangeOnlyFromConsistentDataShards(t *testing.T) {
	data := generateData(40)
	fragments := Encode(testBlob, testStripe, data)
	for end := 1; end <= len(data); end++ {
		for start := range end {
			require.Equal(t, data[start:end], bytes.Join(SliceData(&fragments, len(data), start, end), nil))
		}
	}
	for _, replacement := range [][]byte{nil, fragments[1][1:], Encode(testBlob, testStripe, make([]byte, len(data)))[1]} {
		fragments[1] = replacement
		require.Nil(t, SliceData(&fragments, len(data), 0, len(data)))
		require.NotNil(t, SliceData(&fragments, len(data), 2*GetShardSize(len(data)), len(data)))
	}
}
