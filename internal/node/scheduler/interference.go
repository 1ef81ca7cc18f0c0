package scheduler

import (
	"sync/atomic"
	"time"
)

// The throttle compares the operations that began during background work with those that began in its pauses.
// Only the difference is its own doing. journal/repair-throttle.md has the measurements.
const (
	// A sample is late if it exceeds twice the usual latency by lateMargin.
	lateMargin = 2 * time.Millisecond
	// Background work may multiply the fraction of late samples by toleratedFactor, and then add the signal's tolerance.
	toleratedFactor = 1.5
	// The baseline is a mean over about baselineWindow samples.
	baselineWindow = 512
	fractionScale  = 1 << 30

	activityResolution = 4 * time.Millisecond
	// Work counts as running for its nominal cost, up to maxActivityTime, and then for settleTime.
	maxActivityTime = 20 * time.Millisecond
	settleTime      = 8 * time.Millisecond
)

// activityLog remembers in which periods of the last seconds background work ran.
type activityLog [1024]atomic.Int64

func getActivityPeriod(instant time.Duration) int64 {
	return int64(max(instant, 0)/activityResolution) + 1
}

func (l *activityLog) recordWork(now, cost time.Duration) {
	for period := getActivityPeriod(now); period <= getActivityPeriod(now+min(cost, maxActivityTime)+settleTime); period++ {
		l[period%int64(len(l))].Store(period)
	}
}

func (l *activityLog) wasActive(instant time.Duration) bool {
	period := getActivityPeriod(instant)
	return l[period%int64(len(l))].Load() >= period
}

// latencySignal counts the samples that are far above the usual latency. Concurrent samples may overwrite each other's estimates.
type latencySignal struct {
	// usual follows the lower quartile, which congestion hardly moves.
	usual                  atomic.Int64
	sampleCount, lateCount atomic.Int64
	// baseline is the fraction of late samples without background work, times fractionScale.
	baseline, baselineCount atomic.Int64
}

// addSample takes isExposed from the start of the operation. An overlap would attribute every long one to background work.
func (s *latencySignal) addSample(latency time.Duration, isExposed bool) {
	usual := time.Duration(s.usual.Load())
	switch step := 1 + usual/256; {
	case usual == 0:
		usual = latency
	case isExposed && s.baselineCount.Load() >= baselineWindow:
		// A delay that background work sustains must not become usual.
	case latency > usual:
		usual += step
	default:
		usual = max(usual-3*step, 1)
	}
	s.usual.Store(int64(usual))
	s.sampleCount.Add(1)
	var fraction int64
	if latency > 2*usual+lateMargin {
		s.lateCount.Add(1)
		fraction = fractionScale
	}
	if !isExposed {
		baseline := s.baseline.Load()
		s.baseline.Store(baseline + (fraction-baseline)/min(s.baselineCount.Add(1), baselineWindow))
	}
}

// takeSurplus returns the samples since the last call, less those that it takes to outweigh the late ones.
// It is negative if more than the tolerated fraction was late.
func (s *latencySignal) takeSurplus(tolerance float64) float64 {
	toleratedFraction := tolerance + toleratedFactor*float64(s.baseline.Load())/fractionScale
	return float64(s.sampleCount.Swap(0)) - float64(s.lateCount.Swap(0))/toleratedFraction
}
