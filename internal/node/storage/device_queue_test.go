package storage

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	openServiceTime = 10 * time.Millisecond
	runServiceTime  = 29 * time.Millisecond
)

// measureShares keeps clientCounts operations of each priority outstanding on a disk that serves them in order of arrival.
// It returns the shares of the disk's own time. It needs a synctest bubble.
func measureShares(t *testing.T, queue *deviceQueue, clientCounts [kv.PriorityCount]int) (shares [kv.PriorityCount]float64) {
	const duration = time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var clients sync.WaitGroup
	head := make(chan struct{}, 1)
	for priority := range kv.PriorityCount {
		serviceTime := runServiceTime
		if priority == kv.PriorityForeground {
			serviceTime = openServiceTime
		}
		for range clientCounts[priority] {
			clients.Go(func() {
				for ctx.Err() == nil {
					assert.NoError(t, queue.runOperation(priority, func() error {
						head <- struct{}{}
						time.Sleep(serviceTime)
						shares[priority] += serviceTime.Seconds() / duration.Seconds()
						<-head
						return nil
					}))
				}
			})
		}
	}
	clients.Wait()
	return shares
}

func TestPrioritiesGetTheirSharesOfDiskTime(t *testing.T) {
	for name, test := range map[string]struct {
		clientCounts [kv.PriorityCount]int
		repairShare  float64
		expected     [kv.PriorityCount]float64
	}{
		"ScrubAlone":       {[...]int{0, 0, 0, 1}, minRepairShare, [...]float64{0, 0, 0, 1}},
		"WithoutClients":   {[...]int{0, 4, 1, 1}, minRepairShare, [...]float64{0, 0.88, minCompactionShare, minScrubShare}},
		"SaturatingReads":  {[...]int{32, 4, 1, 1}, minRepairShare, [...]float64{0.78, minRepairShare, minCompactionShare, minScrubShare}},
		"UrgentRepairLoad": {[...]int{32, 4, 0, 0}, 0.5, [...]float64{0.5, 0.5, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue := newDeviceQueue(bulkQueueLimits)
				queue.setShare(kv.PriorityRepair, test.repairShare)
				shares, usedTimes := measureShares(t, queue, test.clientCounts), queue.getUsedTimes()
				t.Log(shares)
				for priority, expected := range test.expected {
					require.InDelta(t, expected, shares[priority], 0.01, kv.Priority(priority))
					require.InDelta(t, shares[priority], usedTimes[priority].Minutes(), 0.001, kv.Priority(priority))
				}
			})
		})
	}
}

func TestClientPassesQueuedBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newDeviceQueue(bulkQueueLimits)
		var background sync.WaitGroup
		background.Go(func() { measureShares(t, queue, [...]int{0, 16, 1, 1}) })
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			require.NoError(t, queue.runOperation(kv.PriorityForeground, func() error { return nil }))
			require.Zero(t, time.Since(start))
		}
		background.Wait()
	})
}

func TestQueueRefusesRequestsBeyondItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, release := newDeviceQueue(bulkQueueLimits), make(chan struct{})
		for range bulkQueueLimits.foregroundDepth + bulkQueueLimits.maxWaiterCount {
			go func() {
				assert.NoError(t, queue.runOperation(kv.PriorityForeground, func() error { <-release; return nil }))
			}()
		}
		synctest.Wait()
		require.ErrorIs(t, queue.runOperation(kv.PriorityForeground, nil), kv.ErrDeviceBusy)
		close(release)
		synctest.Wait()
	})
}
