package node

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// writeHandler changes the locked entry, within attempt.tryLocked. isFromHolder means that it has called ballotHolder.beginAccept.
type writeHandler func(entry *cacheEntry, now time.Duration) (reply codec.Value, isFromHolder bool)

// tryWrite returns a nil reply after a cache miss.
func (write writeHandler) tryWrite(entry *cacheEntry, now time.Duration, a attempt) (reply codec.Value, isFromHolder bool) {
	a.tryLocked(entry, func() { reply, isFromHolder = write(entry, now) })
	return reply, isFromHolder
}

// serveWrite runs write, and sends its reply once all of the replica's writes are durable.
func (n *Node) serveWrite(
	request wire.AllocationRequest, epoch cluster.Epoch, responder Responder, a attempt, write writeHandler,
) wire.Status {
	start := n.env.Clock.GetElapsed()
	entry, status := n.lockReplica(request.GetAllocation(), epoch, a)
	if status != wire.StatusOK {
		return status
	}
	written := entry.replica
	if entry.hasEarlierWrite(a) && isOrdered(request) {
		n.unlockReplica(entry)
		return statusDeferred
	}
	reply, isFromHolder := write.tryWrite(entry, start, a)
	if reply == nil {
		n.unlockReplica(entry)
		return statusDeferred
	}
	written.DeferReply()
	position := written.GetSyncPosition()
	n.unlockReplica(entry)
	n.collector.ObserveSpaceLevel()
	n.store.AfterSync(position, func() {
		written.ReleaseReplies(position, n.env.Clock.GetElapsed)
		responder.Reply(reply)
		now := n.env.Clock.GetElapsed()
		if isFromHolder {
			entry.holder.endAccept(now)
		}
		n.repairer.Throttle.ObserveWrite(start)
		n.writeLatency.AddDuration(now - start)
	})
	return wire.StatusOK
}

// serveBallot is serveWrite for a request that may raise the promise.
func (n *Node) serveBallot(
	request wire.AllocationRequest, ballot cluster.Ballot, responder Responder, a attempt, write writeHandler,
) wire.Status {
	if !wire.IsCounterAllowed(ballot.Counter, n.env.Clock) {
		return wire.StatusInvalid
	}
	return n.serveWrite(request, ballot.Epoch, responder, a, write)
}

func (n *Node) servePrepare(request *wire.Prepare, responder Responder, a attempt) wire.Status {
	return n.serveBallot(request, request.Ballot, responder, a, func(entry *cacheEntry, now time.Duration) (codec.Value, bool) {
		return n.handlePrepare(entry, request, now), false
	})
}

func (n *Node) handlePrepare(entry *cacheEntry, request *wire.Prepare, now time.Duration) *wire.PrepareReply {
	entry.holder.recordContender(request, entry.replica.GetHeader().Promised, now)
	if entry.holder.shouldRefuse(request, entry.hasTail(), now) {
		reply := entry.replica.RefusePrepare(entry.holder.home)
		reply.IsBusy = entry.holder.writers.isBusy(now)
		return reply
	}
	reply := entry.replica.Prepare(request)
	reply.OfferedFormat = entry.replica.GetOfferedFormat(n.catalog.GetClusterVersion())
	reply.WallTime, reply.RunID = n.env.Clock.GetWallTime().UnixNano(), n.runID
	if reply.Promised == request.Ballot {
		entry.holder.recordPromise(request, now)
		reply.Log = entry.replica.GetReplyLog(now, request.LogAge)
	}
	return reply
}

// isFallbackValid establishes for the fallback of request what serveBallot and the sender's grant establish for a Prepare.
func (n *Node) isFallbackValid(request *wire.Accept) bool {
	fallback := request.Fallback
	return fallback == nil || (fallback.Allocation == request.Allocation && fallback.Ballot.Epoch == request.Ballot.Epoch &&
		wire.IsCounterAllowed(fallback.Ballot.Counter, n.env.Clock))
}

// serveAccept starts a catch-up if the member is behind. The coordinator
// retries, so the member counts toward its quorum a round trip later.
func (n *Node) serveAccept(request *wire.Accept, responder Responder, a attempt) wire.Status {
	if !n.isFallbackValid(request) {
		return wire.StatusInvalid
	}
	return n.serveBallot(request, request.Ballot, responder, a, func(entry *cacheEntry, now time.Duration) (codec.Value, bool) {
		hadTail, knownVersion := entry.hasTail(), entry.replica.GetHead().Version
		reply := entry.replica.Accept(request)
		entry.replica.RecordDecisionLag(request.Decided, request.DecisionLag, n.env.Clock.GetElapsed)
		if reply.Status == wire.StatusPreempted && request.Fallback != nil {
			reply.Fallback = n.handlePrepare(entry, request.Fallback, now)
		}
		entry.replica.VisitWriters(knownVersion, func(origin uint64) { entry.holder.writers.recordWrite(origin, now) })
		reply.IsBusy = entry.holder.writers.isBusy(now)
		reply.Elapsed, reply.OfferedFormat = now, entry.replica.GetOfferedFormat(n.catalog.GetClusterVersion())
		reply.WallTime, reply.RunID = n.env.Clock.GetWallTime().UnixNano(), n.runID
		if hasOperations(reply) && !request.Recovery {
			// The sender may be a node, which coordinates its clients' writes when there is no gateway.
			n.repairer.Throttle.ObserveRequest()
		}
		if reply.Status == wire.StatusBehind && request.Decided.Version > entry.replica.GetCommitted().Version {
			n.repairer.CatchUpForAccept(request, entry.replica.IsVoting())
		} else if reply.NeedsMember {
			n.repairer.ResolveForUser(request.Allocation, entry.replica.GetHeader().Slot, request.Ballot)
		}
		isFromHolder := reply.Promised == request.Ballot && !entry.holder.outlastsBallot(request.Home, now)
		if isFromHolder {
			entry.holder.beginAccept(request.Home, hadTail, reply.Status == wire.StatusOK, now)
		}
		return reply, isFromHolder
	})
}

