package repair

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxAuditedLag bounds how far a peer may be behind for its digest to be worth an index lookup.
// It covers the members of a busy allocation, which are rarely at one version.
const maxAuditedLag = 4

// checkDigest schedules an audit if a peer that is not ahead has another state at the same version.
func (r *Repairer) checkDigest(entry *inventoryEntry, peer *wire.AllocationVersion) {
	if entry.version-peer.Version > maxAuditedLag {
		return
	}
	if digest, isKnown := r.getStateDigest(entry, peer.Version); isKnown && digest != peer.StateDigest && !r.audits.hasTask(peer.Allocation) {
		r.audits.add(peer.Allocation, 0)
	}
}

// audit finds out which state the majority of the members has at one version.
type audit struct {
	repairer *Repairer
	group    *cluster.Group
	// own is the replica at the start.
	own     inventoryEntry
	holders digestHolders
}

func (r *Repairer) runAudit(allocation cluster.AllocationID, done func(outcome)) {
	a := &audit{repairer: r, own: r.inventory.getEntry(allocation)}
	a.group, _ = r.findMembership(allocation.Group)
	if a.group == nil || a.own.version == 0 {
		done(outcomeFinished)
		return
	}
	// The delay lets the peers commit the version too.
	r.Environment.Clock.AfterFunc(timerResolution, func() {
		request := &wire.FetchDigest{Allocation: allocation, Version: a.own.version}
		r.pollDigests(r.listPeers(a.group), request, cluster.MemberCount, func(holders digestHolders) {
			a.holders = holders
			done(a.applyVerdict())
		})
	})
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
		a.repairer.Logger.Error("members have different states at one version, and no majority agrees",
			"allocation", a.own.allocation, "version", a.own.version)
		return outcomeFailed
	}
}

// discardState has the replica replaced by a state transfer. With any batch above the audited version, tentative
// or committed, it needs a write quorum of other members, because they may have to decide that batch without it.
func (a *audit) discardState(majorityCount int) outcome {
	r, allocation, isDiscarded := a.repairer, a.own.allocation, false
	r.replicas.RewriteReplica(allocation, func(replica *replica.Replica) {
		entry := r.inventory.getEntry(allocation)
		digest, isKnown := r.getStateDigest(&entry, a.own.version)
		hasLaterBatch := replica.GetHead().Version > a.own.version
		isDiscarded = isKnown && digest == a.own.stateDigest && (!hasLaterBatch || majorityCount >= cluster.WriteQuorum)
		if isDiscarded {
			replica.DiscardState()
		}
	})
	if !isDiscarded {
		return outcomeFailed
	}
	r.Logger.Error("the replica's state differs from that of the other members, and is replaced",
		"allocation", allocation, "version", a.own.version)
	r.requestStateTransfer(allocation, stateTransferRequest{isUrgent: true})
	return outcomeFinished
}
