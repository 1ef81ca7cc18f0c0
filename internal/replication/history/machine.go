package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Machine applies the batches of one allocation. It holds only caches, which
// never affect a result. It is not safe for concurrent use.
type Machine struct {
	allocation cluster.AllocationID
	operations operationCache
	spanHints  spanHints
}

// NewMachine returns a machine with empty caches.
func NewMachine(allocation cluster.AllocationID) *Machine { return &Machine{allocation: allocation} }

// Apply evaluates batch, which must be the child of parent. reader shows the parent's keys, and is not modified.
func (m *Machine) Apply(reader kv.Reader, parent State, batch *SealedBatch) *Effects {
	a := newApplier(reader, m.allocation, parent, batch)
	a.spanHints = &m.spanHints
	firstIndexes := indexOperations(batch.Operations)
	m.operations.findDuplicates(reader, m.allocation, &parent, batch.Operations, firstIndexes, a.results)

	a.applyOperations(&parent, firstIndexes)
	// Duplicates within the batch are copied last, because a later operation can still set Superseded.
	for i := range batch.Operations {
		operation := &batch.Operations[i]
		if first := firstIndexes[operation.ID]; first != i {
			a.results[i] = a.results[first]
			a.results[i].Duplicate = true
		}
		if a.results[i].Duplicate || a.results[i].Status != StatusOK {
			a.released = operation.AppendInlineBlobs(a.released)
		}
	}

	effects := a.buildEffects(batch)
	a.release()
	m.operations.appendBatch(effects.State.Head, batch.Operations)
	return effects
}

// applyOperations evaluates each operation of the batch that is no duplicate.
func (a *applier) applyOperations(parent *State, firstIndexes map[cluster.UniqueID]int) {
	var repetitions [][2]int
	for i := range a.operations {
		switch operation := &a.operations[i]; {
		case firstIndexes[operation.ID] != i || a.results[i].Duplicate:
		case operation.Request.ID.IsZero() || a.state.Deleted || parent.IsStale(operation.KnownVersion):
			a.applyOperation(i, operation, parent.IsStale(operation.KnownVersion))
		default:
			if first := a.applyRequest(i, operation); first != i {
				repetitions = append(repetitions, [2]int{i, first})
			}
		}
	}
	for _, pair := range repetitions {
		a.results[pair[0]].Superseded = a.results[pair[1]].Superseded
	}
}

// indexOperations maps each ID to the index of its first operation.
func indexOperations(operations []Operation) map[cluster.UniqueID]int {
	indexes := make(map[cluster.UniqueID]int, len(operations))
	for i := len(operations) - 1; i >= 0; i-- {
		indexes[operations[i].ID] = i
	}
	return indexes
}
