package checker

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

func TestMountRules(t *testing.T) {
	type history = []record.MountOperation
	makeSave := func(method record.MountMethod, seed uint64, outcome record.Outcome) record.MountOperation {
		return record.MountOperation{Method: method, Seed: seed, Outcome: outcome}
	}
	makeRead := func(method record.MountMethod, seeds ...uint64) record.MountOperation {
		var digest record.ListDigest
		for _, seed := range seeds {
			digest = digest.AppendSeed(seed)
		}
		return record.MountOperation{Method: method, Outcome: record.OutcomeOK, Read: &digest, Seeds: seeds}
	}
	const read, final, copied = record.MountRead, record.MountFinalRead, record.MountFinalCopyRead
	first, second := makeSave(record.MountAppend, 1, record.OutcomeOK), makeSave(record.MountAppend, 2, record.OutcomeOK)
	unknown, refused := makeSave(record.MountRange, 3, record.OutcomeUnknown), makeSave(record.MountRename, 4, record.OutcomeConflict)
	for index, testCase := range []struct {
		expected   Rule
		operations history
	}{
		{"", history{unknown, first, refused, makeRead(read, 1), makeRead(final, 1, 3), makeRead(copied, 4)}},
		{"", history{unknown}},
		{RuleLostWrite, history{first}},
		{RuleUnreadable, history{first, {Method: final, Outcome: record.OutcomeUnavailable}}},
		{RuleLostWrite, history{unknown, makeRead(read, 3), makeRead(final)}},
		{RuleStaleRead, history{first, makeRead(read), makeRead(final, 1)}},
		{RuleStaleRead, history{unknown, makeRead(read, 3), makeRead(read), makeRead(final, 3)}},
		{RuleLinearizability, history{first, second, makeRead(final, 2, 1)}},
		{RuleMixedBytes, history{first, makeRead(final, 1, 1)}},
		{RuleRefusedApplied, history{refused, makeRead(final, 4), makeRead(copied, 4)}},
		{RuleLostConflictCopy, history{first, refused, makeRead(final, 1)}},
		{RuleSpuriousConflict, history{makeSave(record.MountFcntl, 4, record.OutcomeConflict), makeRead(copied, 4)}},
	} {
		c := newMountChecker(newReport(""))
		for time, operation := range testCase.operations {
			operation.Path = "allocation/file"
			operation.Period = record.Period{Begun: int64(time), Ended: int64(time)}
			c.noteOperation(&operation)
		}
		c.noteOperation(&record.MountOperation{Method: record.MountFinalList, Path: "allocation", Outcome: record.OutcomeOK})
		c.checkFiles()
		expected := slices.DeleteFunc([]Rule{testCase.expected}, func(rule Rule) bool { return rule == "" })
		require.ElementsMatch(t, expected, slices.Collect(maps.Keys(c.report.ViolationCounts)), "case %d", index)
	}
}

func TestRunWithoutFinalReadsIsIncompleteAndShowsNoLoss(t *testing.T) {
	directory := writeRecord(t, []call{makePut(1, 2, 1).withVersion(7)})
	writer, err := record.NewWriter(directory, "mount-client")
	require.NoError(t, err)
	for _, path := range []string{"allocation/first", "allocation/second"} {
		save := &record.MountOperation{Method: record.MountAppend, Path: path, Seed: 1, Outcome: record.OutcomeOK}
		require.NoError(t, writer.Append(&record.Event{Mount: save}))
	}
	require.NoError(t, writer.Close())
	report, err := Check(directory, Options{})
	require.NoError(t, err)
	require.Equal(t, []Rule{RuleIncomplete}, slices.Collect(maps.Keys(report.ViolationCounts)))
	require.Contains(t, strings.Join(report.Examples[RuleIncomplete], "\n"), "stopped before its final reads ended: 3 paths")
}
