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
	report, err := Check(writeRecord(t, calls), options)
	require.NoError(t, err)
	require.Empty(t, report.Examples)
	require.Equal(t, 1, report.FallbackSearchCount)
	// A second absence needs the delete to be applied twice.
	requireViolation(t, writeRecord(t, append(calls, makeGet(2004, 2005, 0))), options, RuleLinearizability)
}

func TestPorcupineVerdictSkipsFallbackSearch(t *testing.T) {
	for valueID, expectedViolationCount := range map[uint64]int{1: 0, 2: 1} {
		calls := []call{makePut(1, 4, 1), makePut(2, 3, 2), makeGet(5, 6, 1), makeGet(7, 8, valueID)}
		report, err := Check(writeRecord(t, calls), Options{SkipFinal: true})
		require.NoError(t, err)
		require.Equal(t, expectedViolationCount, report.ViolationCounts[RuleLinearizability])
		require.Zero(t, report.FallbackSearchCount)
	}
}

func TestVerifyOrder(t *testing.T) {
	var history []timedOperation
	for _, entry := range []call{makePut(1, 4, 1), makeGet(2, 3, 1), makePut(5, 6, 2), makeDelete(7, 8).withOutcome(unknown)} {
		operation := record.Operation(entry)
		history = append(history, timedOperation{&operation, getLatestEffectTime(&operation)})
	}
	firstPut, get, secondPut, unknownDelete := history[0].Operation, history[1].Operation, history[2].Operation, history[3].Operation
	require.NoError(t, verifyOrder(history, []*record.Operation{firstPut, get, secondPut}))
	require.NoError(t, verifyOrder(history, []*record.Operation{firstPut, get, secondPut, unknownDelete}))
	for expectedError, order := range map[string][]*record.Operation{
		"order[0] is illegal":        {get, firstPut, secondPut},
		"order[1] took effect by 4":  {secondPut, firstPut, get},
		"order[3] took effect by 6":  {firstPut, get, unknownDelete, secondPut},
		"order[2] is a duplicate":    {firstPut, get, get, secondPut},
		"omits a required operation": {firstPut, secondPut},
	} {
		require.ErrorContains(t, verifyOrder(history, order), expectedError)
	}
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
		order, unordered, isDecided := findOrder(history, DefaultSearchTimeout)
		require.True(t, isDecided, "seed %d", seed)
		require.Equal(t, checkWithPorcupine(operations), unordered == nil, "seed %d", seed)
		require.Equal(t, porcupine.CheckOperations(porcupineModel, makePorcupineHistory(history)), unordered == nil, "seed %d", seed)
		if unordered == nil {
			require.NoError(t, verifyOrder(history, order), "seed %d", seed)
			legalCount++
		}
	}
	require.InDelta(t, historyCount/2, legalCount, historyCount*0.4, "both verdicts must be frequent")
}
