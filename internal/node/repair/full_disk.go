package repair

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member without space stops following the history. It still has to learn of the prunes and the deletion that would free it.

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

// skipToDeletion ends a catch-up whose next batch does not fit. If the allocation is deleted, a snapshot replaces the batches.
func (c *catchUp) skipToDeletion() {
	r, peer, reply := c.repairer, c.peers[0].Node, &wire.ReadReply{}
	request := &wire.Read{Allocation: c.allocation, Query: history.Query{Kind: history.QueryState}, WithAnswer: true}
	r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, r.addTimeout(backgroundPeerTimeout, func(err error) {
		var answer history.Answer
		if err == nil && reply.Status == wire.StatusOK && codec.Decode(reply.Answer, &answer) == nil && answer.Deleted {
			c.awaitSnapshot(peer)
			return
		}
		r.hintedComparisons.add(c.allocation.Group, comparisonRetryDelay)
		// Each refused Accept requests a catch-up, so the delay bounds the futile transfers.
		r.Environment.Clock.AfterFunc(foregroundPeerTimeout, c.finish)
	}))
}
