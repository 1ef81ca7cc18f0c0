package router

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// checkInterval is how often a waiting write checks its gateway. The first check sends a probe.
	checkInterval = 16 * time.Millisecond
	// minSilentChecks further checks without any reply make the gateway suspected: 48 ms in all.
	minSilentChecks = 2
	// firstSilentChecks applies until a gateway's first reply, which waits for a TLS handshake and a key lookup.
	firstSilentChecks = 15
	// backgroundSilentChecks, about 3 s, keeps a background write from taking the ballot of a gateway that is merely busy.
	backgroundSilentChecks = 200
	// maxProbeLatency separates overload, which raises the timeout, from a pause, which does not.
	maxProbeLatency = 500 * time.Millisecond
	// latencyHalfLife is the rate at which the timeout falls again after an overload.
	latencyHalfLife = 5 * time.Second
	// retryProbeInterval paces the probes of a gateway that is suspected or declines.
	retryProbeInterval = 100 * time.Millisecond
	// renewalMargin before the end of a decline, probes find out whether the gateway has extended it.
	renewalMargin = time.Second
	// declinedChecks, about 100 ms, let a gateway that has begun to decline finish a write, which avoids a second copy.
	declinedChecks = 6
)

// liveness tells a hung gateway from a busy one. A slow write proves nothing, because
// the allocation's nodes may be slow, and a takeover would only add to their load.
// A gateway is suspected only when it answers nothing, not even a probe, for
// several times its recent probe latency.
type liveness struct {
	replyCount  atomic.Uint64
	isSuspected atomic.Bool
	burst       burstMeter
	// declinedUntil is the announced end of the gateway's last decline, or 0.
	declinedUntil atomic.Int64

	mutex       sync.Mutex
	isProbing   bool
	probeSentAt time.Duration
	// peakLatency is the highest recent probe latency, as of peakAt.
	peakLatency, peakAt time.Duration
}

func (l *liveness) recordReply(now time.Duration, state homeState) {
	if state.remainingDecline > 0 {
		l.declinedUntil.Store(int64(now + min(state.remainingDecline, maxDeclinePeriod)))
	}
	l.replyCount.Add(1)
	if l.isSuspected.Load() {
		l.isSuspected.Store(false)
	}
}

func (l *liveness) getRemainingDecline(now time.Duration) time.Duration {
	return max(0, time.Duration(l.declinedUntil.Load())-now)
}

// beginProbe reports whether the caller must send a probe, and then call endProbe.
func (l *liveness) beginProbe(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isAvoided := l.isSuspected.Load() || l.getRemainingDecline(now) > 0
	if l.isProbing || isAvoided && now-l.probeSentAt < retryProbeInterval {
		return false
	}
	l.isProbing, l.probeSentAt = true, now
	return true
}

func (l *liveness) endProbe(now time.Duration, state homeState, isAnswered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isProbing = false
	if !isAnswered {
		return
	}
	if latency := now - l.probeSentAt; latency <= maxProbeLatency && latency > l.getPeakLatency(now) {
		l.peakLatency, l.peakAt = latency, now
	}
	l.recordReply(now, state)
}

// getPeakLatency requires mutex.
func (l *liveness) getPeakLatency(now time.Duration) time.Duration {
	return l.peakLatency >> uint((now-l.peakAt)/latencyHalfLife)
}

// getSilenceLimit returns the number of consecutive checks after a probe that may pass without a reply.
func (l *liveness) getSilenceLimit(now time.Duration, allowsBurst bool) int {
	limit := minSilentChecks
	if allowsBurst {
		limit += l.burst.countExtraChecks(now)
	}
	if l.replyCount.Load() == 0 {
		return max(limit, firstSilentChecks)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(limit, int(3*l.getPeakLatency(now)/checkInterval))
}
