package catchup

import (
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// getStateDigest returns the replica's digest at version, unless that is not committed or is pruned.
func (r *Replicator) getStateDigest(entry *inventory.Entry, version uint64) (digest uint64, isKnown bool) {
	if version >= entry.Version {
		return entry.StateDigest, version == entry.Version && version > 0
	}
	if record, isFound := history.LoadRecord(r.Store, entry.Allocation, version); isFound {
		return record.Outcome.Digest, true
	}
	return 0, false
}

// ServeFetchDigest refuses while the member is joining, because it cannot replace the vote of one that discards its state.
// A deleted allocation needs no vote, and nobody is admitted to it, so its members would all come to refuse.
func (r *Replicator) ServeFetchDigest(request *wire.FetchDigest) *wire.FetchDigestReply {
	if !r.requireCompleteness(request.Allocation) {
		return &wire.FetchDigestReply{Status: wire.StatusNotReady}
	}
	mayAnswer := false
	r.Replicas.WithReplica(request.Allocation, func(replica *replica.Replica) {
		mayAnswer = replica.IsVoting() || replica.GetHeader().State.Deleted
	})
	if !mayAnswer {
		return &wire.FetchDigestReply{Status: wire.StatusJoining}
	}
	entry := r.Inventory.GetEntry(request.Allocation)
	if digest, isKnown := r.getStateDigest(&entry, request.Version); isKnown {
		return &wire.FetchDigestReply{Digest: digest}
	}
	return &wire.FetchDigestReply{Status: wire.StatusBehind}
}

// DigestHolders has the voting peers with each state digest, at one version.
type DigestHolders map[uint64]cluster.SlotSet

// isConfirmed reports whether at least two peers have digest, and fewer have any other.
// It needs no majority, because only 4 of a write quorum may have the version.
func (h DigestHolders) isConfirmed(digest uint64) bool {
	for other, slots := range h {
		if other != digest && slots.Count() >= h[digest].Count() {
			return false
		}
	}
	return h[digest].Count() >= 2
}

// PollDigests sends a request that FetchDigestReply answers.
// It calls done once sufficientCount peers agree, or all have answered or timed out.
func (r *Replicator) PollDigests(peers []cluster.SlotHolder, request wire.Request, sufficientCount int, done func(DigestHolders)) {
	r.pollEachPeer(peers, func(cluster.NodeID) wire.Request { return request }, sufficientCount, done)
}

func (r *Replicator) pollEachPeer(
	peers []cluster.SlotHolder, makeRequest func(cluster.NodeID) wire.Request, sufficientCount int, done func(DigestHolders),
) {
	var mutex sync.Mutex
	holders := DigestHolders{}
	pendingCount := len(peers)
	for _, peer := range peers {
		request, reply := makeRequest(peer.Node), &wire.FetchDigestReply{}
		r.Environment.Transport.Call(peer.Node, wire.ClassRepair, request, reply, r.AddTimeout(host.BackgroundPeerTimeout, func(err error) {
			mutex.Lock()
			if pendingCount > 0 && err == nil && reply.Status == wire.StatusOK {
				holders[reply.Digest] |= 1 << peer.Slot
				if holders[reply.Digest].Count() == sufficientCount {
					pendingCount = 1
				}
			}
			pendingCount--
			isLast := pendingCount == 0
			mutex.Unlock()
			if isLast {
				done(holders)
			}
		}))
	}
}
