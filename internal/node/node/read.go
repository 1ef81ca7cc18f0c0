package node

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// pendingRead has the reply of BeginRead, and waits for a commit or for the disk.
type pendingRead struct {
	request   *wire.Read
	reply     *wire.ReadReply
	responder Responder
	// slot is the member's at BeginRead.
	slot cluster.Slot
	// arrivedAt is set only for a request with WithLog.
	arrivedAt time.Duration
	// deadline ends the wait for a commit.
	deadline time.Duration
}

// finishRead completes the reply from the locked replica. If it returns false, a worker does that and sends it.
func (n *Node) finishRead(entry *cacheEntry, read pendingRead, a attempt) (isFinished bool) {
	if read.request.WithAnswer && read.reply.Status == wire.StatusOK && n.repairer.ExpediteFirstCheck(entry.allocation) {
		read.reply.Status = wire.StatusNotReady
	}
	if read.request.WithAnswer && read.reply.Status == wire.StatusOK && read.request.Query.ScansOldFiles(&entry.replica.GetHeader().State) {
		n.serveVersionedListing(read)
		return false
	}
	if read.request.WithLog {
		read.reply.Log = new(entry.replica.GetReplyLog(read.arrivedAt, read.request.LogAge))
	}
	var err error
	if a.tryLocked(entry, func() { err = entry.replica.FinishRead(read.request, read.reply) }) {
		if err != nil {
			n.repairer.ObserveReadFailure(entry.allocation, err)
		}
		return true
	}
	return n.deferOrRefuseRead(read, a)
}

// deferOrRefuseRead follows a cache miss. Unless it has completed the reply with a refusal, a worker sends it.
func (n *Node) deferOrRefuseRead(read pendingRead, a attempt) (isRefused bool) {
	read.reply.Answer = nil
	isAdmitted := true
	if a == inlineAttempt {
		read.responder, isAdmitted = n.deferralBudget.reserveBytes(read.responder, len(read.request.Query.Path))
	}
	if !isAdmitted {
		read.reply.Status = wire.StatusNotReady
		return true
	}
	n.deferAnswer(read, a, func() { replica.PrefetchAnswer(n.store, read.request) })
	return false
}

// deferAnswer repeats only FinishRead, so the reply keeps the member's state at the request's arrival.
// The answer and its fragment then both come from a later committed state, as for a parked read.
func (n *Node) deferAnswer(read pendingRead, failed attempt, prefetch func()) {
	n.diskQueue(classifyRequest(read.request, read.responder, n.getDeadline(read.request)), func() {
		prefetch()
		n.resumeRead(read, failed+1)
	})
}

func (n *Node) resumeRead(read pendingRead, a attempt) {
	entry, status := n.lockReplica(read.request.Allocation, 0, a)
	if status == statusDeferred {
		n.deferAnswer(read, a, func() { n.prefetchReplica(read.request.Allocation, func(*replica.Replica) {}) })
		return
	}
	if status != wire.StatusOK {
		refuseUnlessOK(read.request, read.responder, status)
		return
	}
	if entry.replica.GetHeader().Slot != read.slot {
		// The sender would take the fragment for that of the earlier slot.
		read.reply.Status = wire.StatusNotReady
	}
	isFinished := n.finishRead(entry, read, a)
	n.unlockReplica(entry)
	if isFinished {
		read.responder.Reply(read.reply)
	}
}

func (n *Node) serveRead(sender Sender, request *wire.Read, responder Responder, a attempt) wire.Status {
	entry, status := n.lockBesideReaders(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	// A reader must not be able to commit a batch that a recovery would roll back.
	if request.Decided != nil && request.Decided.Version > entry.replica.GetCommitted().Version &&
		sender.HasCachedGrant(request.Allocation, wire.AccessWrite) {
		entry.waitForReaders()
		n.commitWithoutWait(entry, *request.Decided)
	}
	reply := entry.replica.BeginRead(request)
	reply.RunID, reply.Writers, reply.IsCrowded = n.runID, entry.holder.getReport(n.env.Clock.GetElapsed()), entry.isCrowded()
	read := pendingRead{request: request, reply: reply, responder: responder, slot: entry.replica.GetHeader().Slot}
	if request.WithLog {
		read.arrivedAt = n.env.Clock.GetElapsed()
	}
	if reply.Status == wire.StatusOK && request.GetAwaitedVersion(reply) > reply.Committed && len(entry.parkedReads) < maxParkedReads {
		n.parkRead(entry, read)
		n.unlockReplica(entry)
		return wire.StatusOK
	}
	if reply.Status == wire.StatusOK && n.mayReadConcurrently(entry, read) {
		n.readConcurrently(entry, read)
		return wire.StatusOK
	}
	isFinished := n.finishRead(entry, read, inlineAttempt)
	n.unlockReplica(entry)
	if isFinished {
		responder.Reply(reply)
	}
	return wire.StatusOK
}

func (n *Node) serveInspect(request *wire.Inspect, responder Responder, a attempt) wire.Status {
	entry, status := n.lockReplica(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	reply := entry.replica.Inspect()
	n.unlockReplica(entry)
	responder.Reply(reply)
	return wire.StatusOK
}

// checkFetchRights refuses a blob that only versions below oldestVersion use.
// The status is temporary, because this member may lack a restore.
func (n *Node) checkFetchRights(request *wire.FetchFragments, oldestVersion uint64, a attempt) wire.Status {
	var hidden []cluster.UniqueID
	isCached := kv.TryCached(func() {
		for _, address := range request.Addresses {
			if history.IsBlobHidden(n.getUnlockedStore(a), request.Allocation, address.Blob, oldestVersion) {
				hidden = append(hidden, address.Blob)
			}
		}
	})
	if !isCached {
		return statusDeferred
	}
	if len(hidden) == 0 {
		return wire.StatusOK
	}
	entry, status := n.lockReplica(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	defer n.unlockReplica(entry)
	isHidden := func(blob cluster.UniqueID) bool { return entry.replica.IsBlobHidden(blob, oldestVersion) }
	isRefused := false
	if !a.tryLocked(entry, func() { isRefused = slices.ContainsFunc(hidden, isHidden) }) {
		return statusDeferred
	}
	if isRefused {
		return wire.StatusNotReady
	}
	return wire.StatusOK
}

func (n *Node) serveFetchFragments(request *wire.FetchFragments, responder Responder, a attempt) wire.Status {
	var reply wire.FetchFragmentsReply
	if !kv.TryCached(func() { reply = n.repairer.ReadFragmentsFrom(n.getUnlockedStore(a), request) }) {
		return statusDeferred
	}
	cutPieces(request, reply.Fragments)
	responder.Reply(&reply)
	bufferpool.Release(reply.Fragments...)
	return wire.StatusOK
}
