package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

// TestManyUnknownWrites has 25 unknown writes before 400 other operations. Only the last reads need the single unknown delete.
func TestManyUnknownWrites(t *testing.T) {
	calls := []call{makePut(1, 2, 1), makeDelete(3, 4).withOutcome(unknown)}
	for index := range 24 {
		calls = append(calls, makeWrite(5, 6, makePutChange(index%record.PathCount, uint64(10+index))).withOutcome(unknown))
	}
	for step := range int64(100) {
		now, id := 10+10*step, uint64(100+2*step)
		calls = append(calls, makePut(now, now+4, id), makePut(now+1, now+5, id+1), makeGet(now+2, now+6, id+1), makeGet(now+7, now+8, id))
	}
	calls = append(calls, makeGet(2000, 2001, 0), makePut(2002, 2003, 2))
	options := Options{SkipFinal: true, SearchTimeout: 30 * time.Second}
	requireViolation(t, writeRecord(t, calls), options, "")
	// A second absence needs the delete to be applied twice.
	requireViolation(t, writeRecord(t, append(calls, makeGet(2004, 2005, 0))), options, RuleLinearizability)
}

// checkWithPorcupine applies the model without any reduction. An unknown write that is ordered after all responses was never applied.
func checkWithPorcupine(operations []*record.Operation) bool {
	type referenceState struct {
		modelState
		isEnded bool
	}
	history := []porcupine.Operation{{Call: record.Never - 1, Return: record.Never - 1}}
	for _, operation := range operations {
		history = append(history, porcupine.Operation{Input: operation, Call: operation.Invoked, Return: getLatestEffectTime(operation)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return referenceState{} },
		Step: func(previous, input, _ any) (bool, any) {
			state := previous.(referenceState)
			state.isEnded = state.isEnded || input == nil
			isLegal := state.isEnded || state.applyOperation(input.(*record.Operation))
			return isLegal, state
		},
	}, history)
}

// makeRandomCall returns an operation on paths 0 and 1 with an arbitrary response.
func makeRandomCall(random *rand.Rand) call {
	start, path := random.Int64N(30), random.IntN(2)
	end, valueID, version := start+random.Int64N(10), 1+random.Uint64N(5), random.Uint64N(3)
	if random.IntN(4) == 0 {
		if random.IntN(3) == 0 {
			return makeGet(start, end, 0)
		}
		return makeGet(start, end, 1+random.Uint64N(2)).withVersion(version)
	}
	put := makePutChange(path, valueID)
	write := makeWrite(start, end, [][]record.Change{
		{put}, {put}, {put}, {put, makePutChange(1-path, valueID+1)},
		{{Kind: record.KindDelete, Path: path, IgnoreMissing: random.IntN(2) == 0}},
		{{Kind: record.KindCopy, Path: path, Source: 1 - path}},
		{{Kind: record.KindRename, Path: path, Source: 1 - path}},
	}[random.IntN(7)]...).withVersion(version)
	outcomes := []record.Outcome{unknown, unknown, unknown, record.OutcomeOK, record.OutcomeOK}
	if random.IntN(3) == 0 {
		write.Request.Conditions = []record.Condition{[]record.Condition{
			{Kind: record.IfAbsent}, {Kind: record.IfExists}, {Kind: record.IfETag, ValueID: 1}, {Kind: record.IfVersion, ValueID: 1, Version: 1},
		}[random.IntN(4)]}
		outcomes = append(outcomes, conditionFailed, conditionFailed, record.OutcomeNotFound)
	}
	if outcome := outcomes[random.IntN(len(outcomes))]; outcome != record.OutcomeOK {
		return write.withOutcome(outcome)
	}
	return write
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	const historyCount = 20000
	legalCount := 0
	for seed := range uint64(historyCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		var operations []*record.Operation
		for range 6 + random.IntN(9) {
			operation := record.Operation(makeRandomCall(random))
			operations = append(operations, &operation)
		}
		slices.SortStableFunc(operations, func(a, b *record.Operation) int { return cmp.Compare(a.Invoked, b.Invoked) })
		var history []timedOperation
		for _, operation := range operations {
			history = append(history, timedOperation{operation, getLatestEffectTime(operation)})
		}
		unordered, isDecided := findUnorderedOperation(history, DefaultSearchTimeout)
		require.True(t, isDecided, "seed %d", seed)
		require.Equal(t, checkWithPorcupine(operations), unordered == nil, "seed %d", seed)
		if unordered == nil {
			legalCount++
		}
	}
	require.InDelta(t, historyCount/2, legalCount, historyCount*0.4, "both verdicts must be frequent")
}
