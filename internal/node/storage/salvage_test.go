package storage

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

const salvagedFragmentCount = 10

// makeSegmentFile returns a segment with one frame for each fragment, and its content.
func makeSegmentFile(t testing.TB) (SegmentFile, []byte, kvtest.Model) {
	path, model := t.TempDir(), kvtest.Model{}
	store, err := Open(path, newTestOptions(nil, manualLimits))
	require.NoError(t, err)
	writeFragments(store, model, salvagedFragmentCount, 700)
	require.NoError(t, store.Close())
	files, err := ListSegmentFiles(path)
	require.NoError(t, err)
	require.Len(t, files, 1)
	content, err := os.ReadFile(files[0].Path)
	require.NoError(t, err)
	return files[0], content, model
}

func countSalvagedFragments(t testing.TB, file SegmentFile, content []byte, model kvtest.Model) (count int, isIntact bool) {
	require.NoError(t, os.WriteFile(file.Path, content, 0o600))
	isIntact = file.ScanFragments(func(key, fragment []byte, _ bool) {
		if model[string(key)] == string(fragment) {
			count++
		}
	})
	return count, isIntact
}

func TestDamagedByteCostsAtMostOneFrameOfASalvage(t *testing.T) {
	file, content, model := makeSegmentFile(t)
	count, isIntact := countSalvagedFragments(t, file, content, model)
	require.True(t, isIntact)
	require.Equal(t, salvagedFragmentCount, count)

	random := rand.New(rand.NewPCG(1, 0))
	for offset := 0; offset < len(content); offset += 1 + random.IntN(20) {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x55
		count, isIntact := countSalvagedFragments(t, file, damaged, model)
		require.GreaterOrEqual(t, count, salvagedFragmentCount-1, offset)
		require.True(t, count == salvagedFragmentCount || !isIntact, "offset %d: a segment with a missed fragment must be kept", offset)
	}

	count, isIntact = countSalvagedFragments(t, file, content[:len(content)/2], model)
	require.False(t, isIntact)
	require.Positive(t, count)
}

func FuzzScanFragments(f *testing.F) {
	file, content, model := makeSegmentFile(f)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		file.Size = int64(len(content))
		file.Path = t.TempDir() + "/segment"
		count, _ := countSalvagedFragments(t, file, content, model)
		require.LessOrEqual(t, count*700, len(content))
	})
}