func (e *cacheEntry) hasTail() bool {
	return e.replica.GetHead().Version > e.replica.GetCommitted().Version
}

// hasOperations is false for the empty batch with which a rollback or an admission ends.
func hasOperations(reply *wire.AcceptReply) bool {
	return len(reply.Outcomes) > 0 && len(reply.Outcomes[len(reply.Outcomes)-1].Results) > 0
}

func (n *Node) serveCertify(request *wire.Certify, responder Responder, a attempt) wire.Status {
	return n.serveBallot(request, request.Ballot, responder, a, func(entry *cacheEntry, _ time.Duration) (codec.Value, bool) {
		reply := entry.replica.Certify(request)
		reply.RunID = n.runID
		if reply.Status == wire.StatusBehind {
			// Certify names no decided version.
			n.repairer.CatchUp(request.Allocation, 0)
		}
		return reply, false
	})
}

func (n *Node) serveStage(request *wire.Stage, responder Responder, a attempt) wire.Status {
	if !request.Committed && !n.collector.HasStagingCapacity(request.Allocation, request.Address.Blob) {
		return wire.StatusBacklogged
	}
	return n.serveWrite(request, request.Epoch, responder, a, func(entry *cacheEntry, _ time.Duration) (codec.Value, bool) {
		status := entry.replica.Stage(request)
		if status == wire.StatusOK && !request.Committed {
			n.collector.ObserveStage(request.Allocation, request.Address.Blob)
			n.reservations.observeFragment(request.Address.Blob, len(request.Fragment), n.env.Clock.GetElapsed())
		} else if status == wire.StatusBehind {
			// A restore needs this member for its quorum, and retries.
			n.repairer.CatchUp(request.Allocation, 0)
		}
		return &wire.StatusReply{Status: status}, false
	})
}

// successReply is shared, and never modified.
var successReply = &wire.StatusReply{}

func (n *Node) serveCommit(request *wire.Commit, responder Responder, a attempt) wire.Status {
	entry, status := n.lockReplica(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	if !n.commitOrCatchUp(entry, request.Decided, a) {
		n.unlockReplica(entry)
		return statusDeferred
	}
	entry.replica.RecordDecisionLag(request.Decided, request.DecisionLag, n.env.Clock.GetElapsed)
	entry.replica.RecordAbandonment(request.Abandoned)
	if late := request.Late; late != nil && late.RunID == n.runID && late.Time <= n.env.Clock.GetElapsed() {
		entry.replica.RecordLateDecision(late)
	}
	if request.Missed != 0 {
		n.repairer.ReportMissed(request.Allocation, entry.group, entry.replica.GetHeader().Slot, request.Missed)
	}
	n.unlockReplica(entry)
	// Commit has no reply, but a sender that awaits one must not hold a slot of its connection.
	responder.Reply(successReply)
	return wire.StatusOK
}

// commitOrCatchUp returns false if the commit has to be deferred: it has missed the cache, or its batch may be in a deferred Accept.
func (n *Node) commitOrCatchUp(entry *cacheEntry, decided history.Head, a attempt) bool {
	hasBatch := false
	isCached := a.tryLocked(entry, func() { hasBatch = entry.replica.Commit(decided) })
	if !isCached || (!hasBatch && entry.hasEarlierWrite(a)) {
		return false
	}
	if !hasBatch {
		n.repairer.CatchUp(entry.allocation, decided.Version)
	}
	return true
}

// maxPendingRecovers bounds the Recover requests that wait for a recovery, which lasts while it keeps being preempted.
const maxPendingRecovers = 4096

func (n *Node) serveRecover(request *wire.Recover, responder Responder, a attempt) wire.Status {
	entry, status := n.lockReplica(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	n.unlockReplica(entry)
	// A read grant must not suffice to preempt a writer that makes progress, or to add batches to an idle allocation.
	if !n.repairer.HasStalledTail(request.Allocation, coordinator.MinRecoveryDelay) {
		responder.Reply(successReply)
		return wire.StatusOK
	}
	if n.pendingRecoverCount.Add(1) > maxPendingRecovers {
		n.pendingRecoverCount.Add(-1)
		return wire.StatusNotReady
	}
	n.repairer.ResolveTail(request.Allocation, func(err error) {
		n.pendingRecoverCount.Add(-1)
		if err != nil {
			responder.Reply(&wire.StatusReply{Status: wire.StatusNotReady})
		} else {
			responder.Reply(successReply)
		}
	})
	return wire.StatusOK
}
