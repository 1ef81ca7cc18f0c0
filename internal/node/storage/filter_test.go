package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

func makeFileKey(index int) []byte { return fmt.Appendf(nil, "%c%d", kv.SpaceFile, index) }

// The index soon outgrows each filter.
func TestFilterHidesNoKey(t *testing.T) {
	const keyCount = 3000
	store := openTestStore(t, newTestOptions(vfs.NewMem(), smallLimits))
	for index := range keyCount {
		require.Nil(t, store.Get(makeFileKey(index)))
		store.Write([]kv.Mutation{{Key: makeFileKey(index), Value: []byte("value")}})
		require.NotNil(t, store.Get(makeFileKey(index/2)), "key %d", index/2)
	}
	require.NoError(t, store.Checkpoint())
	require.Eventually(t, func() bool { return !store.filter.Load().isFull() }, testTimeout, pollInterval)
	falsePositiveCount := 0
	for index := range keyCount {
		require.NotNil(t, store.Get(makeFileKey(index)), "key %d", index)
		if absent := makeFileKey(keyCount + index); store.filter.Load().mayContain(absent, hashKey(absent)) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, keyCount/10)
}

// The scan passes the fragments first, so only a checkpoint can add those that are written while it reads the files.
func TestRebuiltFilterHasKeysOfConcurrentCheckpoints(t *testing.T) {
	store := openTestStore(t, newTestOptions(vfs.NewMem(), manualLimits))
	for index := range 2 * filterScanLength {
		store.Write([]kv.Mutation{{Key: makeFileKey(index), Value: []byte("value")}})
	}
	require.NoError(t, store.Checkpoint())
	fragmentCount := 0
	for range 10 {
		store.filter.Store(nil)
		result := make(chan error, 1)
		go func() { result <- store.rebuildFilter() }()
		for range 10 {
			store.Write([]kv.Mutation{{Key: makeFragmentKey(fragmentCount), Value: []byte("fragment")}})
			require.NoError(t, store.Checkpoint())
			fragmentCount++
		}
		require.NoError(t, <-result)
		require.NotNil(t, store.filter.Load())
		for index := range fragmentCount {
			require.NotNil(t, store.Get(makeFragmentKey(index)), "fragment %d", index)
		}
	}
}

func TestIndexMemoryFollowsTheNode(t *testing.T) {
	const minCacheShardSize, minEntrySize = 4 << 20, 10
	small, large := newTestOptions(vfs.NewMem(), manualLimits), newTestOptions(vfs.NewMem(), manualLimits)
	large.MemorySize = 64 << 30
	require.InEpsilon(t, 17e6, small.getMaxFilteredEntries(), 0.01)
	require.InEpsilon(t, 805e6, large.getMaxFilteredEntries(), 0.01)
	require.EqualValues(t, minBlockCacheSize, openTestStore(t, small).index.options.CacheSize)
	options := openTestStore(t, large).index.options
	require.EqualValues(t, 2<<30, options.CacheSize)
	// A filter that exceeds its shard of the cache is read again for each lookup.
	for _, tableSize := range options.TargetFileSizes {
		require.LessOrEqual(t, tableSize/minEntrySize*bloomBitsPerKey/8, int64(minCacheShardSize/2))
	}
}
