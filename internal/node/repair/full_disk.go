package repair

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member without space stops following the history. It still has to learn of the prunes and the deletion that would free it.

// CatchUpForAccept is CatchUp for a request that found the member behind. If isVoting, the quorum may need this member, so the
// catch-up may use the reserve, unless the request adds data, which a member at kv.SpaceExhausted would refuse anyway.
func (r *Repairer) CatchUpForAccept(request *wire.Accept, isVoting bool) {
	mayUseReserve := isVoting && r.Store.GetSpaceLevel() == kv.SpaceExhausted &&
		(request.Recovery || slices.ContainsFunc(request.Batches, addsNoData))
	r.requestCatchUp(catchUpKey{request.Allocation, true}, catchUpRequest{version: request.Decided.Version, mayUseReserve: mayUseReserve})
}

// CatchUpForPrune lets a member at kv.SpaceExhausted copy history into its reserve, because a prune waits for every member.
func (r *Repairer) CatchUpForPrune(allocation cluster.AllocationID) {
	if r.Store.GetSpaceLevel() == kv.SpaceExhausted {
		// With version 0, the catch-up would end at the first peer, which may be full too.
		nextVersion := r.inventory.getEntry(allocation).version + 1
		r.requestCatchUp(catchUpKey{allocation: allocation}, catchUpRequest{version: nextVersion, mayUseReserve: true})
	}
}

func (r *Repairer) recordLackOfSpace(allocation cluster.AllocationID) {
	version := r.inventory.getEntry(allocation).version
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastFittingVersions[allocation] = version
}

// LacksSpaceAfter reports whether the batch or the state transfer after the committed version did not fit, even into the reserve.
func (r *Repairer) LacksSpaceAfter(allocation cluster.AllocationID, version uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lastVersion, isRecorded := r.lastFittingVersions[allocation]
	return isRecorded && lastVersion == version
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
	r, peer, reply := c.repairer, c.peers[0].Node, &wire.ReadReply{}
	request := &wire.Read{Allocation: c.allocation, Query: history.Query{Kind: history.QueryState}, WithAnswer: true}
	r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, r.addTimeout(backgroundPeerTimeout, func(err error) {
		var answer history.Answer
		hasAnswer := err == nil && reply.Status == wire.StatusOK && codec.Decode(reply.Answer, &answer) == nil
		isPassed := answer.State != nil && answer.State.Horizon > r.inventory.getEntry(c.allocation).version
		if hasAnswer && (answer.Deleted || isPassed) {
			c.awaitStateTransfer(peer)
			return
		}
		r.hintedComparisons.add(c.allocation.Group, comparisonRetryDelay)
		// Each refused Accept requests a catch-up, so the delay bounds the futile transfers.
		r.Environment.Clock.AfterFunc(foregroundPeerTimeout, c.finish)
	}))
}
