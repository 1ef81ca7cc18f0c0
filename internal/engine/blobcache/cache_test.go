package blobcache

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func makeBlob(sequence uint64, size int) Blob {
	return Blob{ID: cluster.UniqueID{Origin: 1, Sequence: sequence}, Data: make([]byte, size)}
}

func TestZeroCapacityStoresNothing(t *testing.T) {
	cache := New(0)
	cache.Put(Key{Path: "a"}, makeBlob(1, 1))
	require.Zero(t, cache.Get(Key{Path: "a"}))
}

func TestPutReplacesOnlyItsOwnKey(t *testing.T) {
	cache := New(1 << 20)
	key, otherKey := Key{Path: "a"}, Key{Allocation: cluster.AllocationID{Serial: 1}, Path: "a"}
	cache.Put(key, makeBlob(1, 10))
	cache.Put(otherKey, makeBlob(2, 10))
	cache.Put(key, makeBlob(3, 10))
	require.Equal(t, makeBlob(3, 10), cache.Get(key))
	require.Equal(t, makeBlob(2, 10), cache.Get(otherKey))

	cache.Put(key, makeBlob(4, 1<<20))
	require.Zero(t, cache.Get(key), "an oversized blob is not stored")
}

func TestEvictionKeepsRecentlyUsedEntriesWithinCapacity(t *testing.T) {
	const capacity, blobSize, blobCount = 1 << 20, 4096, 2000
	cache := New(capacity)
	hotKey := Key{Path: "hot"}
	cache.Put(hotKey, makeBlob(1, blobSize))
	for index := range blobCount {
		cache.Put(Key{Path: strconv.Itoa(index)}, makeBlob(2, blobSize))
		require.NotZero(t, cache.Get(hotKey))
	}
	cachedBytes := 0
	for index := range blobCount {
		cachedBytes += len(cache.Get(Key{Path: strconv.Itoa(index)}).Data)
	}
	require.LessOrEqual(t, cachedBytes, capacity)
	require.Greater(t, cachedBytes, capacity/2)
}

func BenchmarkConcurrentGets(b *testing.B) {
	cache, keys := New(64<<20), make([]Key, 1000)
	for index := range keys {
		keys[index].Path = strconv.Itoa(index)
		cache.Put(keys[index], makeBlob(1, 4096))
	}
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			cache.Get(keys[rand.IntN(len(keys))])
		}
	})
}
