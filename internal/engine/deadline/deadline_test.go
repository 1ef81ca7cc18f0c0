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
	simulateRead(minStall - 1)
	require.Equal(t, now+Timeout, d.GetTime(now), "a prompt read is progress")

	start := now
	simulateRead(time.Second)
	simulateRead(time.Second)
	require.Equal(t, start+Timeout, d.GetTime(now))
	d.RecordRead(start, now)
	require.Equal(t, start+Timeout, d.GetTime(now), "overlapping waits count once")
	simulateRead(time.Millisecond)
	require.Equal(t, start+Timeout, d.GetTime(now), "a prompt read does not show a write quorum")

	now += maxStallGap
	require.Equal(t, now+Timeout, d.GetTime(now), "the call has waited for something else")
	simulateRead(time.Second)
	require.Equal(t, now-time.Second+Timeout, d.GetTime(now))
	d.RecordWriteQuorum()
	require.Equal(t, now+Timeout, d.GetTime(now))
}

func TestConsecutiveShortReadsCountUpToALimit(t *testing.T) {
	var d Deadline
	var now time.Duration
	simulateReads := func(readCount int) {
		for range readCount {
			now += minStall / 2
			d.RecordRead(now-minStall/2, now)
		}
	}
	simulateReads(3)
	require.Equal(t, Timeout, d.GetTime(now))
	simulateReads(100)
	require.Equal(t, now+Timeout-maxSeriesCost, d.GetTime(now))
	require.Equal(t, now+maxStallGap+Timeout, d.GetTime(now+maxStallGap))
	d.RecordWriteQuorum()
	require.Equal(t, now+Timeout, d.GetTime(now))
}
