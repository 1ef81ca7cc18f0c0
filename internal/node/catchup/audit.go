package catchup

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxAuditedLag bounds how far a peer may be behind for its digest to be worth an index lookup.
// It covers the members of a busy allocation, which are rarely at one version.
const maxAuditedLag = 4

// checkDigest schedules an audit if a peer that is not ahead has another state at the same version.
func (r *Replicator) checkDigest(entry *inventory.Entry, peer *wire.AllocationVersion) {
	if entry.Version-peer.Version > maxAuditedLag {
		return
	}
	if digest, isKnown := r.getStateDigest(entry, peer.Version); isKnown && digest != peer.StateDigest && !r.audits.HasTask(peer.Allocation) {
		r.audits.Add(peer.Allocation, 0)
	}
}

// audit finds out which state the majority of the members has at one version.
type audit struct {
	replicator *Replicator
	group      *cluster.Group
	// own is the replica at the start.
	own     inventory.Entry
	holders DigestHolders
}

func (r *Replicator) runAudit(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	a := &audit{replicator: r, own: r.Inventory.GetEntry(allocation)}
	a.group, _ = r.FindMembership(allocation.Group)
	if a.group == nil || a.own.Version == 0 {
		done(scheduler.Finished)
		return
	}
	// The delay lets the peers commit the version too.
	r.Environment.Clock.AfterFunc(scheduler.TimerResolution, func() {
		request := &wire.FetchDigest{Allocation: allocation, Version: a.own.Version}
		r.PollDigests(r.ListPeers(a.group), request, cluster.MemberCount, func(holders DigestHolders) {
			a.holders = holders
			done(a.applyVerdict())
		})
	})
}

// applyVerdict changes nothing without a majority of all members.
func (a *audit) applyVerdict() scheduler.Outcome {
	var others cluster.SlotSet
	majorityCount := 0
	for digest, slots := range a.holders {
		if digest != a.own.StateDigest {
			others, majorityCount = others|slots, max(majorityCount, slots.Count())
		}
	}
	switch {
	case majorityCount >= cluster.DataCount:
		return a.discardState(majorityCount)
	case others == 0 || a.holders[a.own.StateDigest].Count()+1 >= cluster.DataCount:
		// The announcement has this node's digest, so the others audit themselves.
		a.replicator.AnnounceVersion(a.own.Allocation, a.group, others)
		return scheduler.Finished
	default:
		a.replicator.Logger.Error("members have different states at one version, and no majority agrees",
			"allocation", a.own.Allocation, "version", a.own.Version)
		return scheduler.Failed
	}
}

// discardState has the replica replaced by a state transfer. With any batch above the audited version, tentative
// or committed, it needs a write quorum of other members, because they may have to decide that batch without it.
func (a *audit) discardState(majorityCount int) scheduler.Outcome {
	r, allocation, isDiscarded := a.replicator, a.own.Allocation, false
	r.Replicas.RewriteReplica(allocation, func(replica *replica.Replica) {
		entry := r.Inventory.GetEntry(allocation)
		digest, isKnown := r.getStateDigest(&entry, a.own.Version)
		hasLaterBatch := replica.GetHead().Version > a.own.Version
		isDiscarded = isKnown && digest == a.own.StateDigest && (!hasLaterBatch || majorityCount >= cluster.WriteQuorum)
		if isDiscarded {
			replica.DiscardState()
		}
	})
	if !isDiscarded {
		return scheduler.Failed
	}
	r.Logger.Error("the replica's state differs from that of the other members, and is replaced",
		"allocation", allocation, "version", a.own.Version)
	r.requestStateTransfer(allocation, stateTransferRequest{isUrgent: true})
	return scheduler.Finished
}
