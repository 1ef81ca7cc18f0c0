package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestFollowerCountsTheDowntimeThatItObserves(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 1)
	r, now := NewTimers(time.Hour), time.Now()
	for _, step := range []struct{ elapsed, unobserved, expected time.Duration }{
		{0, 0, 0},
		{20 * time.Minute, 0, 20 * time.Minute},
		{6 * time.Second, 6 * time.Second, 20 * time.Minute},
		{20 * time.Minute, 0, 40 * time.Minute},
		{time.Hour, 0, time.Hour - minWatchPeriod},
		{6 * time.Second, 6 * time.Second, time.Hour - minWatchPeriod},
		{6 * time.Second, 6 * time.Second, 0},
	} {
		now = now.Add(step.elapsed)
		r.FollowPeriods(s.view, now, step.unobserved)
		require.Equal(t, step.expected, now.Sub(r.periods[1].start), "%+v", step)
		require.Equal(t, now, r.periods[2].start, "a node that is up must settle under the new leader")
	}
}

func TestFollowerAddsUpTheDowntimesOfACrashLoop(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	timers, now := NewTimers(time.Hour), time.Now()
	followNode := func(isUp bool, duration time.Duration) {
		s.view.Nodes[1].Up = isUp
		timers.FollowPeriods(s.view, now, 0)
		now = now.Add(duration)
		timers.FollowPeriods(s.view, now, 0)
	}
	followNode(false, 20*time.Minute)
	followNode(true, 10*time.Second)
	followNode(false, 20*time.Minute)
	require.Equal(t, 40*time.Minute, now.Sub(timers.periods[1].start).Truncate(time.Minute))
	followNode(true, 10*time.Minute)
	followNode(false, time.Minute)
	require.Equal(t, time.Minute, now.Sub(timers.periods[1].start))
}
