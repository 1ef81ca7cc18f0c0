package rpc

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// A connection is stalled after this many monitor intervals without input. It is pinged after the first.
	stallIntervalCount = 2
	// A dial takes three round trips and public-key operations.
	dialStallIntervalCount = 4
	// minSilence makes a stalled peer silent. It exceeds the delays of a machine that is merely busy.
	minSilence = 250 * time.Millisecond
	// congestedSilence replaces minSilence on a saturated link, where TCP leaves single connections without a packet for seconds.
	congestedSilence = 3 * time.Second
	// repairInterval is the monitor interval of ClassRepair, whose stalls thus exceed a wait for a core.
	repairInterval = 50 * time.Millisecond
	// stallLifetime is how long HasRepairStalled reports a stall.
	stallLifetime = 5 * time.Second

	// A ping's reply postpones the next ping by half of the time since the last call or its reply, up to maxPingPause.
	// Otherwise the pings of thousands of parked reads would saturate their member.
	maxPingPause = 250 * time.Millisecond

	// A connection lags once all replies of one category have been late for lagDuration, and at least lagReplyCount times.
	lagDuration   = 100 * time.Millisecond
	lagReplyCount = 4
	// lagLifetime is the time after the last late reply at which the peer is tried again. A ping cannot show that a disk has recovered.
	lagLifetime = time.Second
)

// lateRun describes the consecutive late replies of one category.
type lateRun struct {
	replyCount int
	startedAt  time.Duration
}

// connectionHealth decides whether a connection is slow: stalled, because it receives
// nothing, or lagging, because its replies are persistently later than those of other peers.
// The connection's mutex guards all but the reading of the atomic fields.
type connectionHealth struct {
	isStalled, isSilent atomic.Bool
	laggingUntil        atomic.Int64 // 0 if the connection does not lag
	stallExpiry         atomic.Int64

	hasProgress         bool // since the last interval
	silence             time.Duration
	silentIntervalCount int
	// usedAt is the last start or reply of a call other than a ping. No silence counts during the remaining pingPause.
	usedAt, pingPause time.Duration
	// responsiveSince is the end of the dial or of the last stall. Earlier calls say nothing about usual latency.
	responsiveSince time.Duration
	lateRuns        [wire.CategoryUnmeasured]lateRun
}

func (h *connectionHealth) isSlow() bool {
	if h.isStalled.Load() {
		return true
	}
	laggingUntil := h.laggingUntil.Load()
	return laggingUntil != 0 && int64(getElapsed()) < laggingUntil
}

func (h *connectionHealth) recordHandshake(now time.Duration) {
	h.recordProgress(now)
	h.responsiveSince = now
}

func (h *connectionHealth) recordProgress(now time.Duration) {
	h.hasProgress, h.silence, h.silentIntervalCount = true, 0, 0
	if h.isStalled.Load() {
		h.isSilent.Store(false)
		h.isStalled.Store(false)
		h.responsiveSince = now
	}
}

// recordUse accompanies the start and the reply of each call other than a ping.
func (h *connectionHealth) recordUse(now time.Duration) { h.usedAt, h.pingPause = now, 0 }

func (h *connectionHealth) recordPingReply(now time.Duration) {
	h.pingPause = min((now-h.usedAt)/2, maxPingPause)
}

// endSilence keeps a stall, because the peer has still not answered.
func (h *connectionHealth) endSilence() {
	h.silence = 0
	h.isSilent.Store(false)
}

// recordInterval accounts for a monitor interval in which input was expected, and reports whether a ping is due.
func (h *connectionHealth) recordInterval(interval, silenceLimit time.Duration, isDialing bool) bool {
	if h.hasProgress {
		h.hasProgress = false
		return false
	}
	if h.pingPause -= interval; h.pingPause > 0 {
		return false
	}
	h.silence += interval
	h.silentIntervalCount++
	if h.silentIntervalCount >= dialStallIntervalCount || (h.silentIntervalCount >= stallIntervalCount && !isDialing) {
		h.isStalled.Store(true)
		h.isSilent.Store(h.silence >= silenceLimit)
		h.stallExpiry.Store(int64(getElapsed() + stallLifetime))
	}
	return h.silentIntervalCount == 1 && !isDialing
}

func (h *connectionHealth) recordLatency(statistics *latencyStatistics, call pendingCall, now time.Duration) {
	if call.category == wire.CategoryUnmeasured {
		return
	}
	latency := now - call.startedAt
	run := &h.lateRuns[call.category]
	if !statistics.isLate(call.category, latency) {
		*run = lateRun{}
	} else if run.replyCount++; run.replyCount == 1 {
		run.startedAt = now
	} else if run.replyCount >= lagReplyCount && now-run.startedAt >= lagDuration {
		h.laggingUntil.Store(int64(now + lagLifetime))
	}
	if laggingUntil := h.laggingUntil.Load(); laggingUntil != 0 && int64(now) >= laggingUntil {
		h.laggingUntil.Store(0)
	}
	isHealthy := call.startedAt >= h.responsiveSince && h.laggingUntil.Load() == 0
	statistics.addSample(call.category, latency, isHealthy)
}
