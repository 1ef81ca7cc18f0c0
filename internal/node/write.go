package node

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
)

// serveWrite runs write on the locked replica, and sends its reply once all of the replica's writes are durable.
func (n *Node) serveWrite(allocation cluster.AllocationID, epoch cluster.Epoch, responder Responder, write func(*protocol.Replica) codec.Value) protocol.Status {
	start := n.env.Clock.GetElapsed()
	entry, status := n.lockReplica(allocation, epoch)
	if status != protocol.StatusOK {
		return status
	}
	replica := entry.replica
	previous := replica.GetStoredAcknowledgements()
	reply := write(replica)
	replica.DeferAcknowledgement(previous)
	position := replica.GetSyncPosition()
	n.unlockReplica(entry)
	n.collector.ObserveSpaceLevel()
	n.store.AfterSync(position, func() {
		replica.ReleaseAcknowledgements(position)
		responder.Reply(reply)
		n.repairer.ObserveWrite(start)
		n.writeLatency.AddDuration(n.env.Clock.GetElapsed() - start)
	})
	return protocol.StatusOK
}

// serveBallot is serveWrite for a request that may raise the promise.
func (n *Node) serveBallot(allocation cluster.AllocationID, ballot cluster.Ballot, responder Responder, write func(*protocol.Replica) codec.Value) protocol.Status {
	if !protocol.IsCounterAllowed(ballot.Counter, n.env.Clock) {
		return protocol.StatusInvalid
	}
	return n.serveWrite(allocation, ballot.Epoch, responder, write)
}

func (n *Node) servePrepare(request *protocol.Prepare, responder Responder) protocol.Status {
	return n.serveBallot(request.Allocation, request.Ballot, responder, func(replica *protocol.Replica) codec.Value {
		reply := replica.Prepare(request)
		reply.WallTime = n.env.Clock.GetWallTime().UnixNano()
		return reply
	})
}

// serveAccept starts a catch-up if the member is behind. The coordinator
// retries, so the member counts toward its quorum a round trip later.
func (n *Node) serveAccept(request *protocol.Accept, responder Responder) protocol.Status {
	return n.serveBallot(request.Allocation, request.Ballot, responder, func(replica *protocol.Replica) codec.Value {
		reply := replica.Accept(request)
		reply.WallTime = n.env.Clock.GetWallTime().UnixNano()
		if hasOperations(reply) && !request.Recovery {
			// The sender may be a node, which coordinates its clients' writes when there is no gateway.
			n.repairer.ObserveRequest()
		}
		if reply.Status == protocol.StatusBehind && request.Decided.Version > replica.GetCommitted().Version {
			n.repairer.CatchUp(request.Allocation, request.Decided.Version)
		} else if reply.NeedsMember {
			n.repairer.ResolveForUser(request.Allocation, replica.GetHeader().Slot)
		}
		return reply
	})
}

// hasOperations is false for the empty batch with which a rollback or an admission ends.
func hasOperations(reply *protocol.AcceptReply) bool {
	return len(reply.Outcomes) > 0 && len(reply.Outcomes[len(reply.Outcomes)-1].Results) > 0
}

func (n *Node) serveCertify(request *protocol.Certify, responder Responder) protocol.Status {
	return n.serveBallot(request.Allocation, request.Ballot, responder, func(replica *protocol.Replica) codec.Value {
		reply := replica.Certify(request)
		if reply.Status == protocol.StatusBehind {
			// Certify names no decided version.
			n.repairer.CatchUp(request.Allocation, 0)
		}
		return reply
	})
}

func (n *Node) serveStage(request *protocol.Stage, responder Responder) protocol.Status {
	if !request.Committed && !n.collector.HasStagingCapacity(request.Allocation, request.Address.Blob) {
		return protocol.StatusBacklogged
	}
	return n.serveWrite(request.Allocation, request.Epoch, responder, func(replica *protocol.Replica) codec.Value {
		status := replica.Stage(request)
		if status == protocol.StatusOK && !request.Committed {
			n.collector.ObserveStage(request.Allocation, request.Address.Blob)
		} else if status == protocol.StatusBehind {
			// A restore needs this member for its quorum, and retries.
			n.repairer.CatchUp(request.Allocation, 0)
		}
		return &protocol.StatusReply{Status: status}
	})
}

// successReply is shared, and never modified.
var successReply = &protocol.StatusReply{}

func (n *Node) serveCommit(request *protocol.Commit, responder Responder) protocol.Status {
	entry, status := n.lockReplica(request.Allocation, 0)
	if status != protocol.StatusOK {
		return status
	}
	n.commitOrCatchUp(entry, request.Decided)
	entry.replica.RecordAbandonment(request.Abandoned)
	if request.Missed != 0 {
		n.repairer.ReportMissed(request.Allocation, entry.group, entry.replica.GetHeader().Slot, request.Missed)
	}
	n.unlockReplica(entry)
	// Commit has no reply, but a sender that awaits one must not hold a slot of its connection.
	responder.Reply(successReply)
	return protocol.StatusOK
}

func (n *Node) commitOrCatchUp(entry *cacheEntry, decided history.Head) {
	if !entry.replica.Commit(decided) {
		n.repairer.CatchUp(entry.allocation, decided.Version)
	}
}

// maxPendingRecovers bounds the Recover requests that wait for a recovery, which lasts while it keeps being preempted.
const maxPendingRecovers = 4096

func (n *Node) serveRecover(request *protocol.Recover, responder Responder) protocol.Status {
	entry, status := n.lockReplica(request.Allocation, 0)
	if status != protocol.StatusOK {
		return status
	}
	n.unlockReplica(entry)
	// A read grant must not suffice to preempt a writer that makes progress, or to add batches to an idle allocation.
	if !n.repairer.HasStalledTail(request.Allocation, protocol.MinRecoveryDelay) {
		responder.Reply(successReply)
		return protocol.StatusOK
	}
	if n.pendingRecoverCount.Add(1) > maxPendingRecovers {
		n.pendingRecoverCount.Add(-1)
		return protocol.StatusNotReady
	}
	n.repairer.ResolveTail(request.Allocation, func(err error) {
		n.pendingRecoverCount.Add(-1)
		if err != nil {
			responder.Reply(&protocol.StatusReply{Status: protocol.StatusNotReady})
		} else {
			responder.Reply(successReply)
		}
	})
	return protocol.StatusOK
}
