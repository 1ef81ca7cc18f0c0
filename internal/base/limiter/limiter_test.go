package limiter

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBusyKeysConvergeToEqualSharesAndLeaveCapacity(t *testing.T) {
	const capacity, keyCount = 1000, 4
	limiter := NewLimiter[int](capacity)
	fillKey := func(key int) {
		for limiter.TryAcquire(key, 1) {
			continue
		}
	}
	fillKey(0)
	require.EqualValues(t, capacity/2, limiter.getShard(0).used[0])
	for range capacity {
		for key := range keyCount {
			fillKey(key)
			limiter.Release(key, 1)
		}
	}
	for key := range keyCount {
		require.InDelta(t, capacity/(keyCount+1), limiter.getShard(key).used[key], 5)
	}
	require.True(t, limiter.TryAcquire(keyCount, 1))
}

func TestCostAboveTheCapacityIsAdmittedAlone(t *testing.T) {
	limiter := NewLimiter[string](10)
	require.True(t, limiter.TryAcquire("large", 20))
	require.False(t, limiter.TryAcquire("small", 1))
	limiter.Release("large", 20)
	require.Empty(t, limiter.getShard("large").used)
	require.True(t, limiter.TryAcquire("small", 1))
}

func BenchmarkConcurrentKeys(b *testing.B) {
	limiter := NewLimiter[int](4096)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if key := rand.IntN(100); limiter.TryAcquire(key, 1) {
				limiter.Release(key, 1)
			}
		}
	})
}
