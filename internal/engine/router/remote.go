package router

import (
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// errBypassed ends an attempt at a home that is dead or silent.
var errBypassed = errors.New("home coordinator does not answer")

// errConnectionSilent ends an attempt at a home that answers probes, but nothing on the connection for writes.
var errConnectionSilent = fmt.Errorf("%w: the connection to the home coordinator is silent", wire.ErrUnavailable)

// remoteAttempt waits for a home's reply. The tasks of its write's events use it.
type remoteAttempt struct {
	write  *routedWrite
	home   wire.Home
	peer   *peer
	reply  wire.WriteReply
	timer  wire.Timer
	sentAt localTime
	// replyCount is that of peer at the last check. Silence is counted in checks,
	// not read from the clock, so a pause of this process is not blamed on the home.
	replyCount       uint64
	silentCheckCount int
	// No probe is due until checkCount exceeds quietUntil.
	checkCount, quietUntil int
	isEnded                bool
}

func (w *routedWrite) forwardWrite(home wire.Home) {
	r := w.router
	a := &remoteAttempt{write: w, home: home, peer: r.getPeer(home), sentAt: r.readLocalTime()}
	a.replyCount = a.peer.replyCount.Load()
	if a.replyCount == 0 {
		// This dials the connection for probes before a silence depends on it.
		r.probeHome(home)
	}
	class, payloadBytes := wire.ClassForeground, wire.CountBytes(w.Submission.Payloads)
	if payloadBytes > erasure.InlineLimit {
		class = wire.ClassBulk
	}
	s := &w.Submission
	request := &wire.WriteRequest{
		Allocation: w.Allocation, Operation: s.Operation, Payloads: s.Payloads, ConfirmedEpoch: s.ConfirmedEpoch,
		BaseVersionFixed: s.BaseVersionFixed, Timeout: s.Timeout, Displaced: s.Displaced, FailsWithoutQuorum: s.FailsWithoutQuorum,
		YieldsIfBusy: s.YieldsIfBusy,
	}
	request.Age = max(wire.GetAge(a.sentAt.elapsed, w.startedAt), 0)
	// On a slow link, even the reading of a refusal is not precise, and no better one exists.
	if bound, isPrecise := a.peer.clock.getUpperBound(a.sentAt); isPrecise || w.refusingHome == home {
		request.SentBefore = bound
	}
	w.refusingHome = wire.Home{}
	// The version of an operation that members may hold is final.
	request.MayRefuseVersion = !w.hasUnresolvedCopy && !w.isVersionRefused
	if request.SentBefore.ClockID == 0 && payloadBytes > maxUndatedBytes {
		// The reply to the probe stands for the refusal.
		a.reply.Err = errClockUnknown
		r.callHome(home, class, new(wire.Probe), &a.reply.HomeState, a.receiveReply)
	} else {
		r.callHome(home, class, request, &a.reply, a.receiveReply)
	}
	a.timer = r.env.Clock.AfterFunc(a.getCheckInterval(a.sentAt.elapsed), func() { w.events.Run(a.checkHome) })
	w.interruptStep = func() { a.endAttempt(wire.Attempt{Err: w.cancelCause, HasUnresolvedCopy: true}) }
}

// getCheckInterval spaces the probes, and so lengthens the silence limit, by the reported load.
// Only minSilentChecks get that allowance, which covers the round trips of a handshake too.
func (a *remoteAttempt) getCheckInterval(now time.Duration) time.Duration {
	if a.silentCheckCount >= minSilentChecks {
		return checkInterval
	}
	return checkInterval + min(a.write.router.getAllowance(a.home, a.write.Allocation, now), maxProbeLatency)
}

// receiveReply also learns from a reply that arrives after the attempt has ended.
func (a *remoteAttempt) receiveReply(err error) {
	w := a.write
	ended := wire.Attempt{Err: errBypassed, HasUnresolvedCopy: !errors.Is(err, wire.ErrNotSent)}
	switch {
	case err == nil:
		ended = a.reply.Attempt
		a.peer.clock.addReading(a.reply.Clock, a.sentAt, w.router.readLocalTime())
		a.peer.recordReply(a.reply.HomeState, w.router.getElapsed())
		w.entry.ObserveVersion(a.reply.KnownVersion)
		if ended.Err == nil {
			w.entry.recordWriters(wire.HomeReport{IsBusy: a.reply.IsBusy, Home: a.home}, w.router.getElapsed())
		}
		if a.reply.GroupLoad != nil {
			w.router.env.RecordGroupLoad(w.Allocation.Group, *a.reply.GroupLoad)
		}
		if a.reply.IsCongested {
			w.entry.congestedUntil.Store(int64(w.router.getElapsed() + congestionPeriod))
		}
	case errors.Is(err, wire.ErrOverloaded):
		ended.Err = err
	default:
		// A broken connection is no sign of overload.
		a.peer.markSuspected(w.router.getElapsed())
	}
	w.events.Run(func() { a.endAttempt(ended) })
}

func (a *remoteAttempt) checkHome() {
	if a.isEnded {
		return
	}
	r := a.write.router
	a.checkCount++
	switch current := a.peer.replyCount.Load(); {
	case current != a.replyCount:
		a.replyCount, a.silentCheckCount, a.quietUntil = current, 0, a.checkCount+min(a.checkCount/4, maxQuietChecks)
	case a.checkCount > a.quietUntil:
		r.probeHome(a.home)
		a.silentCheckCount++
	}
	now := r.getElapsed()
	// A node writes so rarely that its connections to gateways are usually closed.
	isSilent := a.silentCheckCount >= a.peer.getSilenceLimit(now, r.config.Self.Node != 0)
	if progressAt := r.getProgressTime(a.home, a.sentAt.elapsed+checkInterval); progressAt != 0 && now-progressAt < maxProbeLatency {
		// The home is receiving the write over a slow link, which also delays the probes.
		isSilent = false
	}
	switch {
	case isSilent || a.peer.isSuspected():
		a.peer.markSuspected(now + maxProbeLatency)
		a.endAttempt(wire.Attempt{Err: errBypassed, HasUnresolvedCopy: true})
	case now-a.sentAt.elapsed >= min(idlePeriod, a.write.Submission.Timeout) && r.getHealth(a.home) == wire.HealthSilent:
		// A shorter silence may be that of a home which reads a burst. But a late attempt must end within its own timeout.
		a.endAttempt(wire.Attempt{Err: errConnectionSilent, HasUnresolvedCopy: true})
	default:
		a.write.watchSlowAttempt(a.home, now)
		a.timer.Reset(a.getCheckInterval(now))
	}
}

func (a *remoteAttempt) endAttempt(ended wire.Attempt) {
	if a.isEnded {
		return
	}
	a.isEnded = true
	a.timer.Stop()
	a.write.endAttempt(a.home, ended)
}
