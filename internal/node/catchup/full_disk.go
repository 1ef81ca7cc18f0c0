package catchup

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member without space stops following the history. It still has to learn of the prunes and the deletion that would free it.

// CatchUpForAccept is CatchUp for a request that found the member behind. If isVoting, the quorum may need this member, so the
// catch-up may use the reserve, unless the request adds data, which a member at kv.SpaceExhausted would refuse anyway.
func (r *Replicator) CatchUpForAccept(request *wire.Accept, isVoting bool) {
	mayUseReserve := isVoting && r.Store.GetSpaceLevel() == kv.SpaceExhausted &&
		(request.Recovery || slices.ContainsFunc(request.Batches, addsNoData))
	r.requestCatchUp(catchUpKey{request.Allocation, true}, catchUpRequest{version: request.Decided.Version, mayUseReserve: mayUseReserve})
}

// CatchUpForPrune lets a member at kv.SpaceExhausted copy history into its reserve, because only the prune in that history frees its space.
func (r *Replicator) CatchUpForPrune(allocation cluster.AllocationID) {
	if r.Store.GetSpaceLevel() == kv.SpaceExhausted {
		// With version 0, the catch-up would end at the first peer, which may be full too.
		nextVersion := r.Inventory.GetEntry(allocation).Version + 1
		r.requestCatchUp(catchUpKey{allocation: allocation}, catchUpRequest{version: nextVersion, mayUseReserve: true})
	}
}

func (r *Replicator) recordLackOfSpace(allocation cluster.AllocationID) {
	version := r.Inventory.GetEntry(allocation).Version
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastFittingVersions[allocation] = version
}

// LacksSpaceAfter reports whether the batch or the state transfer after the committed version did not fit, even into the reserve.
func (r *Replicator) LacksSpaceAfter(allocation cluster.AllocationID, version uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lastVersion, isRecorded := r.lastFittingVersions[allocation]
	return isRecorded && lastVersion == version
}

// ListLackingSpace returns, in order, the allocations for whose present version LacksSpaceAfter holds.
func (r *Replicator) ListLackingSpace() []cluster.AllocationID {
	r.mutex.Lock()
	allocations := slices.SortedFunc(maps.Keys(r.lastFittingVersions), cluster.AllocationID.Compare)
	r.mutex.Unlock()
	return slices.DeleteFunc(allocations, func(allocation cluster.AllocationID) bool {
		return !r.LacksSpaceAfter(allocation, r.Inventory.GetEntry(allocation).Version)
	})
}

func addsNoData(payload wire.BatchPayload) bool {
	batch, err := history.ParseBatch(payload.Encoded)
	return err == nil && !slices.ContainsFunc(batch.Operations, func(operation history.Operation) bool { return operation.AddsData() })
}

// hasPrune reports whether one of the encoded batches prunes.
func hasPrune(encodedBatches [][]byte) bool {
	for _, encoded := range encodedBatches {
		batch, err := history.ParseBatch(encoded)
		if err != nil {
			return false
		}
		for index := range batch.Operations {
			if slices.ContainsFunc(batch.Operations[index].Changes, func(change history.Change) bool { return change.Kind == history.ChangePrune }) {
				return true
			}
		}
	}
	return false
}

// skipToDeletion ends a catch-up whose next batch does not fit. A state transfer
// replaces the batches if the allocation is deleted, or a prune has passed this member.
func (c *catchUp) skipToDeletion() {
	r, peer, reply := c.replicator, c.peers[0].Node, &wire.ReadReply{}
	request := &wire.Read{Allocation: c.allocation, Query: history.Query{Kind: history.QueryState}, WithAnswer: true}
	r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, r.AddTimeout(host.BackgroundPeerTimeout, func(err error) {
		var answer history.Answer
		hasAnswer := err == nil && reply.Status == wire.StatusOK && codec.Decode(reply.Answer, &answer) == nil
		isPassed := answer.State != nil && answer.State.Horizon > r.Inventory.GetEntry(c.allocation).Version
		if hasAnswer && (answer.Deleted || isPassed) {
			c.awaitStateTransfer(peer)
			return
		}
		r.hintedComparisons.Add(c.allocation.Group, comparisonRetryDelay)
		// Each refused Accept requests a catch-up, so the delay bounds the futile transfers.
		r.Environment.Clock.AfterFunc(host.ForegroundPeerTimeout, c.finish)
	}))
}
