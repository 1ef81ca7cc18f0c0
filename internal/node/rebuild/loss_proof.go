package rebuild

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// lossProof decides whether the blobs that a pass could not fetch are lost. That a peer lacks a fragment proves
// nothing by itself: it may have released the blob in a batch that this node has yet to copy, or have left the
// group in an epoch that this node does not know. So after the fetches, the node asks each member for its version.
// The absence on a member that answers counts if this node reaches that version, and its history still needs the blob.
type lossProof struct {
	rebuilder  *Rebuilder
	allocation cluster.AllocationID
	pass       *rebuildPass

	// silent has the slots of the members that did not answer as members.
	silent          cluster.SlotSet
	requiredVersion uint64
}

// SuspendLossProofs makes the node's absent fragments count as possibly intact, here and on its peers, until the
// first call of resume. It is for a store that is set aside, and may have them.
func (r *Rebuilder) SuspendLossProofs() (resume func()) {
	r.salvageCount.Add(1)
	return sync.OnceFunc(func() { r.salvageCount.Add(-1) })
}

// SuspendLossProofsOf is SuspendLossProofs for one allocation.
func (r *Rebuilder) SuspendLossProofsOf(allocation cluster.AllocationID) (resume func()) {
	stored, _ := r.pendingOffers.LoadOrStore(allocation, new(atomic.Int32))
	count := stored.(*atomic.Int32)
	count.Add(1)
	return sync.OnceFunc(func() { count.Add(-1) })
}

func (r *Rebuilder) isSalvaging(allocation cluster.AllocationID) bool {
	if r.salvageCount.Load() > 0 {
		return true
	}
	stored, isFound := r.pendingOffers.Load(allocation)
	return isFound && stored.(*atomic.Int32).Load() > 0
}

// isRemoved reports whether a node has left the cluster for good, and with it its fragments.
func (r *Rebuilder) isRemoved(holder cluster.SlotHolder) bool {
	return r.Catalog.IsRemoved(holder.Node)
}

// proveLosses moves the proven ones among pass.suspects to pass.losses, and then calls done.
func (r *Rebuilder) proveLosses(allocation cluster.AllocationID, group *cluster.Group, pass *rebuildPass, done func()) {
	p := &lossProof{rebuilder: r, allocation: allocation, pass: pass}
	members := slices.DeleteFunc(r.ListPeers(group), r.isRemoved)
	host.CallPeers(r.Environment.Transport, members, &wire.Inspect{Allocation: allocation}, func(replies []*wire.InspectReply) {
		for index, reply := range replies {
			if reply != nil && reply.Status == wire.StatusOK {
				p.requiredVersion = max(p.requiredVersion, reply.Committed.Version)
			} else {
				p.silent.Add(members[index].Slot)
			}
		}
		r.replicator.CatchUpThen(allocation, p.requiredVersion, false, func() {
			p.selectLostBlobs()
			done()
		})
	})
}

func (p *lossProof) selectLostBlobs() {
	r, suspects := p.rebuilder, p.pass.suspects
	p.pass.suspects, p.pass.isUndecided = nil, true
	var snapshot kv.Snapshot
	var slot cluster.Slot
	r.Replicas.WithReplica(p.allocation, func(locked *replica.Replica) {
		header := locked.GetHeader()
		if header.Installing || header.State.Head.Version < p.requiredVersion {
			return
		}
		snapshot, slot = r.Store.NewSnapshot(), header.Slot
	})
	if snapshot == nil {
		return
	}
	defer snapshot.Close()
	p.pass.isUndecided = false
	for _, suspect := range suspects {
		isRecoverable := canRebuild(suspect.possible|p.silent, slot)
		if !isRecoverable && replica.IsBlobMissing(snapshot, p.allocation, suspect.blob) {
			p.pass.losses = append(p.pass.losses, suspect.lostStripes)
		}
	}
}

// canRebuild reports whether the fragments of available yield that of slot.
func canRebuild(available cluster.SlotSet, slot cluster.Slot) bool {
	return available.Has(slot) || available.Count() >= cluster.DataCount
}
