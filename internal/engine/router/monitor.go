package router

import (
	"cmp"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/coordinators"
)

const (
	tickInterval = 10 * time.Millisecond
	// The scheduling delay is the median, over delayWindowCount windows, of the latest tick
	// in each. So one long pause does not raise it, and a persistent delay does within 0.6 s.
	windowDuration   = 200 * time.Millisecond
	delayWindowCount = 5
	// maxIdleWindows windows without a request stop the monitor, so an idle gateway does not wake up.
	maxIdleWindows = 10

	// A gateway begins to decline at minSlowDelay and slowFactor times the delay of its peers, and continues at half of each.
	minSlowDelay = 10 * time.Millisecond
	slowFactor   = 4

	// Slowness makes at most one gateway in declinerDivisor decline, or minDeclinerLimit. Each decline
	// adds load to the others, so without a limit an overload would move all writes to the last few.
	declinerDivisor  = 8
	minDeclinerLimit = 2

	// The decline period doubles while the cause returns within maxDeclinePeriod, as it does if the load of a home is the cause.
	minDeclinePeriod = 4 * time.Second
	maxDeclinePeriod = 64 * time.Second
)

// monitor decides when a gateway declines to be a home: it is persistently slower than its peers, or cannot
// reach a quorum that one of them can. The gateway alone decides and announces the end, so all origins move
// its allocations together. A cause that its peers share moves nothing.
type monitor struct {
	router *Router
	// sleep waits for a tick. Tests replace it.
	sleep func(time.Duration)

	isRunning, hasActivity, isComparing atomic.Bool
	// delay is 0 until the running monitor has measured it.
	delay         atomic.Int64
	declinedUntil atomic.Int64
	// sampledWrite is a recent local write whose allocation has not been seen to advance.
	sampledWrite atomic.Pointer[writeSample]

	// Only the goroutine that has set isComparing uses these.
	declinePeriod time.Duration
	// unreachable is the allocation that showed this gateway to be cut off, or nil.
	unreachable *cluster.AllocationID
}

type writeSample struct {
	allocation   cluster.AllocationID
	entry        *coordinators.Entry
	knownVersion uint64
	startedAt    time.Duration
}

// getRemainingDecline returns 0 unless the process declines to be a home.
func (m *monitor) getRemainingDecline() time.Duration {
	if until := time.Duration(m.declinedUntil.Load()); until != 0 {
		return max(0, until-m.router.getElapsed())
	}
	return 0
}

// recordActivity keeps the monitor of a gateway running.
func (m *monitor) recordActivity() {
	if m.router.config.Self == 0 {
		return
	}
	if !m.hasActivity.Load() {
		m.hasActivity.Store(true)
	}
	if !m.isRunning.Load() && m.isRunning.CompareAndSwap(false, true) {
		go m.measureWindows()
	}
}

// recordLocalWrite precedes each submission to a coordinator of this process.
func (m *monitor) recordLocalWrite(allocation cluster.AllocationID, entry *coordinators.Entry) {
	m.recordActivity()
	if m.sampledWrite.Load() == nil {
		m.sampledWrite.Store(&writeSample{allocation, entry, entry.GetKnownVersion(), m.router.getElapsed()})
	}
}

func (m *monitor) measureWindows() {
	var peaks []time.Duration
	for idleCount := 0; idleCount < maxIdleWindows; idleCount++ {
		peak := m.measurePeakDelay()
		peaks = append(peaks[max(0, len(peaks)-delayWindowCount+1):], peak)
		if rank := delayWindowCount/2 + 1; len(peaks) >= rank {
			m.delay.Store(int64(max(1, slices.Sorted(slices.Values(peaks))[len(peaks)-rank])))
		}
		// One slow window suffices to ask the peers, so that idle ones begin to measure.
		m.startComparison(nil, peak >= minSlowDelay)
		if m.hasActivity.Swap(false) {
			idleCount = -1
		}
	}
	m.delay.Store(0)
	m.isRunning.Store(false)
}

