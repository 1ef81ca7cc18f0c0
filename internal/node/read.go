package node

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/bufferpool"
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	// parkTimeout bounds the wait of a Read for a commit.
	parkTimeout = 100 * time.Millisecond
	// maxParkedReads applies to one replica. Further reads are answered at once.
	maxParkedReads = 4096
)

type parkedRead struct {
	request   *protocol.Read
	reply     *protocol.ReadReply
	responder Responder
	deadline  time.Duration
}

func (n *Node) finishParkedRead(replica *protocol.Replica, parked *parkedRead) {
	n.finishRead(replica, parked.request, parked.reply)
	parked.responder.Reply(parked.reply)
}

func (n *Node) finishRead(replica *protocol.Replica, request *protocol.Read, reply *protocol.ReadReply) {
	if err := replica.FinishRead(request, reply); err != nil {
		n.repairer.ObserveReadFailure(request.Allocation, err)
	}
}

func (n *Node) serveRead(sender Sender, request *protocol.Read, responder Responder) protocol.Status {
	entry, status := n.lockReplica(request.Allocation, 0)
	if status != protocol.StatusOK {
		return status
	}
	// A reader must not be able to commit a batch that a recovery would roll back.
	if request.Decided != nil && request.Decided.Version > entry.replica.GetCommitted().Version && sender.HasCachedGrant(request.Allocation, AccessWrite) {
		n.commitOrCatchUp(entry, *request.Decided)
	}
	reply := entry.replica.BeginRead(request)
	if reply.Status == protocol.StatusOK && request.GetAwaitedVersion(reply) > reply.Committed && len(entry.parkedReads) < maxParkedReads {
		entry.parkedReads = append(entry.parkedReads, parkedRead{request, reply, responder, n.env.Clock.GetElapsed() + parkTimeout})
		n.scheduleParkTimeout(entry)
		n.unlockReplica(entry)
		return protocol.StatusOK
	}
	n.finishRead(entry.replica, request, reply)
	n.unlockReplica(entry)
	responder.Reply(reply)
	return protocol.StatusOK
}

// scheduleParkTimeout keeps one timer for all of the entry's parked reads.
func (n *Node) scheduleParkTimeout(entry *cacheEntry) {
	if entry.isTimerPending || len(entry.parkedReads) == 0 {
		return
	}
	entry.isTimerPending = true
	n.env.Clock.AfterFunc(entry.parkedReads[0].deadline-n.env.Clock.GetElapsed(), func() {
		// An entry that was evicted meanwhile has no parked read, so nothing happens to it.
		entry.mutex.Lock()
		entry.isTimerPending = false
		n.answerParkedReads(entry)
		n.scheduleParkTimeout(entry)
		n.unlockReplica(entry)
	})
}

// answerParkedReads answers those whose version is committed or whose deadline has passed.
func (n *Node) answerParkedReads(entry *cacheEntry) {
	committed, now := entry.replica.GetCommitted().Version, n.env.Clock.GetElapsed()
	entry.parkedReads = slices.DeleteFunc(entry.parkedReads, func(read parkedRead) bool {
		isDue := read.request.GetAwaitedVersion(read.reply) <= committed || read.deadline <= now
		if isDue {
			n.finishParkedRead(entry.replica, &read)
		}
		return isDue
	})
}

// serveQuery answers with the result of query on the locked replica, without waiting for a sync.
func (n *Node) serveQuery(allocation cluster.AllocationID, responder Responder, query func(*protocol.Replica) codec.Value) protocol.Status {
	entry, status := n.lockReplica(allocation, 0)
	if status != protocol.StatusOK {
		return status
	}
	reply := query(entry.replica)
	n.unlockReplica(entry)
	responder.Reply(reply)
	return protocol.StatusOK
}

func (n *Node) serveFetchFragments(request *protocol.FetchFragments, responder Responder) protocol.Status {
	reply := n.repairer.ReadFragments(request)
	responder.Reply(&reply)
	bufferpool.Release(reply.Fragments...)
	return protocol.StatusOK
}
