package node

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestCacheLocksExclusivelyDuringEviction(t *testing.T) {
	const workerCount, lockCount, capacity = 4, 20000, 64
	cache := newReplicaCache(capacity)
	// Only the entries' locks guard these counters.
	var counters [256]int
	var workers sync.WaitGroup
	for worker := range uint64(workerCount) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			for range lockCount {
				serial := random.Uint64N(uint64(len(counters)))
				entry := cache.lockEntry(cluster.AllocationID{Serial: serial})
				counters[serial]++
				entry.mutex.Unlock()
			}
		})
	}
	workers.Wait()
	total := 0
	for _, counter := range counters {
		total += counter
	}
	require.Equal(t, workerCount*lockCount, total)
	for i := range cache.shards {
		shard := &cache.shards[i]
		require.Len(t, shard.entries, len(shard.ring))
		require.Less(t, len(shard.ring), len(counters)/len(cache.shards))
	}
}
