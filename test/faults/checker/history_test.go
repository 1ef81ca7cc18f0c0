package checker

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

var testDirectory = record.Directory{Allocation: "allocation", Name: "directory"}

// call is an operation of a test history. Its times are in milliseconds.
type call record.Operation

func newCall(start, end int64, request record.Request, response record.Response) call {
	request.Directory = testDirectory
	return call{Client: "client-0", Invoked: start, Returned: end, Request: request, Response: response}
}

func makeValue(id uint64) record.Value { return record.Value{ID: id, Size: 100, Seed: id} }

func makePutChange(path int, valueID uint64) record.Change {
	return record.Change{Kind: record.KindPut, Path: path, Value: makeValue(valueID)}
}

func makeWrite(start, end int64, changes ...record.Change) call {
	return newCall(start, end, record.Request{Kind: changes[0].Kind, Changes: changes}, record.Response{Outcome: record.OutcomeOK})
}

func makePut(start, end int64, valueID uint64) call {
	return makeWrite(start, end, makePutChange(0, valueID))
}

func makeDelete(start, end int64) call {
	return makeWrite(start, end, record.Change{Kind: record.KindDelete})
}

// makeList returns a listing that shows the value IDs by path. 0 is no file.
func makeList(start, end int64, valueIDs ...uint64) call {
	response := record.Response{Outcome: record.OutcomeOK}
	for path, id := range valueIDs {
		if id != 0 {
			response.Files = append(response.Files, record.File{Path: path, Value: makeValue(id)})
		}
	}
	return newCall(start, end, record.Request{Kind: record.KindList}, response)
}

func makeGet(start, end int64, valueID uint64) call {
	get := makeList(start, end, valueID)
	get.Request.Kind = record.KindGet
	if valueID == 0 {
		get.Response.Outcome = record.OutcomeNotFound
	}
	return get
}

func (c call) withOutcome(outcome record.Outcome) call {
	c.Response = record.Response{Outcome: outcome}
	return c
}

func (c call) withCondition(kind record.ConditionKind, valueID, version uint64) call {
	c.Request.Conditions = []record.Condition{{Kind: kind, ValueID: valueID, Version: version}}
	return c
}

func (c call) withVersion(version uint64) call {
	if len(c.Response.Files) > 0 {
		c.Response.Files[0].Version = version
	} else {
		c.Response.Version = version
	}
	return c
}

func (c call) withChange(change func(*call)) call {
	change(&c)
	return c
}

func (c call) markFinal() call {
	c.Request.IsFinal = true
	return c
}

func convertMilliseconds(count int64) int64 { return count * int64(time.Millisecond) }

// writeRecord returns a directory with the events of calls, followed by lastEvents.
func writeRecord(t *testing.T, calls []call, lastEvents ...record.Event) string {
	events := []record.Event{{Header: &record.Header{Client: calls[0].Client}}}
	for index, entry := range calls {
		events = append(events, record.Event{Time: convertMilliseconds(entry.Invoked), ID: uint64(index + 1), Request: &entry.Request})
		if entry.Returned != record.Never {
			events = append(events, record.Event{Time: convertMilliseconds(entry.Returned), ID: uint64(index + 1), Response: &entry.Response})
		}
	}
	events = append(events, lastEvents...)
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.Time, b.Time) })
	var content []byte
	for _, event := range events {
		line, err := json.Marshal(event)
		require.NoError(t, err)
		content = append(append(content, line...), '\n')
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "client-0.jsonl"), content, 0o600))
	return directory
}

// writeRecordWithTimeline adds a first answer to calls, and the names of the servers to timeline.
func writeRecordWithTimeline(t *testing.T, timeline record.Timeline, calls ...call) string {
	first := newCall(1, 2, record.Request{Kind: record.KindGetVersion}, record.Response{Outcome: record.OutcomeOK})
	if len(calls) > 0 {
		first.Client = calls[0].Client
	}
	for index := range record.MemberCount {
		timeline.Nodes = append(timeline.Nodes, fmt.Sprint("node-", index))
	}
	timeline.Controllers, timeline.Gateways = []string{"controller-0", "controller-1", "controller-2"}, []string{"gateway-0", "gateway-1"}
	directory := writeRecord(t, append([]call{first}, calls...))
	require.NoError(t, record.WriteTimeline(directory, &timeline))
	return directory
}

func makePeriod(start, end int64) record.Period {
	return record.Period{Begun: convertMilliseconds(start), Ended: convertMilliseconds(end)}
}

func makeOutage(kind record.OutageKind, process string, start, end int64) *record.Outage {
	start, end = convertMilliseconds(start), convertMilliseconds(end)
	return &record.Outage{Kind: kind, Process: process, Begun: start, Injected: start, Healing: end, Recovered: end}
}

// requireViolation requires that the record violates exactly the expected rules. An empty one stands for none.
func requireViolation(t *testing.T, directory string, options Options, expected ...Rule) {
	t.Helper()
	report, err := Check(directory, options)
	require.NoError(t, err)
	require.ElementsMatch(t, slices.DeleteFunc(expected, func(rule Rule) bool { return rule == "" }),
		slices.AppendSeq([]Rule{}, maps.Keys(report.ViolationCounts)), fmt.Sprint(report.Examples))
}
