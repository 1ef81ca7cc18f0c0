package node

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// parkTimeout bounds the wait of a Read for a commit.
	parkTimeout = 100 * time.Millisecond
	// maxParkedReads applies to one replica. Further reads are answered at once.
	maxParkedReads = 4096
)

type parkedRead struct {
	request   *wire.Read
	reply     *wire.ReadReply
	responder Responder
	deadline  time.Duration
}

func (n *Node) finishParkedRead(replica *replica.Replica, parked *parkedRead) {
	n.finishRead(replica, parked.request, parked.reply)
	parked.responder.Reply(parked.reply)
}

func (n *Node) finishRead(replica *replica.Replica, request *wire.Read, reply *wire.ReadReply) {
	if err := replica.FinishRead(request, reply); err != nil {
		n.repairer.ObserveReadFailure(request.Allocation, err)
	}
}

func (n *Node) serveRead(sender Sender, request *wire.Read, responder Responder) wire.Status {
	entry, status := n.lockReplica(request.Allocation, 0)
	if status != wire.StatusOK {
		return status
	}
	// A reader must not be able to commit a batch that a recovery would roll back.
	if request.Decided != nil && request.Decided.Version > entry.replica.GetCommitted().Version && sender.HasCachedGrant(request.Allocation, wire.AccessWrite) {
		n.commitOrCatchUp(entry, *request.Decided)
	}
	reply := entry.replica.BeginRead(request)
	if reply.Status == wire.StatusOK && request.GetAwaitedVersion(reply) > reply.Committed && len(entry.parkedReads) < maxParkedReads {
		entry.parkedReads = append(entry.parkedReads, parkedRead{request, reply, responder, n.env.Clock.GetElapsed() + parkTimeout})
		n.scheduleParkTimeout(entry)
		n.unlockReplica(entry)
		return wire.StatusOK
	}
	n.finishRead(entry.replica, request, reply)
	n.unlockReplica(entry)
	responder.Reply(reply)
	return wire.StatusOK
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
func (n *Node) serveQuery(allocation cluster.AllocationID, responder Responder, query func(*replica.Replica) codec.Value) wire.Status {
	entry, status := n.lockReplica(allocation, 0)
	if status != wire.StatusOK {
		return status
	}
	reply := query(entry.replica)
	n.unlockReplica(entry)
	responder.Reply(reply)
	return wire.StatusOK
}

func (n *Node) serveFetchFragments(request *wire.FetchFragments, responder Responder) wire.Status {
	reply := n.repairer.ReadFragments(request)
	responder.Reply(&reply)
	bufferpool.Release(reply.Fragments...)
	return wire.StatusOK
}
