package content

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func (s *memoryStore) getStoredSize() (size int64) {
	for blob := range s.blobs {
		size += blob.Size
	}
	return size
}

func newEmptyDraft() (*memoryStore, *Draft) {
	store, source := newTestSource(NewCache(8<<20, nil))
	return store, NewDraft(NewVersion(source, nil), store, &SpoolSpace{MaxMemoryBytes: 1 << 30})
}

func writeChecked(t *testing.T, d *Draft, data []byte, offset int64) {
	t.Helper()
	require.NoError(t, errors.Join(d.CheckWrite(offset, int64(len(data))), d.WaitForSpace(t.Context()), d.WriteAt(data, offset)))
}

func TestSaveKeepsHolesWithinTheExtentLimit(t *testing.T) {
	const rangeCount, rangeSize = 20_000, 512
	store, d := newEmptyDraft()
	for index := range int64(rangeCount) {
		writeChecked(t, d, makeData(1, rangeSize), index*(8<<10))
	}
	saveDraft(t, d, nil)
	require.EqualValues(t, rangeCount*rangeSize, store.getStoredSize())
}

func TestSaveFillsTheShortestHolesBeyondTheExtentLimit(t *testing.T) {
	const rangeCount = history.MaxExtents/2 + 1000
	store, d := newEmptyDraft()
	var offsets []int64
	for index := range rangeCount {
		holeSize := int64(100 << 10)
		if index%10 == 1 {
			holeSize = minHoleSize
		}
		offsets = append(offsets, d.size+holeSize)
		writeChecked(t, d, []byte{byte(index) | 1}, offsets[index])
	}
	saved, _ := saveDraft(t, d, nil)
	require.LessOrEqual(t, len(saved.parts), history.MaxExtents)
	require.Less(t, store.getStoredSize(), int64(2000*minHoleSize))
	for index, offset := range offsets {
		data := []byte{1, 0}
		require.NoError(t, saved.ReadAt(t.Context(), data, offset-1))
		require.Equal(t, []byte{0, byte(index) | 1}, data)
	}
}

func TestWriteBeyondTheLimitOfLongHolesIsRefused(t *testing.T) {
	const distance = 4 * longHoleSize
	store, d := newEmptyDraft()
	for index := range int64(MaxLongHoles + 1) {
		writeChecked(t, d, makeData(1, 100), index*distance)
	}
	for range 2 {
		require.ErrorContains(t, d.CheckWrite(d.size+longHoleSize, 1), "limit of 24000 holes")
		require.ErrorIs(t, d.CheckWrite(distance/2, 1), engine.ErrTooLarge)
		for _, offset := range []int64{distance, distance + 100, distance - longHoleSize/2, d.size, d.size + longHoleSize - 1} {
			require.NoError(t, d.CheckWrite(offset, 1), offset)
		}
		saved, _ := saveDraft(t, d, d.listPieces(0, 1)[0].version)
		require.LessOrEqual(t, len(saved.parts), history.MaxExtents)
		require.EqualValues(t, (MaxLongHoles+1)*100, store.getStoredSize())
		d = NewDraft(saved, store, d.space)
	}
	d.Truncate(d.size / 2)
	require.NoError(t, d.CheckWrite(distance/2, 1))
}

// The writes of a mapping skip CheckWrite.
func TestSaveBeyondTheExtentLimitNamesIt(t *testing.T) {
	_, d := newEmptyDraft()
	defer d.Discard()
	for index := range int64(history.MaxExtents/2 + 1) {
		require.NoError(t, d.WriteAt([]byte("x"), index*2*longHoleSize))
	}
	_, err := d.Prepare(t.Context(), nil)
	require.ErrorIs(t, err, engine.ErrTooLarge)
	require.ErrorContains(t, err, "50001 extents, and the limit is 50000")
}

func TestSaveOfRandomWritesDownloadsEachBlockOnce(t *testing.T) {
	const pieceSize, fileSize = 4 << 10, RetainedBytes + 16<<20
	store, d := newEmptyDraft()
	expected := makeData(1, fileSize)
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(fileSize / pieceSize) {
		writeChecked(t, d, expected[index*pieceSize:][:pieceSize], int64(index*pieceSize))
	}
	saved, _ := saveDraft(t, d, nil)
	require.LessOrEqual(t, store.downloadedBytes, int64(fileSize))
	requireContent(t, expected, saved)
}

func TestSortedSegmentsKeepOverlappingWrites(t *testing.T) {
	for _, hasDisk := range []bool{true, false} {
		store, d := newEmptyDraft()
		// Without a disk, the memory suffices for the writes, but not always for a sorted copy.
		d.space.MaxMemoryBytes, d.space.Directory = 1<<20, t.TempDir()
		if !hasDisk {
			d.space.MaxMemoryBytes, d.space.Directory = getSegmentCapacity(0)+4*pageSize, d.space.Directory+"/absent"
		}
		var expected []byte
		for random, step := rand.New(rand.NewPCG(3, 4)), 0; d.sealedBytes == 0 || hasDisk && step < 3000; step++ {
			offset, length := random.IntN(8<<20), 1+random.IntN(20_000)
			switch {
			case step%100 == 50:
				expected = append(make([]byte, 1000), expected...)
				d.ReplacePrefix(0, NewVersion(d.source, []history.Extent{{Length: 1000}}))
			case step%10 == 5:
				clear(expected[min(offset, len(expected)):min(offset+length, len(expected))])
				d.PunchHole(int64(offset), int64(offset+length))
			default:
				expected = append(expected, make([]byte, max(offset+length-len(expected), 0))...)
				copy(expected[offset:], makeData(step, length))
				writeChecked(t, d, expected[offset:][:length], int64(offset))
			}
		}
		requireContent(t, expected, d)
		d.space.MaxMemoryBytes = 1 << 30
		saved, _ := saveDraft(t, d, nil)
		requireContent(t, expected, saved)
		require.Zero(t, d.space.GetMemorySize())
		require.NotZero(t, store.getStoredSize())
	}
}

func TestKnownBugShortHolesAreStored(t *testing.T) {
	const rangeCount, rangeSize = 5000, 512
	store, d := newEmptyDraft()
	for index := range int64(rangeCount) {
		writeChecked(t, d, makeData(1, rangeSize), index*minHoleSize)
	}
	saveDraft(t, d, nil)
	require.Greater(t, store.getStoredSize(), int64(rangeCount*rangeSize), "the bug is fixed: remove the known issue")
}

func TestKnownBugLongHolesAreRefusedBelowTheExtentLimit(t *testing.T) {
	const distance = 4 * longHoleSize
	_, d := newEmptyDraft()
	for index := range int64(MaxLongHoles + 1) {
		writeChecked(t, d, []byte{1}, index*distance)
	}
	require.Less(t, 2*(MaxLongHoles+2), history.MaxExtents)
	require.ErrorIs(t, d.CheckWrite(d.size+distance, 1), engine.ErrTooLarge, "the bug is fixed: remove the known issue")
}
