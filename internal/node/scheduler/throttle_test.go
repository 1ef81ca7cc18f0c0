package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

// runGreedyWorker works as fast as the throttle allows, beside one write of writeLatency each millisecond, and returns its share.
func runGreedyWorker(clock *virtualtime.Clock, limiter *Throttle, duration, writeLatency time.Duration) float64 {
	var total time.Duration
	for end := clock.GetElapsed() + duration; clock.GetElapsed() < end; clock.Advance(time.Millisecond) {
		limiter.requestTime.Store(int64(clock.GetElapsed()))
		limiter.writes.addSample(writeLatency)
		for limiter.GetDelay(RoleTarget) == 0 {
			limiter.RecordCost(RoleTarget, ReadCost)
			total += ReadCost
		}
	}
	return float64(total) / float64(duration)
}

func TestThrottleFollowsLatencyBetweenFloorAndCeiling(t *testing.T) {
	clock := virtualtime.NewClock()
	limiter := NewThrottle(clock, 0)
	require.InEpsilon(t, initialShare, runGreedyWorker(clock, limiter, increaseDelay, time.Millisecond), 0.1)
	runGreedyWorker(clock, limiter, 3*time.Second, time.Millisecond)
	require.InEpsilon(t, maxShare, runGreedyWorker(clock, limiter, time.Second, time.Millisecond), 0.1)

	runGreedyWorker(clock, limiter, 800*time.Millisecond, time.Second)
	require.InEpsilon(t, float64(writeCredit)/float64(time.Millisecond),
		runGreedyWorker(clock, limiter, 500*time.Millisecond, time.Second), 0.1)

	limiter.RecordCost(RoleTarget, time.Hour)
	require.Positive(t, limiter.GetDelay(RoleTarget))
	require.Zero(t, limiter.GetDelay(RoleSource))
	clock.Advance(IdleTimeout)
	require.Zero(t, limiter.GetDelay(RoleTarget))
}

func TestSourceDelaysRequestsWithinTheirTimeout(t *testing.T) {
	clock := virtualtime.NewClock()
	limiter, servedCount := NewThrottle(clock, minShare), 0
	for range 100 {
		limiter.RunPaced(RoleSource, BurstCost, func() { servedCount++ })
	}
	require.Less(t, servedCount, 5)
	clock.Advance(2 * IdleTimeout)
	require.Equal(t, 100, servedCount)
}

func TestThrottleYieldsToASaturatedDiskDownToTheDeadline(t *testing.T) {
	clock := virtualtime.NewClock()
	limiter, busyPriority := NewThrottle(clock, 0), kv.PriorityScrub
	limiter.FollowDisk(func() (times kv.DiskTimes) {
		times[busyPriority] = clock.GetElapsed()
		return times
	})
	measureShare := func() float64 {
		runGreedyWorker(clock, limiter, 2*increaseDelay, time.Millisecond)
		return runGreedyWorker(clock, limiter, time.Second, time.Millisecond)
	}
	require.InEpsilon(t, maxShare, measureShare(), 0.1)
	busyPriority = kv.PriorityForeground
	require.InEpsilon(t, float64(writeCredit)/float64(time.Millisecond), measureShare(), 0.1)
	limiter.SetDeadlineShare(0.4)
	require.InEpsilon(t, 0.4, measureShare(), 0.1)
}
