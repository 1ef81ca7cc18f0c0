package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// checkInterval is how often a waiting write checks its home, and the least time between two probes or two detours.
	checkInterval = 16 * time.Millisecond
	// minSilentChecks without any reply make a home suspected. The first of them sends a probe.
	minSilentChecks = 3
	// firstSilentChecks applies to a new connection, whose first reply waits for a TLS handshake and a key lookup.
	firstSilentChecks = 16
	// After each reply, a waiting write omits a quarter of the checks that it has made so far, up to maxQuietChecks.
	// Otherwise the probes of thousands of writes would saturate a home that is merely slow.
	maxQuietChecks = 16
	// maxProbeLatency separates an overloaded home, which raises the timeout and keeps its ballots, from one that hangs.
	maxProbeLatency = 500 * time.Millisecond
	// latencyHalfLife is the rate at which the timeout falls again after an overload.
	latencyHalfLife = 5 * time.Second
)

// peer is the failure detector for one home. A slow write proves nothing, because the allocation's nodes may be slow.
// A home is suspected only when it answers nothing for several times its recent probe latency.
// Probes have their own connection, so they do not wait behind writes.
type peer struct {
	replyCount atomic.Uint64
	// hungAt is 0 while the home is not suspected. From that elapsed time, an overload no longer explains its silence.
	hungAt atomic.Int64
	// delay is the scheduling delay that the home last reported, at the elapsed time repliedAt.
	delay, repliedAt atomic.Int64
	clock            homeClock

	mutex       sync.Mutex
	isProbing   bool
	nextProbeAt time.Duration
	// peakLatency is the highest recent probe latency, as of peakAt.
	peakLatency, peakAt time.Duration
}

func (r *Router) getPeer(home wire.Home) *peer {
	stored, isFound := r.peers.Load(home)
	if !isFound {
		created := new(peer)
		created.repliedAt.Store(int64(-delayLifetime))
		stored, _ = r.peers.LoadOrStore(home, created)
	}
	return stored.(*peer)
}

func (p *peer) isSuspected() bool { return p.hungAt.Load() != 0 }

func (p *peer) isHung(now time.Duration) bool {
	return p.isSuspected() && int64(now) >= p.hungAt.Load()
}

// markSuspected keeps an earlier suspicion.
func (p *peer) markSuspected(hungAt time.Duration) { p.hungAt.CompareAndSwap(0, int64(max(hungAt, 1))) }

func (p *peer) recordReply(state wire.HomeState, now time.Duration) {
	p.repliedAt.Store(int64(now))
	p.replyCount.Add(1)
	p.delay.Store(int64(state.Delay))
	p.hungAt.Store(0)
}

// probeHome does nothing while an earlier probe is unanswered or recent.
func (r *Router) probeHome(home wire.Home) {
	target, sentAt := r.getPeer(home), r.readLocalTime()
	if !target.beginProbe(sentAt.elapsed) {
		return
	}
	reply := new(wire.HomeState)
	r.callHome(home, wire.ClassProbe, &wire.Probe{}, reply, func(err error) {
		target.endProbe(sentAt.elapsed, r.getElapsed(), err == nil)
		if err == nil {
			target.clock.addReading(reply.Clock, sentAt, r.readLocalTime())
			target.recordReply(*reply, r.getElapsed())
		}
	})
}

// beginProbe reports whether the caller must send a probe, and then call endProbe.
func (p *peer) beginProbe(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isProbing || now < p.nextProbeAt {
		return false
	}
	p.isProbing, p.nextProbeAt = true, now+checkInterval
	return true
}

func (p *peer) endProbe(sentAt, now time.Duration, isAnswered bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isProbing = false
	if latency := now - sentAt; isAnswered && latency <= maxProbeLatency && latency > p.getPeakLatency(now) {
		p.peakLatency, p.peakAt = latency, now
	}
}

// getPeakLatency requires mutex.
func (p *peer) getPeakLatency(now time.Duration) time.Duration {
	return p.peakLatency >> uint((now-p.peakAt)/latencyHalfLife)
}

// getSilenceLimit returns the number of consecutive checks without a reply at which the home is suspected.
func (p *peer) getSilenceLimit(now time.Duration, mayBeDialing bool) int {
	limit := minSilentChecks
	if mayBeDialing || p.replyCount.Load() == 0 {
		limit = firstSilentChecks
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(limit, 1+int(3*p.getPeakLatency(now)/checkInterval))
}
