package content

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestViewsOutlastTheEvictionOfTheirRuns(t *testing.T) {
	disk, err := StartDiskCache(t.Context(), t.TempDir(), 4<<20)
	require.NoError(t, err)
	store, source := newTestSource(NewCache(2<<20, disk))
	blob := history.Blob{Size: 10<<20 + 12345}
	expected := makeData(1, int(blob.Size))
	store.blobs[blob] = expected
	version := NewVersion(source, []history.Extent{{Blob: blob, Length: blob.Size}})
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				start := random.Int64N(blob.Size)
				end := start + 1 + random.Int64N(1<<random.IntN(23))
				view, err := version.ViewRange(t.Context(), start, end)
				assert.NoError(t, err)
				version.Prefetch(end, end+random.Int64N(3<<20))
				assert.True(t, bytes.Equal(expected[start:min(end, blob.Size)], slices.Concat(view.Parts...)), "range from %d to %d", start, end)
				view.Release()
			}
		})
	}
	readers.Wait()
	require.LessOrEqual(t, source.Cache.GetMemorySize(), int64(2<<20))
}

func TestShortReadsFetchOnlyMissingBytes(t *testing.T) {
	store, source := newTestSource(NewCache(2<<20, nil))
	blob := history.Blob{Size: 1 << 20}
	store.blobs[blob] = makeData(1, int(blob.Size))
	version := NewVersion(source, []history.Extent{{Blob: blob, Length: blob.Size}})
	require.NoError(t, version.ReadAt(t.Context(), make([]byte, 10), 500_000))
	require.EqualValues(t, fetchAlignment, store.downloadedBytes)
	requireContent(t, store.blobs[blob], version)
	require.Equal(t, blob.Size, store.downloadedBytes)
}
