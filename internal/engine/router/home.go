package router

import (
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// homePreemptionLimit returns a write to its origin if two homes keep preempting each other.
	// They can if a takeover takes longer than members hold a ballot: journal/router.md.
	homePreemptionLimit = 3
	// maxAcceptedLag also bounds the batches that members search for a duplicate.
	maxAcceptedLag = 256
	// maxBacklogBytes bounds the forwarded writes in progress. One allocation can use half of it.
	maxBacklogBytes = 512 << 20
	// writeOverheadBytes counts for each write, so that the backlog of small ones is bounded in time too.
	writeOverheadBytes = 32 << 10
)

// A home sends 1.67 times the inline content of its allocations, so one busy allocation can fill its network link.
// The origins then stage their larger inline files, and forward only the metadata: journal/contention.md.
const (
	// congestedBytes of pending writes, the product of their rate and latency, make the home report congestion.
	congestedBytes = 1 << 20
	// congestionPeriod is how long an origin stages after a report. The link may fill again at each end, so a short period raises the p99.
	congestionPeriod = 10 * time.Second
	// MinCongestedStagingBytes is the size from which staging is worth its further round trips and its ten unbatched messages.
	MinCongestedStagingBytes = 24 << 10
)

// errHomeDenied makes the origin try another home. Members check the home's certificate, not the user's grant.
var errHomeDenied = fmt.Errorf("%w: its nodes refuse the certificate of the home coordinator", wire.ErrUnavailable)

// IsHomeCongested reports whether content from MinCongestedStagingBytes should be staged instead of forwarded.
func (r *Router) IsHomeCongested(allocation cluster.AllocationID) bool {
	return int64(r.getElapsed()) < r.coordinators.getEntry(allocation).congestedUntil.Load()
}

// AnswerProbe returns the reply to a request of KindProbe.
func (r *Router) AnswerProbe() codec.Value {
	r.recordActivity(r.getElapsed())
	return new(r.getHomeState())
}

func (r *Router) getHomeState() wire.HomeState {
	return wire.HomeState{Delay: r.delay.getDelay(), Clock: wire.ClockReading{ClockID: r.clockID, Elapsed: r.getElapsed()}}
}

// RefuseWrite returns the reply to a write that this process does not submit.
func (r *Router) RefuseWrite(cause error) codec.Value {
	return &wire.WriteReply{Attempt: wire.Attempt{Err: cause}, HomeState: r.getHomeState()}
}

// ServeWrite coordinates an authorized write, and calls reply once. It never forwards it again, so different maps form no loop.
func (r *Router) ServeWrite(request *wire.WriteRequest, reply func(codec.Value)) {
	r.recordActivity(r.getElapsed())
	allocation, submission := request.Allocation, &coordinator.Submission{
		Operation: request.Operation, Payloads: request.Payloads, ConfirmedEpoch: request.ConfirmedEpoch, KnownVersionFixed: true,
		BaseVersionFixed: request.BaseVersionFixed, Timeout: request.Timeout,
		Displaced: request.Displaced, FailsWithoutQuorum: request.FailsWithoutQuorum, YieldsIfBusy: request.YieldsIfBusy,
	}
	submission.InitStartTime(r.findStartTime(request))
	if r.getElapsed()-request.SentBefore.Elapsed > maxProbeLatency {
		// The origin's evidence against another home is outdated, and this one may be the slow one.
		submission.Displaced, submission.YieldsIfBusy = wire.Home{}, true
	}
	target := r.coordinators.getEntry(allocation)
	sendReply := func(ended wire.Attempt) {
		answer := &wire.WriteReply{Attempt: ended, HomeState: r.getHomeState(), KnownVersion: target.GetKnownVersion()}
		if ended.Err == nil {
			// If the writes wait for loaded members, staging would only triple their requests.
			load := r.env.GetGroupLoad(r.env.Directory.GetGroup(allocation.Group))
			answer.IsCongested = target.GetPendingBytes() >= congestedBytes && load.Delay == 0
			answer.IsBusy, answer.GroupLoad = target.IsBusy(), new(load.Encode())
		}
		reply(answer)
	}
	if request.SentBefore.ClockID != r.clockID {
		sendReply(wire.Attempt{Err: errClockUnknown})
		return
	}
	if request.MayRefuseVersion && isLikelyStale(submission.Operation.KnownVersion, target.GetKnownVersion()) {
		sendReply(wire.Attempt{Err: wire.ErrVersionBehind})
		return
	}
	cost := int64(writeOverheadBytes + submission.Operation.GetEncodedSize() + wire.CountBytes(submission.Payloads))
	if !r.backlog.TryAcquire(allocation, cost) {
		sendReply(wire.Attempt{Err: wire.ErrOverloaded})
		return
	}
	r.submitInTurn(allocation, submission, int(cost), func(ended wire.Attempt) {
		r.backlog.Release(allocation, cost)
		if errors.Is(ended.Err, wire.ErrPermission) {
			ended.Err = errHomeDenied
		}
		sendReply(ended)
	})
}

// isLikelyStale lets a moderate lag pass: among dozens of gateways it is common, its
// records are rarely pruned yet, and each refusal would add a round trip to a save.
func isLikelyStale(knownVersion, version uint64) bool {
	isFarBehind := knownVersion == 0 || version-knownVersion > maxAcceptedLag
	return history.MayBeStale(knownVersion, version) && isFarBehind
}

// submitToCoordinator makes a home insist on its ballot, and a Go client give way at its first loss.
func (r *Router) submitToCoordinator(target *entry, s *coordinator.Submission, done func(wire.Attempt)) {
	s.PreemptionLimit, s.HasShortBackoff = homePreemptionLimit, true
	if r.isGoClient() {
		s.PreemptionLimit, s.HasShortBackoff = 1, false
	}
	target.Submit(s, func(result history.Result, err error) { done(makeAttempt(s, result, err)) })
}

// makeAttempt describes a submission that has ended.
func makeAttempt(s *coordinator.Submission, result history.Result, err error) wire.Attempt {
	ended := wire.Attempt{Result: result, Err: err, Holder: s.Holder, HasUnresolvedCopy: s.IsRepeated()}
	if err != nil {
		ended.HasUnresolvedCopy = s.MayBeApplied()
	}
	return ended
}
