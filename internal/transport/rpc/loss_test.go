package rpc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionLossFollowsRecentSegments(t *testing.T) {
	// The kernel's counter wraps around during the test.
	loss := connectionLoss{sentTotal: math.MaxUint32 - 100}
	addSegments := func(sentCount, lostCount int) (float64, bool) {
		return loss.addCounters(loss.sentTotal+uint32(sentCount), loss.lostTotal+uint32(lostCount))
	}
	_, isMeasured := addSegments(20, 3)
	require.False(t, isMeasured)
	rate, isMeasured := addSegments(40, 0)
	require.True(t, isMeasured)
	require.Zero(t, rate, "3 losses may be one burst")
	rate, _ = addSegments(140, 7)
	require.InDelta(t, 0.05, rate, 1e-9)
	_, isMeasured = addSegments(0, 0)
	require.False(t, isMeasured, "an old rate is not renewed")
	rate, _ = addSegments(50, -5)
	require.InDelta(t, 0.02, rate, 1e-9, "5 retransmissions were spurious")
	rate, _ = addSegments(2000, 0)
	require.Less(t, rate, 0.005)
}

func TestOneBusyLossyConnectionDoesNotSetTheServersRate(t *testing.T) {
	var meter lossMeter
	lossy := new(connectionLoss)
	meter.addSample(lossSample{source: new(connectionLoss)})
	meter.addSample(lossSample{source: new(connectionLoss)})
	for range 100 {
		meter.addSample(lossSample{source: lossy, rate: 0.3})
	}
	rate, isMeasured := meter.getMedianRate(0)
	require.True(t, isMeasured)
	require.Zero(t, rate)

	for range 100 {
		meter.addSample(lossSample{source: new(connectionLoss), rate: 0.05})
	}
	rate, _ = meter.getMedianRate(0)
	require.InDelta(t, 0.05, rate, 1e-9)
	require.Len(t, meter.samples, maxLossSources)
	_, isMeasured = meter.getMedianRate(lossLifetime)
	require.False(t, isMeasured)
}
