package forward

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/rpc"
)

// errBypassed ends an attempt at a gateway that is dead, hung, or has begun to decline and does not finish the write.
var errBypassed = errors.New("gateway does not answer")

func (r *Router) getLiveness(gateway cluster.GatewayID) *liveness {
	stored, isFound := r.liveness.Load(gateway)
	if !isFound {
		stored, _ = r.liveness.LoadOrStore(gateway, new(liveness))
	}
	return stored.(*liveness)
}

// isAvailable also probes a gateway that is not, so that its allocations return to it at the right time.
func (r *Router) isAvailable(gateway cluster.GatewayID) bool {
	state := r.getLiveness(gateway)
	remainingDecline := state.getRemainingDecline(r.getElapsed())
	if remainingDecline == 0 && !state.isSuspected.Load() {
		return true
	}
	if remainingDecline < renewalMargin {
		r.probeGateway(gateway, state)
	}
	return false
}

// isSuspected excludes a gateway that declines, because that one does not compete for ballots.
func (r *Router) isSuspected(gateway cluster.GatewayID) bool {
	state := r.getLiveness(gateway)
	return state.isSuspected.Load() && state.getRemainingDecline(r.getElapsed()) == 0
}

func (r *Router) probeGateway(gateway cluster.GatewayID, state *liveness) {
	if state.beginProbe(r.getElapsed()) {
		reply := new(homeState)
		r.config.Gateways.Call(gateway, protocol.ClassForeground, &probe{}, reply, func(err error) {
			state.endProbe(r.getElapsed(), *reply, err == nil)
		})
	}
}

// forwardWrite gives the operation to gateway. It may send it twice, if the gateway refuses the known version.
func (w *routedWrite) forwardWrite(ctx context.Context, gateway cluster.GatewayID, isSubstitute bool) attempt {
	// The version of an operation that members may hold is final.
	request := &writeRequest{Allocation: w.Allocation, Submission: &w.Submission, MayRefuseVersion: !w.hasUnresolvedCopy, IsSubstitute: isSubstitute}
	for {
		if !w.hasUnresolvedCopy {
			w.Submission.Operation.KnownVersion, w.Submission.KnownVersionFixed = w.entry.GetKnownVersion(), true
		}
		reply := w.router.callGateway(ctx, gateway, request)
		w.entry.ObserveVersion(reply.knownVersion)
		if !request.MayRefuseVersion || !errors.Is(reply.err, errVersionBehind) {
			return reply.attempt
		}
		request.MayRefuseVersion = false
	}
}

func (r *Router) callGateway(ctx context.Context, gateway cluster.GatewayID, request *writeRequest) writeReply {
	// A large write must not delay the probes.
	class := protocol.ClassForeground
	if countPayloadBytes(request.Submission) > erasure.InlineLimit {
		class = protocol.ClassBulk
	}
	state, reply, done := r.getLiveness(gateway), new(writeReply), make(chan error, 1)
	r.config.Gateways.Call(gateway, class, request, reply, func(err error) {
		if err == nil {
			state.recordReply(r.getElapsed(), reply.homeState)
		}
		done <- err
	})
	err := r.awaitReply(ctx, gateway, state, done)
	if err == nil {
		return *reply
	}
	failure := attempt{err: errBypassed, hasUnresolvedCopy: !errors.Is(err, protocol.ErrNotSent)}
	switch {
	case ctx.Err() != nil:
		failure.err = ctx.Err()
	case errors.Is(err, rpc.ErrOverloaded):
		failure.err = fmt.Errorf("%w for gateway ID %d", protocol.ErrOverloaded, gateway)
	case !errors.Is(err, errBypassed):
		state.isSuspected.Store(true)
	}
	return writeReply{attempt: failure}
}

// awaitReply returns the call's error, ctx.Err() or errBypassed. Silence is counted
// in checks, not read from the clock, so a pause of this process is not blamed on the gateway.
func (r *Router) awaitReply(ctx context.Context, gateway cluster.GatewayID, state *liveness, done <-chan error) error {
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
		r.probeGateway(gateway, state)
		silentCheckCount++
		if silentCheckCount > state.getSilenceLimit(r.getElapsed()) && (!r.config.IsBackground || silentCheckCount > backgroundSilentChecks) {
			state.isSuspected.Store(true)
		}
		if state.isSuspected.Load() {
			return errBypassed
		}
	}
}
