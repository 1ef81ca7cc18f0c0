package replica

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// unlimitedBudget exceeds the metadata of any tail, so that a member with space does not measure it.
const unlimitedBudget = 4 << 30

func needsSpace(batch *history.SealedBatch) bool {
	return slices.ContainsFunc(batch.Operations, func(operation history.Operation) bool { return !operation.MayUseWholeReserve() })
}

func addsData(batch *history.SealedBatch) bool {
	return slices.ContainsFunc(batch.Operations, func(operation history.Operation) bool { return operation.AddsData() })
}

// hasRefusableBatch reports whether one of batches matches, and may be refused for lack of space.
// One that a recovery keeps may not, because the allocation could then never commit the prune that frees space.
func (r *Replica) hasRefusableBatch(request *wire.Accept, batches []*history.SealedBatch, matches func(*history.SealedBatch) bool) bool {
	return slices.ContainsFunc(batches, func(batch *history.SealedBatch) bool {
		return batch.Ballot == request.Ballot && matches(batch) && !r.hasBatch(batch.GetHead())
	})
}

// isSubjectToBudget also covers the decided batches that a coordinator relays, as CopyCommitted does.
func (r *Replica) isSubjectToBudget(request *wire.Accept, batches []*history.SealedBatch) bool {
	isRelayed := func(batch *history.SealedBatch) bool {
		return batch.Version <= request.Decided.Version && needsSpace(batch) && !r.hasBatch(batch.GetHead())
	}
	return r.hasRefusableBatch(request, batches, needsSpace) || slices.ContainsFunc(batches, isRelayed)
}

// extendTailWithinBudget runs extend, which merges batches in t. If isRefusable and the
// commit of the tail would exceed the store's budget, it reverts that and returns false.
func (r *Replica) extendTailWithinBudget(t *transaction, isRefusable bool, extend func()) bool {
	budget := r.store.GetMetadataBudget()
	if !isRefusable || budget >= unlimitedBudget {
		extend()
		return true
	}
	header, tail, mutationCount := r.header, slices.Clone(r.tail), len(t.mutations)
	header.undone = slices.Clone(header.undone)
	extend()
	for _, entry := range r.tail {
		for mutation := range entry.effects.Writes.ScanMutations {
			budget -= int64(len(mutation.Key) + len(mutation.Value))
		}
	}
	if budget < 0 {
		r.header, r.tail, t.mutations = header, tail, t.mutations[:mutationCount]
		t.view, t.viewLength = nil, 0
	}
	return budget >= 0
}

// CheckPageFits returns an error for wire.ErrNoSpace unless the member has space for a page of the state transfer with state.
func (r *Replica) CheckPageFits(state *history.State, page *StateTransferPage) error {
	if !IsBudgetLimited(r.store) {
		return nil
	}
	byteCount := page.countChangedBytes(r.store)
	if r.GetCommitted().Version == 0 {
		// An empty replica does not begin a state transfer whose current files alone exceed the budget.
		const minFileBytes = 64
		byteCount = max(byteCount, state.FileCount*minFileBytes)
	}
	return r.checkBudget(byteCount)
}

// IsBudgetLimited reports whether store has so little space that metadata must be measured before it is written.
func IsBudgetLimited(store kv.Store) bool { return store.GetMetadataBudget() < unlimitedBudget }

func (r *Replica) checkBudget(byteCount int64) error {
	if byteCount > r.store.GetMetadataBudget() {
		return fmt.Errorf("%w: allocation %v needs %d bytes for metadata", wire.ErrNoSpace, r.allocation, byteCount)
	}
	return nil
}
