package checker

import (
	"fmt"
	"testing"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

func TestSmallPutsWithLongOverlap(t *testing.T) {
	slow, later := makePut(5000, 8000, 1), makePut(7000, 7001, 2)
	gatewayPause := []*record.Outage{makeOutage(record.OutagePause, "gateway-0", 4000, 7500)}
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
		outages  []*record.Outage
	}{
		"read shows the replacement":    {RuleMissedConflict, []call{slow, later, makeGet(9000, 9001, 1)}, nil},
		"versions show the replacement": {RuleMissedConflict, []call{slow.withVersion(2), later.withVersion(1)}, nil},
		"slow put was applied first":    {"", []call{slow, later, makeGet(9000, 9001, 2)}, nil},
		"overlap only at the start":     {"", []call{slow, makePut(5002, 5003, 2), makeGet(9000, 9001, 1)}, nil},
		"gateway read the put late":     {"", []call{slow.withGateway(), later, makeGet(9000, 9001, 1)}, gatewayPause},
	} {
		t.Run(name, func(t *testing.T) {
			directory := writeRecordWithTimeline(t, record.Timeline{Outages: test.outages}, test.calls...)
			requireViolation(t, directory, Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestOtherWritesWithLongOverlap(t *testing.T) {
	copyChange, deletion := record.Change{Kind: record.KindCopy, Source: 1}, record.Change{Kind: record.KindDelete}
	optionalDeletion := record.Change{Kind: record.KindDelete, IgnoreMissing: true}
	makeSlow := func(changes ...record.Change) call { return makeWrite(5000, 8000, changes...) }
	makeLater := func(change record.Change) call { return makeWrite(7000, 7001, change).withVersion(5) }
	slowCopy, laterPut := makeSlow(copyChange).withVersion(9), makeLater(makePutChange(0, 3))
	slowBatch := makeSlow(makePutChange(2, 4), makePutChange(0, 5)).withKind(record.KindBatch).withVersion(9)
	conditionOnOtherPath := func(c *call) { c.Request.Conditions = []record.Condition{{Kind: record.IfAbsent, Path: 2}} }
	exceedRetention := func(c *call) { c.Returned, c.Request.CancelAfter = 28000, time.Minute }
	secondDeletion, rename := makeDelete(7100, 7101).withGateway(), record.Change{Kind: record.KindRename, Path: 2}
	restore := record.Change{Kind: record.KindRestore, Value: makeValue(1)}
	copyBack := makeWrite(7100, 7101, record.Change{Kind: record.KindCopy, Path: 1}).withGateway()
	cancelCall := func(c *call) { c.Request.CancelAfter, c.Response = 1, record.Response{Outcome: record.OutcomeUnknown} }
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
	}{
		"copy":                       {RuleMissedConflict, []call{slowCopy, laterPut}},
		"copy without a version":     {RuleMissedConflict, []call{makeSlow(copyChange), laterPut, makeGet(9000, 9001, 2)}},
		"deletion":                   {RuleMissedConflict, []call{makeSlow(deletion).withVersion(9), laterPut}},
		"deletion without a version": {RuleMissedConflict, []call{makeSlow(deletion), laterPut, makeGet(9000, 9001, 0)}},
		"source of a rename":         {RuleMissedConflict, []call{makeSlow(rename).withVersion(9), laterPut}},
		"restore":                    {RuleMissedConflict, []call{makeSlow(restore).withVersion(9), laterPut}},
		"second path of a batch":     {RuleMissedConflict, []call{slowBatch, laterPut}},
		"batch over a copy":          {RuleMissedConflict, []call{slowBatch, makeLater(copyChange)}},
		"batch over a deletion":      {RuleMissedConflict, []call{slowBatch, makeLater(deletion)}},
		"condition on another path":  {RuleMissedConflict, []call{slowBatch.withChange(conditionOnOtherPath), laterPut}},

		"condition on the path":         {"", []call{slowBatch.withCondition(record.IfExists, 0, 0), laterPut}},
		"write to the source of a copy": {"", []call{slowCopy, makeLater(makePutChange(1, 3)), makeGet(9000, 9001, 3)}},
		"equal copies":                  {"", []call{slowCopy, makeLater(copyChange), makeGet(9000, 9001, 2)}},
		"source has got the content":    {"", []call{slowCopy, laterPut, copyBack, makeGet(9000, 9001, 3)}},
		"source may have the content":   {"", []call{slowCopy, laterPut, copyBack.withChange(cancelCall)}},
		"two deletions":                 {"", []call{makeSlow(optionalDeletion).withVersion(9), laterPut, secondDeletion}},
		"deletion of no file":           {"", []call{makeDelete(100, 101), slowBatch, makeLater(optionalDeletion)}},
		"deletion may be pruned":        {"", []call{slowBatch.withChange(exceedRetention), makeLater(deletion)}},
		"restore without a change":      {"", []call{slowBatch, makeLater(restore)}},
		"one version may have both":     {"", []call{makeSlow(deletion).withVersion(6), laterPut}},
		"later write may have failed":   {"", []call{slowCopy, laterPut.withChange(cancelCall), makeGet(9000, 9001, 2)}},
	} {
		t.Run(name, func(t *testing.T) {
			calls := append([]call{makeWrite(10, 11, makePutChange(0, 1), makePutChange(1, 2)).withKind(record.KindBatch)}, test.calls...)
			requireViolation(t, writeRecordWithTimeline(t, record.Timeline{}, calls...), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestAmbiguityNeedsALostCommit(t *testing.T) {
	first, second := makePut(5000, 5001, 1), makePut(7000, 7001, 2).withOutcome(conflict)
	for name, test := range map[string]struct {
		expected Rule
		// failedProcess fails right after the first put.
		failedProcess string
		calls         []call
	}{
		"a gateway may be the coordinator": {"", "gateway-0", []call{first, second}},
		"a controller sends no commit":     {RuleSpuriousConflict, "controller-0", []call{first, second}},
		"a delayed commit has a date":      {RuleSpuriousConflict, "controller-0", []call{first, makePut(5002, 7001, 2).withOutcome(conflict)}},
		"a later put has a commit":         {RuleSpuriousConflict, "gateway-0", []call{first, makePut(6000, 6001, 3), second}},
	} {
		t.Run(name, func(t *testing.T) {
			outages := []*record.Outage{makeOutage(record.OutagePause, test.failedProcess, 5002, 5003)}
			for index := range 3 {
				outages = append(outages, makeOutage(record.OutagePause, fmt.Sprint("node-", index), 1000, 6500))
			}
			outages = append(outages, makeOutage(record.OutagePause, "node-9", 6800, 9000))
			directory := writeRecordWithTimeline(t, record.Timeline{Outages: outages}, test.calls...)
			requireViolation(t, directory, Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestConflictWithAnAmbiguousWrite(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		// absentCount nodes miss the first put. One further node fails at failedAt.
		absentCount int
		failedAt    int64
	}{
		"a holder fails before the commit": {"", 3, 5002},
		"a holder fails after the commit":  {RuleSpuriousConflict, 3, 6000},
		"seven holders remain":             {RuleSpuriousConflict, 2, 5002},
	} {
		t.Run(name, func(t *testing.T) {
			outages := []*record.Outage{makeOutage(record.OutagePause, "node-9", test.failedAt, 9000)}
			for index := range test.absentCount {
				outages = append(outages, makeOutage(record.OutagePause, fmt.Sprint("node-", index), 1000, 6500))
			}
			calls := []call{makePut(5000, 5001, 1), makePut(7000, 7001, 2).withOutcome(conflict)}
			requireViolation(t, writeRecordWithTimeline(t, record.Timeline{Outages: outages}, calls...), Options{SkipFinal: true}, test.expected)
		})
	}
}
