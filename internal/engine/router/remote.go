package router

import (
	"errors"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// errBypassed ends an attempt at a home that is dead or silent.
var errBypassed = errors.New("home coordinator does not answer")

// remoteAttempt waits for a home's reply. The tasks of its write's events use it.
type remoteAttempt struct {
	write *routedWrite
	home  wire.Home
	peer  *peer
	reply writeReply
	timer wire.Timer
	// replyCount is that of peer at the last check. Silence is counted in checks,
	// not read from the clock, so a pause of this process is not blamed on the home.
	replyCount       uint64
	silentCheckCount int
	isEnded          bool
}

func (w *routedWrite) forwardWrite(home wire.Home) {
	r := w.router
	a := &remoteAttempt{write: w, home: home, peer: r.getPeer(home)}
	a.replyCount = a.peer.replyCount.Load()
	if a.replyCount == 0 {
		// This dials the connection for probes before a silence depends on it.
		r.probeHome(home)
	}
	class := wire.ClassForeground
	if countPayloadBytes(&w.Submission) > erasure.InlineLimit {
		class = wire.ClassBulk
	}
	request := &WriteRequest{Allocation: w.Allocation, Submission: &w.Submission}
	// The version of an operation that members may hold is final.
	request.MayRefuseVersion = !w.hasUnresolvedCopy && !w.isVersionRefused
	r.callHome(home, class, request, &a.reply, a.receiveReply)
	a.timer = r.env.Clock.AfterFunc(checkInterval, func() { w.events.Run(a.checkHome) })
	w.interruptStep = func() { a.endAttempt(attempt{err: w.cancelCause, hasUnresolvedCopy: true}) }
}

// receiveReply also learns from a reply that arrives after the attempt has ended.
func (a *remoteAttempt) receiveReply(err error) {
	w := a.write
	ended := attempt{err: errBypassed, hasUnresolvedCopy: !errors.Is(err, wire.ErrNotSent)}
	switch {
	case err == nil:
		ended = a.reply.attempt
		a.peer.recordReply(a.reply.homeState)
		w.entry.ObserveVersion(a.reply.knownVersion)
		if a.reply.isCongested {
			w.entry.congestedUntil.Store(int64(w.router.getElapsed() + congestionPeriod))
		}
	case errors.Is(err, wire.ErrOverloaded):
		ended.err = err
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
	if current := a.peer.replyCount.Load(); current != a.replyCount {
		a.replyCount, a.silentCheckCount = current, 0
	} else {
		r.probeHome(a.home)
		a.silentCheckCount++
	}
	// A node writes so rarely that its connections to gateways are usually closed.
	isSilent := a.silentCheckCount >= a.peer.getSilenceLimit(r.getElapsed(), r.config.Self.Node != 0)
	if isSilent || a.peer.isSuspected() {
		a.peer.markSuspected(r.getElapsed() + maxProbeLatency)
		a.endAttempt(attempt{err: errBypassed, hasUnresolvedCopy: true})
	} else {
		a.timer.Reset(checkInterval)
	}
}

func (a *remoteAttempt) endAttempt(ended attempt) {
	if a.isEnded {
		return
	}
	a.isEnded = true
	a.timer.Stop()
	a.write.endAttempt(a.home, ended)
}
