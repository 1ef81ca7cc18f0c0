package checker

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/picoleta/ostraka/test/faults/record"
)

// porcupineTimeout bounds Porcupine's check of one directory.
const porcupineTimeout = 2 * time.Second

type porcupineState struct {
	modelState
	// isEnded is set after the last response. A write with an unknown outcome that is ordered there was never applied.
	isEnded bool
}

var hashSeed = maphash.MakeSeed()

// porcupineModel takes a *record.Operation as its input. A nil operation is the end of the history.
var porcupineModel = porcupine.Model{
	Init: func() any { return porcupineState{} },
	Step: func(previous, input, _ any) (bool, any) {
		state, operation := previous.(porcupineState), input.(*record.Operation)
		state.isEnded = state.isEnded || operation == nil
		if state.isEnded {
			return true, state
		}
		isLegal := state.applyOperation(operation)
		// An unknown write without an effect is equivalent to one after the end, so Porcupine need not try it here.
		return isLegal && (operation.Response.Outcome != record.OutcomeUnknown || state != previous.(porcupineState)), state
	},
	Hash: func(state any) uint64 { return maphash.Comparable(hashSeed, state.(porcupineState)) },
}

func makePorcupineHistory(history []timedOperation) (operations []porcupine.Operation) {
	for _, entry := range history {
		operations = append(operations, porcupine.Operation{Input: entry.Operation, Call: entry.Invoked, Return: entry.latestTime})
	}
	return append(operations, porcupine.Operation{Input: (*record.Operation)(nil), Call: record.Never - 1, Return: record.Never - 1})
}

// findFirstUnordered returns the operation with the earliest return that Porcupine's longest legal order leaves out.
func findFirstUnordered(operations []porcupine.Operation) *record.Operation {
	_, info := porcupine.CheckOperationsVerbose(porcupineModel, operations, porcupineTimeout)
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	first := operations[len(operations)-1]
	for index, candidate := range operations {
		if candidate.Return < first.Return && !slices.Contains(longest, index) {
			first = candidate
		}
	}
	return first.Input.(*record.Operation)
}
