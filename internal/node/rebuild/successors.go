package rebuild

import (
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// A prune keeps earlier versions until enough members have the current files of their paths, and a full member needs their space.
// So the member rebuilds those files, and no others, into its reserve.

// successorBudgetDivisor limits one selection to a fraction of the metadata budget, which deletions need too.
const successorBudgetDivisor = 2

// RebuildForPrune makes a member that refuses fragments rebuild the longest prefix of successors that fits in its reserve.
// successors is a result of history.ScanSuccessorBlobs. No lock may be held.
func (r *Rebuilder) RebuildForPrune(allocation cluster.AllocationID, successors iter.Seq[history.Blob]) {
	if r.Store.GetSpaceLevel() < kv.SpaceReserved {
		return
	}
	blobs, remainingBytes := map[cluster.UniqueID]bool{}, r.Store.GetMetadataBudget()/successorBudgetDivisor
	for blob := range successors {
		missing := replica.LoadMissingBlob(r.Store, allocation, blob.ID)
		if missing.FragmentCount == 0 || blobs[blob.ID] {
			continue
		}
		remainingBytes -= int64(missing.FragmentCount) * int64(erasure.GetFragmentSize(erasure.GetStripeSize(blob.Size, 0)))
		if remainingBytes < 0 {
			break
		}
		blobs[blob.ID] = true
	}
	if len(blobs) == 0 {
		return
	}
	r.mutex.Lock()
	if state := r.rebuildStates[allocation]; state != nil {
		state.successorBlobs = blobs
	}
	r.mutex.Unlock()
	r.rebuilds.Add(allocation, 0)
}

// loadSuccessorPass returns the unfinished pass over a selection of RebuildForPrune, or nil if there is none.
func (r *Rebuilder) loadSuccessorPass(state *rebuildState) *rebuildPass {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.successorPass != nil && state.successorPass.isScanned {
		state.successorPass = nil
	}
	if state.successorPass == nil && state.successorBlobs != nil {
		state.successorPass, state.successorBlobs = &rebuildPass{successorBlobs: state.successorBlobs}, nil
	}
	return state.successorPass
}
