package erasure

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func cutPieces(fragment []byte, stripeSize int, pieces PieceSet) (partial []byte) {
	for start, end := range pieces.ScanSpans(stripeSize) {
		partial = append(partial, fragment[start:end]...)
	}
	return partial
}

// removePieceChecksums returns the fragment that release 0.1 has stored.
func removePieceChecksums(fragment []byte, slot cluster.Slot, stripeSize int) []byte {
	earlier := slices.Concat(GetShard(fragment, stripeSize), fragment[len(fragment)-trailerSize:])
	binary.LittleEndian.PutUint64(earlier[len(earlier)-checksumSize:], computeFragmentChecksum(testBlob, testStripe, slot, earlier))
	return earlier
}

func TestRangeDecodesFromThePiecesOfAnySixMembers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{1, 7, 40, InlineLimit, InlineLimit + 1, 1 << 20, StripeSize - 5, StripeSize} {
		data := generateData(size)
		fragments := Encode(testBlob, testStripe, data)
		for trial := range 60 {
			start := random.IntN(size)
			end := start + 1 + random.IntN(min(size-start, 1<<random.IntN(22)))
			if trial < 5 {
				start, end = 0, size
			}
			var avoided cluster.SlotSet
			for range trial % 5 {
				avoided.Add(cluster.Slot(random.IntN(cluster.MemberCount)))
			}
			r := NewRange(testBlob, testStripe, size, start, end)
			for slot := range (cluster.AllSlots &^ avoided).All() {
				pieces := r.SelectPieces(slot, avoided)
				if pieces == 0 {
					continue
				}
				reply := cutPieces(fragments[slot], size, pieces)
				if random.IntN(4) == 0 {
					reply = removePieceChecksums(fragments[slot], slot, size)
				}
				verified := r.VerifyFragment(slot, pieces, reply)
				require.True(t, verified.Contains(pieces))
				r.AddFragment(slot, verified, reply, nil)
			}
			parts, err := r.Decode()
			require.NoError(t, err)
			require.True(t, bytes.Equal(data[start:end], slices.Concat(parts...)), "size %d, range [%d, %d), avoided %v", size, start, end, avoided)
		}
	}
}

func TestVerifyPiecesBindsContentsAndAddress(t *testing.T) {
	const pieces PieceSet = 1<<31 | 0b110
	partial := cutPieces(Encode(testBlob, testStripe, generateData(StripeSize))[3], StripeSize, pieces)
	require.Len(t, partial, 3*PieceSize+MaxFragmentSize-ShardSize)
	require.True(t, VerifyPieces(testBlob, testStripe, 3, StripeSize, pieces, partial))
	require.False(t, VerifyPieces(testBlob, testStripe, 4, StripeSize, pieces, partial))
	require.False(t, VerifyPieces(testBlob, testStripe+1, 3, StripeSize, pieces, partial))
	require.False(t, VerifyPieces(cluster.UniqueID{}, testStripe, 3, StripeSize, pieces, partial))
	require.False(t, VerifyPieces(testBlob, testStripe, 3, StripeSize, pieces>>1, partial))
	require.False(t, VerifyPieces(testBlob, testStripe, 3, StripeSize, pieces, partial[1:]))
	for _, index := range []int{0, PieceSize, 3*PieceSize - 1, 3*PieceSize + checksumSize, len(partial) - trailerSize} {
		partial[index] ^= 1
		require.False(t, VerifyPieces(testBlob, testStripe, 3, StripeSize, pieces, partial), "byte %d", index)
		partial[index] ^= 1
	}
}

func TestFragmentsWithoutPieceChecksumsRebuildOnesWithThem(t *testing.T) {
	expected := Encode(testBlob, testStripe, generateData(StripeSize))
	stored := Fragments{9: expected[9]}
	for slot := cluster.Slot(1); slot < cluster.DataCount; slot++ {
		stored[slot] = removePieceChecksums(expected[slot], slot, StripeSize)
	}
	rebuilt, err := RebuildFragment(testBlob, testStripe, 0, &stored, StripeSize)
	require.NoError(t, err)
	require.NoError(t, Rebuild(testBlob, testStripe, &stored, StripeSize))
	require.True(t, bytes.Equal(expected[0], rebuilt) && bytes.Equal(expected[7], stored[7]))
}

func TestRangeRefusesFragmentsOfDifferentContent(t *testing.T) {
	fragments, others := Encode(testBlob, testStripe, generateData(40)), Encode(testBlob, testStripe, make([]byte, 40))
	r := NewRange(testBlob, testStripe, 40, 0, 10)
	require.Zero(t, r.VerifyFragment(0, AllPieces, Encode(testBlob, testStripe, generateData(20))[0]))
	r.AddFragment(0, AllPieces, fragments[0], nil)
	_, err := r.Decode()
	require.ErrorIs(t, err, ErrTooFewFragments)
	r.AddFragment(1, AllPieces, others[1], nil)
	_, err = r.Decode()
	require.ErrorIs(t, err, ErrInconsistent)
}
