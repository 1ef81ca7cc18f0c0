package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerDelayShowsRepeatedStallsUntilTheyExpire(t *testing.T) {
	var delays timerDelays
	now := time.Now()
	delays.addSample(timerSample{now, time.Minute})
	require.Zero(t, delays.getMedian(now), "one pause")
	for range timerSampleCount / 2 {
		delays.addSample(timerSample{now, time.Second})
	}
	require.Equal(t, time.Second, delays.getMedian(now))
	require.Zero(t, delays.getMedian(now.Add(timerSampleLifetime)))
	for range timerSampleCount/2 + 1 {
		delays.addSample(timerSample{now, time.Millisecond})
	}
	require.Equal(t, time.Millisecond, delays.getMedian(now))
}
