package checker

import (
	"testing"

	"github.com/picoleta/ostraka/test/faults/record"
)

// makeTemporarySequence moves calls to a temporary allocation, and to consecutive times from 11 s.
func makeTemporarySequence(calls ...call) []call {
	for index := range calls {
		calls[index].Request.Allocation = record.TemporaryPrefix + "0"
		calls[index].Invoked, calls[index].Returned = 11000+2*int64(index), 11001+2*int64(index)
	}
	return calls
}

var (
	createCall = newCall(0, 0, record.Request{Kind: record.KindCreateAllocation}, record.Response{Outcome: record.OutcomeOK})
	deleteCall = makeWrite(0, 0, record.Change{Kind: record.KindDelete, IgnoreMissing: true}).withKind(record.KindDeleteAllocation)
)

func TestAllocationLifecycle(t *testing.T) {
	put, getValue, getNothing := makePut(0, 0, 1).withVersion(5), makeGet(0, 0, 1), makeGet(0, 0, 0)
	missing, taken := getValue.withOutcome(record.OutcomeNoAllocation), createCall.withOutcome(record.OutcomeAllocationExists)
	unknownDeletion := deleteCall.withOutcome(unknown)
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
	}{
		"created again":            {"", []call{createCall, put, deleteCall, missing, createCall, getNothing, put.withVersion(1)}},
		"unknown creation":         {"", []call{createCall.withOutcome(unknown), missing, taken, put}},
		"unknown deletion":         {"", []call{createCall, put, unknownDeletion, getValue, missing, taken, createCall, getNothing}},
		"lost":                     {RuleLostAllocation, []call{createCall, put, missing}},
		"name is free again":       {RuleLostAllocation, []call{createCall, put, createCall}},
		"refused deletion applied": {RuleLostAllocation, []call{createCall, deleteCall.withOutcome(unavailable), missing}},
		"deletion hits successor":  {RuleLostAllocation, []call{createCall, unknownDeletion, createCall, missing}},
		"deleted one returns":      {RuleRevivedAllocation, []call{createCall, put, deleteCall, getNothing}},
		"name stays taken":         {RuleRevivedAllocation, []call{createCall, deleteCall, taken}},
		"observed deletion undone": {RuleRevivedAllocation, []call{createCall, put, unknownDeletion, missing, getValue}},
		"refused creation applied": {RuleRevivedAllocation, []call{createCall.withOutcome(unavailable), getNothing}},
		"successor has old files":  {RuleStaleRead, []call{createCall, put, deleteCall, createCall, getValue}},
		"file of another one":      {RuleMixedBytes, []call{createCall, getValue}},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, writeRecord(t, makeTemporarySequence(test.calls...)), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestPermanentAllocationIsNeverMissing(t *testing.T) {
	directory := writeRecord(t, []call{makeGet(1, 2, 0).withOutcome(record.OutcomeNoAllocation)})
	requireViolation(t, directory, Options{SkipFinal: true}, RuleLostAllocation)
}

func TestOnlyExistingAllocationsNeedAnInspection(t *testing.T) {
	finalGet := makeGet(0, 0, 0).withOutcome(record.OutcomeNoAllocation).markFinal()
	requireViolation(t, writeRecord(t, makeTemporarySequence(createCall, deleteCall, finalGet)), Options{})
	requireViolation(t, writeRecord(t, makeTemporarySequence(createCall)), Options{}, RuleIncomplete)
}

func TestCreationNeedsTheControllers(t *testing.T) {
	refused := makeTemporarySequence(createCall.withOutcome(unavailable))
	timeline := record.Timeline{Outages: []*record.Outage{makeOutage(record.OutageKill, "controller-0", 10000, 30000)}}
	requireViolation(t, writeRecordWithTimeline(t, timeline, refused...), Options{SkipFinal: true})
	requireViolation(t, writeRecordWithTimeline(t, record.Timeline{}, refused...), Options{SkipFinal: true}, RuleUnavailable)
}
