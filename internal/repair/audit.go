package repair

import (
	"sync"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
)

// maxAuditedLag bounds how far a peer may be behind for its digest to be worth an index lookup.
// It covers the members of a busy allocation, which are rarely at one version.
const maxAuditedLag = 4

// getStateDigest returns the replica's digest at version, unless that is not committed or is pruned.
func (r *Repairer) getStateDigest(entry *inventoryEntry, version uint64) (digest uint64, isKnown bool) {
	if version >= entry.version {
		return entry.stateDigest, version == entry.version && version > 0
	}
	if record, isFound := history.LoadRecord(r.Store, entry.allocation, version); isFound {
		return record.Outcome.Digest, true
	}
	return 0, false
}

// checkDigest schedules an audit if a peer that is not ahead has another state at the same version.
func (r *Repairer) checkDigest(entry *inventoryEntry, peer *AllocationVersion) {
	if entry.version-peer.Version > maxAuditedLag {
		return
	}
	if digest, isKnown := r.getStateDigest(entry, peer.Version); isKnown && digest != peer.StateDigest && !r.audits.hasTask(peer.Allocation) {
		r.audits.add(peer.Allocation, 0)
	}
}

// serveFetchDigest refuses while the member is joining, because it cannot replace the vote of one that discards its state.
func (r *Repairer) serveFetchDigest(request *FetchDigest) *FetchDigestReply {
	if r.isJoining(request.Allocation) {
		return &FetchDigestReply{Status: protocol.StatusJoining}
	}
	entry := r.inventory.getEntry(request.Allocation)
	if digest, isKnown := r.getStateDigest(&entry, request.Version); isKnown {
		return &FetchDigestReply{StateDigest: digest}
	}
	return &FetchDigestReply{Status: protocol.StatusBehind}
}

// audit finds out which state the majority of the members has at one version.
type audit struct {
	repairer *Repairer
	group    *cluster.Group
	// own is the replica at the start.
	own inventoryEntry

	mutex   sync.Mutex
	holders map[uint64]cluster.SlotSet
}

func (r *Repairer) runAudit(allocation cluster.AllocationID, done func(outcome)) {
	a := &audit{repairer: r, own: r.inventory.getEntry(allocation), holders: map[uint64]cluster.SlotSet{}}
	if a.group, _ = r.findMembership(allocation.Group); a.group == nil || a.own.version == 0 {
		done(outcomeFinished)
		return
	}
	// The delay lets the peers commit the version too.
	r.Environment.Clock.AfterFunc(timerResolution, func() {
		peers := r.listPeers(a.group)
		round := newRound(len(peers), func(int) { done(a.applyVerdict()) })
		for _, peer := range peers {
			a.askPeer(peer, round)
		}
	})
}

func (a *audit) askPeer(peer cluster.SlotHolder, round *round) {
	r, request, reply := a.repairer, &FetchDigest{Allocation: a.own.allocation, Version: a.own.version}, &FetchDigestReply{}
	r.Environment.Transport.Call(peer.Node, protocol.ClassRepair, request, reply, r.addTimeout(backgroundPeerTimeout, func(err error) {
		if err == nil && reply.Status == protocol.StatusOK {
			a.mutex.Lock()
			a.holders[reply.StateDigest] |= 1 << peer.Slot
			a.mutex.Unlock()
		}
		round.finishCall(err)
	}))
}

// applyVerdict changes nothing without a majority of all members.
func (a *audit) applyVerdict() outcome {
	var others cluster.SlotSet
	majorityCount := 0
	for digest, slots := range a.holders {
		if digest != a.own.stateDigest {
			others, majorityCount = others|slots, max(majorityCount, slots.Count())
		}
	}
	switch {
	case majorityCount >= cluster.DataCount:
		return a.discardState(majorityCount)
	case others == 0 || a.holders[a.own.stateDigest].Count()+1 >= cluster.DataCount:
		// The announcement has this node's digest, so the others audit themselves.
		a.repairer.announceVersion(a.own.allocation, a.group, others)
		return outcomeFinished
	default:
		a.repairer.Logger.Error("members have different states at one version, and no majority agrees", "allocation", a.own.allocation, "version", a.own.version)
		return outcomeFailed
	}
}

// discardState has the replica replaced by a snapshot. With any batch above the audited version, tentative
// or committed, it needs a write quorum of other members, because they may have to decide that batch without it.
func (a *audit) discardState(majorityCount int) outcome {
	r, allocation, isDiscarded := a.repairer, a.own.allocation, false
	r.replicas.WithReplica(allocation, func(replica *protocol.Replica) {
		entry := r.inventory.getEntry(allocation)
		digest, isKnown := r.getStateDigest(&entry, a.own.version)
		hasLaterBatch := replica.GetHead().Version > a.own.version
		if isDiscarded = isKnown && digest == a.own.stateDigest && (!hasLaterBatch || majorityCount >= cluster.WriteQuorum); isDiscarded {
			replica.DiscardState()
		}
	})
	if !isDiscarded {
		return outcomeFailed
	}
	r.Logger.Error("the replica's state differs from that of the other members, and is replaced", "allocation", allocation, "version", a.own.version)
	var source cluster.NodeID
	for _, peer := range r.listPeers(a.group) {
		for _, slots := range a.holders {
			if slots.Has(peer.Slot) && slots.Count() == majorityCount {
				source = peer.Node
			}
		}
	}
	r.requestSnapshot(allocation, snapshotRequest{peer: source, isUrgent: true})
	return outcomeFinished
}
