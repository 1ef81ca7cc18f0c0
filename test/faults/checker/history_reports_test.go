package checker

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

func TestWatchesAndSnapshotsMustMatchTheWrites(t *testing.T) {
	directory := record.Directory{Allocation: "film", Name: "shots"}
	path := directory.FormatPath(0)
	makeEvent := func(after, version uint64) record.HistoryReport {
		return record.HistoryReport{After: after, Version: version, Changes: []record.WatchedChange{{Kind: record.KindPut, Path: path}}}
	}
	makeSnapshot := func(version, fileVersion uint64) record.HistoryReport {
		return record.HistoryReport{Snapshot: "cut", RequestedAt: 25, Version: version, FileVersions: map[string]uint64{path: fileVersion}}
	}
	first, second, third := makeEvent(0, 10), makeEvent(10, 20), makeEvent(20, 30)
	for name, test := range map[string]struct {
		expected []Rule
		reports  []record.HistoryReport
	}{
		"correct":              {nil, []record.HistoryReport{first, first, second, third, makeSnapshot(29, 20), makeSnapshot(29, 20)}},
		"missed event":         {[]Rule{RuleWrongEvents}, []record.HistoryReport{first, makeEvent(10, 30)}},
		"repeated event":       {[]Rule{RuleWrongEvents}, []record.HistoryReport{first, makeEvent(10, 10)}},
		"event without write":  {[]Rule{RuleWrongEvents}, []record.HistoryReport{first, second, third, makeEvent(30, 40)}},
		"watchers differ":      {[]Rule{RuleWrongEvents}, []record.HistoryReport{makeEvent(0, 9), first}},
		"snapshot is too old":  {[]Rule{RuleWrongSnapshot}, []record.HistoryReport{makeSnapshot(19, 10)}},
		"snapshot has changed": {[]Rule{RuleWrongSnapshot}, []record.HistoryReport{makeSnapshot(29, 20), makeSnapshot(29, 0)}},
		"snapshot lacks file":  {[]Rule{RuleWrongSnapshot}, []record.HistoryReport{first, second, third, makeSnapshot(29, 0)}},
	} {
		c := &historyChecker{newReport(t.TempDir()), map[string]*watchedAllocation{}}
		for _, version := range []uint64{10, 20, 30} {
			c.noteOperation(&record.Operation{
				Request:  record.Request{Directory: directory, Changes: []record.Change{{Kind: record.KindPut}}},
				Response: record.Response{Outcome: record.OutcomeOK, Version: version}, Returned: int64(version),
			})
		}
		for _, report := range test.reports {
			report.Allocation = directory.Allocation
			c.noteReport(&report)
		}
		c.checkAllocations()
		require.Equal(t, test.expected, slices.Collect(maps.Keys(c.report.ViolationCounts)), name)
	}
}
