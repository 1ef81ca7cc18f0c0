package rpc

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	minHedgeDelay = time.Millisecond
	maxHedgeDelay = time.Second
	// initialLatency stands in for an estimate that has no sample yet.
	initialLatency = 2500 * time.Microsecond
	// A reply is late if it takes lateFactor times the pool's median, and at least minLateLatency.
	lateFactor     = 4
	minLateLatency = 10 * time.Millisecond
	// Spare requests need this much between the median and the 95th percentile of reads.
	minSpareJitter = time.Millisecond
	fractionScale  = 1 << 16
)

// quantileEstimate follows a quantile of recent samples by a small relative step for each one,
// so an outlier counts no more than any other sample. Concurrent samples may overwrite each other.
type quantileEstimate struct{ nanoseconds atomic.Int64 }

// addSample takes steps whose ratio makes the estimate settle where percentile percent of the samples are below it.
func (e *quantileEstimate) addSample(sample time.Duration, percentile int64) {
	const stepDivisor = 100 * 16
	estimate := int64(e.getValue())
	if int64(sample) > estimate {
		estimate += 1 + estimate*percentile/stepDivisor
	} else {
		estimate -= estimate * (100 - percentile) / stepDivisor
	}
	e.nanoseconds.Store(estimate)
}

func (e *quantileEstimate) hasSamples() bool { return e.nanoseconds.Load() != 0 }

func (e *quantileEstimate) getValue() time.Duration {
	if estimate := e.nanoseconds.Load(); estimate != 0 {
		return time.Duration(estimate)
	}
	return initialLatency
}

// latencyStatistics describes the recent foreground calls of a pool.
type latencyStatistics struct {
	// medians take every sample, so they follow an overload in which all peers look slow.
	medians [wire.CategoryPing]quantileEstimate
	// readTail omits slow peers, because hedging exists to avoid them.
	readTail quantileEstimate
	// sharedFraction is the moving average, of fractionScale, of the calls that are not alone. Concurrent samples may overwrite each other.
	sharedFraction atomic.Int64
	// getTypicalReport, unless nil, covers a client whose calls are too rare for the estimates to follow an overload.
	getTypicalReport func() overload.Report
}

func (s *latencyStatistics) getAllowance() time.Duration {
	if s.getTypicalReport == nil {
		return 0
	}
	return s.getTypicalReport().GetAllowance()
}

// addOccupancy records whether a call had no other call to share its system call with.
func (s *latencyStatistics) addOccupancy(isAlone bool) {
	fraction, sample := s.sharedFraction.Load(), int64(fractionScale)
	if isAlone {
		sample = 0
	}
	s.sharedFraction.Store(fraction + (sample-fraction)/256)
}

// isBusy reports whether most calls can share a system call. Calls that are
// merely pending do not count: they pile up when members are slow.
func (s *latencyStatistics) isBusy() bool { return s.sharedFraction.Load() > fractionScale/2 }

// shouldSendSpares is false on a busy pool, where the variation comes from queues that spares would lengthen.
func (s *latencyStatistics) shouldSendSpares() bool {
	return !s.isBusy() && s.readTail.getValue()-s.getMedian(wire.CategoryRead) >= minSpareJitter
}

func (s *latencyStatistics) addSample(category wire.LatencyCategory, latency time.Duration, isFromHealthyPeer bool) {
	// Mostly suspect peers are pinged, so pings are no fair sample.
	if category != wire.CategoryPing {
		s.medians[category].addSample(latency, 50)
	}
	if category == wire.CategoryRead && isFromHealthyPeer {
		s.readTail.addSample(latency, 95)
	}
}

// getMedian stands in for pings with the quickest category that has samples.
func (s *latencyStatistics) getMedian(category wire.LatencyCategory) time.Duration {
	if category != wire.CategoryPing {
		return s.medians[category].getValue()
	}
	for category := range s.medians {
		if s.medians[category].hasSamples() {
			return s.medians[category].getValue()
		}
	}
	return initialLatency
}

func (s *latencyStatistics) getLateThreshold(category wire.LatencyCategory) time.Duration {
	return max(minLateLatency, lateFactor*s.getMedian(category), s.getAllowance())
}

func (s *latencyStatistics) isLate(category wire.LatencyCategory, latency time.Duration) bool {
	return latency > s.getLateThreshold(category)
}

// getStallInterval returns the monitor interval at which a silent connection is stalled when a ping would be late.
func (s *latencyStatistics) getStallInterval() time.Duration {
	return s.getLateThreshold(wire.CategoryPing) / stallIntervalCount
}

// getHedgeDelay doubles the 95th percentile, because a read waits for the slowest of six replies.
func (s *latencyStatistics) getHedgeDelay() time.Duration {
	return min(max(minHedgeDelay, 2*s.readTail.getValue(), 2*s.getMedian(wire.CategoryRead)), maxHedgeDelay)
}
