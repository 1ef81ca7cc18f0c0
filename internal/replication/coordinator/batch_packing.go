package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// The encoded size of some operations says nothing about their work, during which a member serves no other request of the connection.
const (
	maxBatchCost = 4
	// sharingCost is that of an operation which may reference tens of thousands of extents.
	sharingCost = 1
	// prefixCost gives an operation on a prefix a batch of its own, because its paths are unknown too.
	prefixCost = maxBatchCost + 1
)

// batchPacking selects the operations that may share a batch.
type batchPacking struct {
	operations []*history.Operation
	cost       int
	// writtenPaths has those of operations[:indexedCount], so a batch of one operation needs no map.
	writtenPaths map[string]bool
	indexedCount int
}

func estimateCost(operation *history.Operation) (cost int) {
	for i := range operation.Changes {
		switch kind := operation.Changes[i].Kind; {
		case kind.IsPrefix():
			return prefixCost
		case slices.Contains(history.SharingKinds, kind):
			cost = sharingCost
		}
	}
	return cost
}

// tryAddOperation returns false if operation must wait for a later batch. It always takes the first.
func (p *batchPacking) tryAddOperation(operation *history.Operation) bool {
	cost := estimateCost(operation)
	if len(p.operations) > 0 && (p.cost+cost > maxBatchCost || p.hasWrittenPathOf(operation)) {
		return false
	}
	p.operations, p.cost = append(p.operations, operation), p.cost+cost
	return true
}

// hasWrittenPathOf finds a second write of a path. The first would be acknowledged, but be visible at no version.
func (p *batchPacking) hasWrittenPathOf(operation *history.Operation) bool {
	if p.writtenPaths == nil {
		p.writtenPaths = map[string]bool{}
	}
	for ; p.indexedCount < len(p.operations); p.indexedCount++ {
		for path := range p.operations[p.indexedCount].ListWrittenPaths {
			p.writtenPaths[path] = true
		}
	}
	for path := range operation.ListWrittenPaths {
		if p.writtenPaths[path] {
			return true
		}
	}
	return false
}
