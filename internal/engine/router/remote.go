package router

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// errBypassed ends an attempt at a home that is dead, hung, or has begun to decline and does not finish the write.
var errBypassed = errors.New("home coordinator does not answer")

func (r *Router) getLiveness(target home) *liveness {
	stored, isFound := r.liveness.Load(target)
	if !isFound {
		stored, _ = r.liveness.LoadOrStore(target, new(liveness))
	}
	return stored.(*liveness)
}

// isAvailable also probes a home that is not, so that its allocations return to it at the right time.
func (r *Router) isAvailable(target home) bool {
	state := r.getLiveness(target)
	remainingDecline := state.getRemainingDecline(r.getElapsed())
	if remainingDecline == 0 && !state.isSuspected.Load() {
		return true
	}
	if remainingDecline < renewalMargin {
		r.probeHome(target, state)
	}
	return false
}

// isSuspected excludes a home that declines, because that one does not compete for ballots.
func (r *Router) isSuspected(target home) bool {
	state := r.getLiveness(target)
	return state.isSuspected.Load() && state.getRemainingDecline(r.getElapsed()) == 0
}

func (r *Router) probeHome(target home, state *liveness) {
	if state.beginProbe(r.getElapsed()) {
		reply := new(homeState)
		r.sendRequest(target, wire.ClassForeground, &probe{}, reply, func(err error) {
			state.endProbe(r.getElapsed(), *reply, err == nil)
		})
	}
}

// forwardWrite gives the operation to target. It may send it twice, if the home refuses the known version.
func (w *routedWrite) forwardWrite(ctx context.Context, target home, isSubstitute bool) attempt {
	// The version of an operation that members may hold is final.
	request := &writeRequest{Allocation: w.Allocation, Submission: &w.Submission, MayRefuseVersion: !w.hasUnresolvedCopy, IsSubstitute: isSubstitute}
	for {
		if !w.hasUnresolvedCopy {
			w.Submission.Operation.KnownVersion, w.Submission.KnownVersionFixed = w.entry.GetKnownVersion(), true
		}
		reply := w.router.callHome(ctx, target, request, &w.limit)
		w.entry.ObserveVersion(reply.knownVersion)
		if reply.isCongested {
			w.entry.CongestedUntil.Store(int64(w.router.getElapsed() + congestionPeriod))
		}
		if !request.MayRefuseVersion || !errors.Is(reply.err, errVersionBehind) {
			return reply.attempt
		}
		request.MayRefuseVersion = false
	}
}

func (r *Router) callHome(ctx context.Context, target home, request *writeRequest, limit *refusalLimit) writeReply {
	// A large write must not delay the probes.
	class, payloadBytes := wire.ClassForeground, countPayloadBytes(request.Submission)
	if payloadBytes > erasure.InlineLimit {
		class = wire.ClassBulk
	}
	state, reply, done := r.getLiveness(target), new(writeReply), make(chan error, 1)
	state.burst.beginWrite(payloadBytes)
	r.sendRequest(target, class, request, reply, func(err error) {
		if err == nil {
			state.recordReply(r.getElapsed(), reply.homeState)
		}
		done <- err
	})
	err := r.awaitReply(ctx, target, state, limit, done)
	state.burst.endWrite(r.getElapsed(), payloadBytes, err == nil)
	if err == nil {
		return *reply
	}
	failure := attempt{err: errBypassed, hasUnresolvedCopy: !errors.Is(err, wire.ErrNotSent)}
	switch {
	case ctx.Err() != nil:
		failure.err = ctx.Err()
	case errors.Is(err, rpc.ErrOverloaded):
		failure.err = fmt.Errorf("%w for %v", wire.ErrOverloaded, target)
	case !errors.Is(err, errBypassed):
		state.isSuspected.Store(true)
	}
	return writeReply{attempt: failure}
}

// awaitReply returns the call's error, ctx.Err() or errBypassed. Silence is counted
// in checks, not read from the clock, so a pause of this process is not blamed on the home.
func (r *Router) awaitReply(ctx context.Context, target home, state *liveness, limit *refusalLimit, done <-chan error) error {
	timer := time.NewTimer(checkInterval)
	defer timer.Stop()
	replyCount, silentCheckCount := state.replyCount.Load(), 0
	for checkCount := 1; ; checkCount++ {
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			timer.Reset(checkInterval)
		}
		if checkCount >= declinedChecks && state.getRemainingDecline(r.getElapsed()) > 0 {
			return errBypassed
		}
		if current := state.replyCount.Load(); current != replyCount {
			replyCount, silentCheckCount = current, 0
			continue
		}
		r.probeHome(target, state)
		silentCheckCount++
		now := r.getElapsed()
		if silentCheckCount > state.getSilenceLimit(now, limit.hasTimeForRetry(now)) && (!r.config.IsBackground || silentCheckCount > backgroundSilentChecks) {
			state.isSuspected.Store(true)
		}
		if state.isSuspected.Load() {
			return errBypassed
		}
	}
}
