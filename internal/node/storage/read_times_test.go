package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

func TestReadTimeFollowsTheDiskAndNotItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newDeviceQueue(bulkQueueLimits)
		measureShares(t, queue, [...]int{64, 4, 1, 1})
		require.InEpsilon(t, openServiceTime, queue.getMeanReadTime(), 0.5)
		runRead := func(duration time.Duration) {
			require.NoError(t, queue.runOperation(kv.PriorityForeground, func() error {
				time.Sleep(duration)
				return nil
			}))
		}
		runRead(time.Minute)
		require.Less(t, queue.getMeanReadTime(), 100*time.Millisecond)
		for range readTimeSampleCount {
			runRead(300 * time.Millisecond)
		}
		require.Equal(t, 300*time.Millisecond, queue.getMeanReadTime())
		time.Sleep(readTimeLifetime)
		require.Zero(t, queue.getMeanReadTime())
	})
}
