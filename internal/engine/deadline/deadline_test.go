package deadline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRecentStallsCount(t *testing.T) {
	var d Deadline
	var now time.Duration
	simulateRead := func(duration time.Duration) {
		now += duration
		d.RecordRead(now-duration, now)
	}
	require.Equal(t, Timeout, d.GetTime(now))
	for range 300 {
		simulateRead(10 * time.Millisecond)
	}
	require.Equal(t, Timeout, d.GetTime(now), "short reads must add up")
	d.RecordRead(now-time.Second, now)
	require.Equal(t, Timeout, d.GetTime(now), "overlapping reads must count once")
	now += maxWaitGap
	simulateRead(time.Second / 2)
	require.Equal(t, Timeout+maxWaitGap, d.GetTime(now), "the time between two reads must not count")
	d.RecordContact(0)
	require.Equal(t, Timeout+maxWaitGap, d.GetTime(now))
	d.RecordContact(now - time.Second)
	require.Equal(t, now-time.Second+Timeout, d.GetTime(now))
	now += maxWaitGap + 1
	require.Equal(t, now+Timeout, d.GetTime(now))
	simulateRead(time.Second)
	require.Equal(t, now-time.Second+Timeout, d.GetTime(now))
	d.RecordWriteQuorum()
	require.Equal(t, now+Timeout, d.GetTime(now))
}
