package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

// latencyModel returns that of a write which begins idleTime after the last background work.
type latencyModel func(idleTime time.Duration) time.Duration

func getConstantLatency(time.Duration) time.Duration { return time.Millisecond }

func getLatencyBehindWork(idleTime time.Duration) time.Duration {
	if idleTime <= BurstCost {
		return time.Second
	}
	return time.Millisecond
}

// runGreedyWorker works as fast as the throttle allows, beside one write each millisecond, and returns its share.
func runGreedyWorker(clock *virtualtime.Clock, limiter *Throttle, duration time.Duration, getLatency latencyModel) float64 {
	var total, workTime, resumeTime time.Duration
	for end := clock.GetElapsed() + duration; clock.GetElapsed() < end; clock.Advance(time.Millisecond) {
		now := clock.GetElapsed()
		limiter.requestTime.Store(int64(now))
		limiter.writes.addSample(getLatency(now-workTime), limiter.activity.wasActive(now))
		for ; now >= resumeTime; resumeTime = now + limiter.GetDelay(RoleTarget) {
			limiter.RecordCost(RoleTarget, ReadCost)
			total, workTime = total+ReadCost, now
		}
	}
	return float64(total) / float64(duration)
}

func TestThrottleIgnoresLatencyOfOtherCauses(t *testing.T) {
	clock, random := virtualtime.NewClock(), rand.New(rand.NewPCG(1, 2))
	limiter := NewThrottle(clock, 0)
	getNoisyLatency := func(time.Duration) time.Duration {
		if random.IntN(5) == 0 {
			return 100 * time.Millisecond
		}
		return time.Millisecond
	}
	runGreedyWorker(clock, limiter, 6*time.Second, getConstantLatency)
	runGreedyWorker(clock, limiter, 10*time.Second, getNoisyLatency)
	require.InEpsilon(t, maxShare, runGreedyWorker(clock, limiter, time.Second, getNoisyLatency), 0.1)
}

func TestDeadlinesOverrideLatency(t *testing.T) {
	clock := virtualtime.NewClock()
	target, source := NewThrottle(clock, 0), NewThrottle(clock, 0)
	target.SetDeadlineShare(0.25)
	runGreedyWorker(clock, target, time.Second, getConstantLatency)
	require.InEpsilon(t, 0.25, runGreedyWorker(clock, target, 10*time.Second, getLatencyBehindWork), 0.1)

	source.ObservePeerDeadline(target.GetDeadlinePercent())
	require.InEpsilon(t, 0.25, runGreedyWorker(clock, source, shareLifetime, getLatencyBehindWork), 0.1)
	require.Less(t, runGreedyWorker(clock, source, 10*time.Second, getLatencyBehindWork), 0.12)
}

func TestThrottleFollowsLatencyBetweenFloorAndCeiling(t *testing.T) {
	clock := virtualtime.NewClock()
	limiter := NewThrottle(clock, 0)
	require.InEpsilon(t, initialShare, runGreedyWorker(clock, limiter, increaseDelay, getConstantLatency), 0.1)
	runGreedyWorker(clock, limiter, 3*time.Second, getConstantLatency)
	require.InEpsilon(t, maxShare, runGreedyWorker(clock, limiter, time.Second, getConstantLatency), 0.1)

	runGreedyWorker(clock, limiter, 800*time.Millisecond, getLatencyBehindWork)
	require.Less(t, runGreedyWorker(clock, limiter, 500*time.Millisecond, getLatencyBehindWork),
		1.1*float64(writeCredit)/float64(time.Millisecond), "the share must reach its floor within 800 ms")
	require.InEpsilon(t, float64(writeCredit)/float64(time.Millisecond),
		runGreedyWorker(clock, limiter, 10*time.Second, getLatencyBehindWork), 0.1)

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
