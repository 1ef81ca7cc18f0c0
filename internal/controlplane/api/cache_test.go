package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCachePacesRepeatedMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetchCount atomic.Int64
		c := newCache(t.Context(), func(context.Context, string) (*int, error) {
			fetchCount.Add(1)
			time.Sleep(time.Millisecond)
			return nil, ErrNotFound
		})
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				for start := time.Now(); time.Since(start) < time.Second; {
					_, _ = c.get(t.Context(), "absent")
				}
			})
		}
		callers.Wait()
		time.Sleep(2 * minFetchInterval)
		require.LessOrEqual(t, fetchCount.Load(), int64(time.Second/minFetchInterval+3))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.Empty(t, c.queues)
	})
}

func TestCacheDropsLookupThatRacesInvalidation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := make(chan *int)
		c := newCache(t.Context(), func(context.Context, string) (*int, error) { return <-values, nil })
		results := make(chan int, 2)
		lookUp := func() {
			value, _ := c.get(t.Context(), "name")
			results <- *value
		}
		go lookUp()
		synctest.Wait()
		c.invalidate("name")
		go lookUp()
		synctest.Wait()

		values <- new(1)
		require.Equal(t, 1, <-results)
		require.Nil(t, c.getCached("name"))
		values <- new(2)
		require.Equal(t, 2, <-results)
		require.Equal(t, 2, *c.getCached("name"))
		time.Sleep(2 * minFetchInterval)
	})
}

func TestExpiredValueIsUsedOnlyWhileControllersAreUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAvailable atomic.Bool
		c := newCache(t.Context(), func(_ context.Context, name string) (*int, error) {
			if !isAvailable.Load() {
				time.Sleep(retryPeriod)
				return nil, ErrUnavailable
			}
			if name == "deleted" {
				return nil, ErrNotFound
			}
			return new(2), nil
		})
		for _, name := range []string{"replaced", "deleted", "invalidated"} {
			c.values.Store(name, new(1))
		}
		getValue := func(name string) int {
			value, err := c.get(t.Context(), name)
			require.NoError(t, err, name)
			return *value
		}
		c.expireAll()
		c.expireAll()
		c.invalidate("invalidated")

		start := time.Now()
		require.Equal(t, []int{1, 1}, []int{getValue("replaced"), getValue("replaced")})
		require.Equal(t, revalidationTimeout, time.Since(start), "only the first call waits")
		_, err := c.get(t.Context(), "invalidated")
		require.ErrorIs(t, err, ErrUnavailable)
		time.Sleep(3 * retryPeriod)

		isAvailable.Store(true)
		require.Equal(t, 2, getValue("replaced"))
		_, err = c.get(t.Context(), "deleted")
		require.ErrorIs(t, err, ErrNotFound)
		isAvailable.Store(false)
		_, err = c.get(t.Context(), "deleted")
		require.ErrorIs(t, err, ErrUnavailable, "a denial ends the fallback")
		time.Sleep(2 * minFetchInterval)
	})
}

func TestLookupThatRacesExpiryRemainsAsAFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := make(chan *int)
		c := newCache(t.Context(), func(context.Context, string) (*int, error) {
			if value, isAvailable := <-values; isAvailable {
				return value, nil
			}
			return nil, ErrUnavailable
		})
		c.enqueueFetch("name")
		synctest.Wait()
		c.expireAll()
		values <- new(1)
		close(values)
		synctest.Wait()
		require.Nil(t, c.getCached("name"))

		value, err := c.get(t.Context(), "name")
		time.Sleep(2 * minFetchInterval)
		require.NoError(t, err)
		require.Equal(t, 1, *value)
	})
}
