package node

import "github.com/picoleta/ostraka/internal/replication/wire"

// serveVersionedListing answers from a snapshot, on a worker and without the lock. The
// scan visits every path that a retained version has, however few of them it returns.
func (n *Node) serveVersionedListing(read pendingRead) {
	responder, isAdmitted := n.deferralBudget.reserveBytes(read.responder, len(read.request.Query.Path))
	if !isAdmitted {
		refuseUnlessOK(read.request, responder, wire.StatusNotReady)
		return
	}
	n.diskQueue(classifyRequest(read.request, responder, n.getDeadline(read.request)), func() {
		entry, status := n.lockReplica(read.request.Allocation, 0, blockingAttempt)
		if status != wire.StatusOK {
			refuseUnlessOK(read.request, responder, status)
			return
		}
		finishRead := entry.replica.DetachRead(read.request, read.reply)
		n.unlockReplica(entry)
		finishRead()
		responder.Reply(read.reply)
	})
}