// measurePeakDelay returns the longest time by which a tick of one window was late.
func (m *monitor) measurePeakDelay() (peak time.Duration) {
	now := m.router.getElapsed()
	for end := now + windowDuration; now < end; {
		dueAt := now + tickInterval
		m.sleep(tickInterval)
		// A timer's goroutine runs ahead of the run queue, in which requests wait.
		runtime.Gosched()
		now = m.router.getElapsed()
		peak = max(peak, now-dueAt)
		m.checkSampledWrite(now)
	}
	return peak
}

func (m *monitor) checkSampledWrite(now time.Duration) {
	switch sample := m.sampledWrite.Load(); {
	case sample == nil:
	case sample.entry.GetKnownVersion() > sample.knownVersion,
		now-sample.startedAt >= windowDuration && m.startComparison(&sample.allocation, false):
		m.sampledWrite.Store(nil)
	}
}

// startComparison returns false if one is still running. stalled is an allocation whose write makes no progress, or nil.
func (m *monitor) startComparison(stalled *cluster.AllocationID, isDelayed bool) bool {
	isDeclining := m.getRemainingDecline() > 0
	if stalled == nil && !isDelayed && !isDeclining || !m.isComparing.CompareAndSwap(false, true) {
		return false
	}
	go func() {
		defer m.isComparing.Store(false)
		m.compareWithPeers(cmp.Or(stalled, m.unreachable), isDeclining)
	}()
	return true
}

func (m *monitor) compareWithPeers(stalled *cluster.AllocationID, isDeclining bool) {
	m.unreachable = nil
	mayDeclineForDelay := !m.hasReachedDeclinerLimit()
	// A late gateway also misses the deadline of a check for a quorum, so that check would bypass the limit.
	mayCheckQuorum := mayDeclineForDelay || time.Duration(m.delay.Load()) < minSlowDelay
	switch {
	case mayCheckQuorum && stalled != nil && m.router.isCutOff(*stalled):
		m.unreachable = stalled
		m.extendDecline("it cannot reach a quorum that another gateway can")
	case mayDeclineForDelay && m.isSlowerThanPeers(isDeclining):
		m.extendDecline("its scheduling delay is far above that of other gateways")
	}
}

// hasReachedDeclinerLimit counts the declines that other gateways have announced in their replies.
func (m *monitor) hasReachedDeclinerLimit() bool {
	upCount, declinerCount, now := 0, 0, m.router.getElapsed()
	for _, gateway := range m.router.config.GetMap().Gateways {
		if !gateway.Up {
			continue
		}
		upCount++
		if m.router.getLiveness(home{gateway: gateway.ID}).getRemainingDecline(now) > 0 {
			declinerCount++
		}
	}
	return declinerCount >= max(minDeclinerLimit, upCount/declinerDivisor)
}

func (m *monitor) isSlowerThanPeers(isDeclining bool) bool {
	var delays []time.Duration
	for _, report := range m.router.collectReports(&reportRequest{}) {
		if report.delay != 0 {
			delays = append(delays, report.delay)
		}
	}
	if len(delays) == 0 {
		return false
	}
	slices.Sort(delays)
	threshold := max(minSlowDelay, slowFactor*delays[len(delays)/2])
	if isDeclining {
		threshold /= 2
	}
	return time.Duration(m.delay.Load()) >= threshold
}

func (m *monitor) extendDecline(reason string) {
	now, until := m.router.getElapsed(), time.Duration(m.declinedUntil.Load())
	if now >= until {
		m.declinePeriod = min(2*m.declinePeriod, maxDeclinePeriod)
		if until == 0 || now-until > maxDeclinePeriod {
			m.declinePeriod = minDeclinePeriod
		}
		m.router.config.Logger.Warn("gateway declines to coordinate writes", "reason", reason,
			"scheduling_delay", time.Duration(m.delay.Load()), "min_duration", m.declinePeriod)
	}
	m.declinedUntil.Store(int64(now + m.declinePeriod))
}
