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
}

// NewMachine returns a machine with empty caches.
func NewMachine(allocation cluster.AllocationID) *Machine { return &Machine{allocation: allocation} }

// Apply evaluates batch, which must be the child of parent. reader shows the parent's keys, and is not modified.
func (m *Machine) Apply(reader kv.Reader, parent State, batch *SealedBatch) *Effects {
	a := newApplier(reader, m.allocation, parent, batch)
	firstIndexes := indexOperations(batch.Operations)
	m.operations.findDuplicates(reader, m.allocation, &parent, batch.Operations, firstIndexes, a.results)

	for i := range batch.Operations {
		operation := &batch.Operations[i]
		if firstIndexes[operation.ID] == i && !a.results[i].Duplicate {
			a.applyOperation(i, operation, parent.IsStale(operation.KnownVersion))
		}
	}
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

// indexOperations maps each ID to the index of its first operation.
func indexOperations(operations []Operation) map[cluster.UniqueID]int {
	indexes := make(map[cluster.UniqueID]int, len(operations))
	for i := len(operations) - 1; i >= 0; i-- {
		indexes[operations[i].ID] = i
	}
	return indexes
}
