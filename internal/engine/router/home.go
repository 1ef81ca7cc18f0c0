package router

import (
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

// IsHomeCongested reports whether content from MinCongestedStagingBytes should be staged instead of forwarded.
func (r *Router) IsHomeCongested(allocation cluster.AllocationID) bool {
	return int64(r.getElapsed()) < r.coordinators.getEntry(allocation).congestedUntil.Load()
}

// AnswerProbe returns the reply to a request of KindProbe.
func (r *Router) AnswerProbe() codec.Value {
	r.recordActivity(r.getElapsed())
	return new(r.getHomeState())
}

func (r *Router) getHomeState() homeState { return homeState{delay: r.delay.getDelay()} }

// RefuseWrite returns the reply to a write that this process does not submit.
func (r *Router) RefuseWrite(cause error) codec.Value {
	return &writeReply{attempt: attempt{err: cause}, homeState: r.getHomeState()}
}

// ServeWrite coordinates an authorized write, and calls reply once. It never forwards it again, so different maps form no loop.
func (r *Router) ServeWrite(request *WriteRequest, reply func(codec.Value)) {
	r.recordActivity(r.getElapsed())
	allocation, submission := request.Allocation, request.Submission
	target := r.coordinators.getEntry(allocation)
	sendReply := func(ended attempt) {
		isCongested := ended.err == nil && target.GetPendingBytes() >= congestedBytes
		reply(&writeReply{attempt: ended, homeState: r.getHomeState(), knownVersion: target.GetKnownVersion(), isCongested: isCongested})
	}
	if request.MayRefuseVersion && isLikelyStale(submission.Operation.KnownVersion, target.GetKnownVersion()) {
		sendReply(attempt{err: errVersionBehind})
		return
	}
	cost := int64(writeOverheadBytes + submission.Operation.GetEncodedSize() + countPayloadBytes(submission))
	if !r.backlog.TryAcquire(allocation, cost) {
		sendReply(attempt{err: wire.ErrOverloaded})
		return
	}
	r.submitToCoordinator(target, submission, func(ended attempt) {
		r.backlog.Release(allocation, cost)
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
func (r *Router) submitToCoordinator(target *entry, s *coordinator.Submission, done func(attempt)) {
	s.PreemptionLimit, s.HasShortBackoff = homePreemptionLimit, true
	if r.isGoClient() {
		s.PreemptionLimit, s.HasShortBackoff = 1, false
	}
	target.Submit(s, func(result history.Result, err error) { done(makeAttempt(s, result, err)) })
}
