package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	unknown         = record.OutcomeUnknown
	unavailable     = record.OutcomeUnavailable
	conflict        = record.OutcomeConflict
	conditionFailed = record.OutcomeConditionFailed
)

func TestHistories(t *testing.T) {
	rename := record.Change{Kind: record.KindRename, Source: 0, Path: 1}
	copyChange := record.Change{Kind: record.KindCopy, Source: 0, Path: 1}
	getVersion := newCall(5, 6, record.Request{Kind: record.KindGetVersion}, record.Response{Outcome: record.OutcomeOK})
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
	}{
		"sequential":                  {"", []call{makeGet(1, 2, 0), makePut(3, 4, 1), makeGet(5, 6, 1), makeDelete(7, 8), makeGet(9, 10, 0)}},
		"either order of overlapping": {"", []call{makePut(1, 4, 1), makePut(2, 5, 2), makeGet(6, 7, 1)}},
		"unknown write never applied": {"", []call{makePut(1, 2, 1), makePut(3, 4, 2).withOutcome(unknown), makeGet(5, 6, 1)}},
		"unknown write applied late": {
			"", []call{makePut(1, 2, 1).withOutcome(unknown), makePut(3, 4, 2), makeGet(5, 6, 2), makeGet(7, 8, 1)},
		},
		"write of a killed client": {"", []call{makePut(1, record.Never, 1), makeGet(5, 6, 0), makeGet(7, 8, 1)}},
		"unknown delete applied late": {
			"", []call{makeDelete(1, 2).withOutcome(unknown), makePut(3, 4, 1), makePut(5, 6, 2), makeGet(7, 8, 0)},
		},
		"unknown write fails a guard": {
			"", []call{makePut(1, 2, 1).withOutcome(unknown), makePut(3, 4, 2).withCondition(record.IfAbsent, 0, 0).withOutcome(conditionFailed)},
		},
		"rename":                         {"", []call{makePut(1, 2, 1), makeWrite(3, 4, rename), makeList(5, 6, 0, 1)}},
		"copy":                           {"", []call{makePut(1, 2, 1), makeWrite(3, 4, copyChange), makeList(5, 6, 1, 1)}},
		"conflict with an overlap":       {"", []call{makePut(1, 3, 1), makePut(2, 4, 2).withOutcome(conflict)}},
		"conflict with an unknown write": {"", []call{makePut(1, 2, 1).withOutcome(unknown), makePut(3, 4, 2).withOutcome(conflict)}},

		"stale read":            {RuleStaleRead, []call{makePut(1, 2, 1), makePut(3, 4, 2), makeGet(5, 6, 1)}},
		"missing file":          {RuleStaleRead, []call{makePut(1, 2, 1), makeGet(3, 4, 0)}},
		"deleted file returns":  {RuleStaleRead, []call{makePut(1, 2, 1), makeDelete(3, 4), makeGet(5, 6, 1)}},
		"stale listing":         {RuleStaleRead, []call{makeWrite(1, 2, makePutChange(2, 1)), makeList(3, 4)}},
		"lost write":            {RuleLostWrite, []call{makePut(1, 2, 1), makePut(3, 4, 2), makeGet(5, 6, 1).markFinal()}},
		"refused write applied": {RuleRefusedApplied, []call{makePut(1, 2, 1).withOutcome(unavailable), makeGet(3, 4, 1)}},
		"conflict applied":      {RuleRefusedApplied, []call{makePut(1, 4, 1), makePut(2, 3, 2).withOutcome(conflict), makeGet(2, 6, 2)}},
		"value never written":   {RuleMixedBytes, []call{makeGet(1, 2, 9)}},
		"value of a later put":  {RuleMixedBytes, []call{makeGet(1, 2, 1), makePut(3, 4, 1)}},
		"bytes of another put": {
			RuleMixedBytes, []call{makePut(1, 4, 1), makePut(2, 3, 2), makeGet(5, 6, 1).withChange(func(c *call) { c.Response.Files[0].Seed = 2 })},
		},
		"corrupt bytes": {
			RuleMixedBytes, []call{makePut(1, 2, 1), makeGet(3, 4, 1).withChange(func(c *call) { c.Response.Corruption = "mixed" })},
		},
		"unexpected error": {RuleUnexpectedError, []call{makePut(1, 2, 1), makeGet(3, 4, 1).withOutcome(record.OutcomeUnexpected)}},

		"read goes back":            {RuleLinearizability, []call{makePut(1, 2, 1), makePut(3, 10, 2), makeGet(4, 5, 2), makeGet(6, 7, 1)}},
		"read write is rolled back": {RuleLinearizability, []call{makePut(1, 2, 1).withOutcome(unknown), makeGet(3, 4, 1), makeGet(5, 6, 0)}},
		"unknown write applied twice": {
			RuleLinearizability, []call{makePut(1, 2, 1).withOutcome(unknown), makeGet(3, 4, 1), makePut(5, 6, 2), makeGet(7, 8, 1)},
		},
		"torn batch": {
			RuleLinearizability, []call{makeWrite(1, 4, makePutChange(0, 1), makePutChange(1, 2)), makeList(2, 3, 1, 0)},
		},
		"copy of a replaced file": {
			RuleLinearizability, []call{makePut(1, 2, 1), makePut(3, 4, 2), makeWrite(5, 6, copyChange), makeList(7, 8, 2, 1)},
		},
		"torn rename":              {RuleLinearizability, []call{makePut(1, 2, 1), makeWrite(3, 6, rename), makeList(4, 5, 1, 1)}},
		"rename of an absent file": {RuleLinearizability, []call{makeWrite(1, 2, rename)}},
		"delete misses the file":   {RuleLinearizability, []call{makePut(1, 2, 1), makeDelete(3, 4).withOutcome(record.OutcomeNotFound)}},
		"two creators win": {RuleLinearizability, []call{
			makePut(1, 3, 1).withCondition(record.IfAbsent, 0, 0), makePut(2, 4, 2).withCondition(record.IfAbsent, 0, 0),
		}},
		"two updaters win": {RuleLinearizability, []call{
			makePut(1, 2, 1), makePut(3, 5, 2).withCondition(record.IfETag, 1, 0), makePut(4, 6, 3).withCondition(record.IfETag, 1, 0),
		}},
		"true condition fails": {RuleLinearizability, []call{
			makePut(1, 2, 1).withVersion(7), makePut(3, 4, 2).withCondition(record.IfVersion, 1, 7).withOutcome(conditionFailed),
		}},
		"file changes its version": {
			RuleLinearizability, []call{makePut(1, 2, 1), makeGet(3, 4, 1).withVersion(7), makeGet(5, 6, 1).withVersion(8)},
		},

		"write version decreases": {
			RuleVersionOrder, []call{makePut(1, 2, 1).withVersion(7), makeWrite(3, 4, makePutChange(1, 2)).withVersion(6)},
		},
		"page version decreases": {RuleVersionOrder, []call{getVersion.withVersion(7), makeList(7, 8).withVersion(6)}},
		"read version decreases": {
			RuleVersionOrder, []call{makePut(1, 9, 1).withVersion(7), makeGet(2, 3, 1).withVersion(7), getVersion.withVersion(6)},
		},

		"conflict after an acknowledgement": {RuleSpuriousConflict, []call{makePut(1, 2, 1), makePut(3, 4, 2).withOutcome(conflict)}},
		"conflict with another path": {
			RuleSpuriousConflict, []call{makeWrite(1, 4, makePutChange(1, 1)), makePut(2, 3, 2).withOutcome(conflict)},
		},
		"conflict with a refused write": {
			RuleSpuriousConflict, []call{makePut(1, 4, 1).withOutcome(unavailable), makePut(2, 3, 2).withOutcome(conflict)},
		},
		"conflict on a path with a condition": {RuleSpuriousConflict, []call{
			makePut(1, 4, 1), makePut(2, 3, 2).withCondition(record.IfAbsent, 0, 0).withOutcome(conflict),
		}},
		"conflict beside a condition": {"", []call{
			makeWrite(1, 4, makePutChange(1, 1)), makeWrite(2, 3, rename).withCondition(record.IfExists, 0, 0).withOutcome(conflict),
		}},
		"no answer at all": {RuleIncomplete, []call{makePut(1, 2, 1).withOutcome(unavailable)}},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, writeRecord(t, test.calls), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestSearchTimeoutIsAViolation(t *testing.T) {
	// The search tries the 2^40 subsets of the puts before it can refute the last read.
	calls := []call{makeGet(1, 2, 0)}
	for id := range uint64(40) {
		calls = append(calls, makePut(3, 10, id+1))
	}
	calls = append(calls, makeGet(11, 12, 1), makeGet(13, 14, 2))
	requireViolation(t, writeRecord(t, calls), Options{SkipFinal: true, SearchTimeout: 50 * time.Millisecond}, RuleSearchTimeout)
}

// TestRandomHistories runs a register, so the history is legal, and then adds one read of a replaced value.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		calls, current := []call{makePut(1, 2, 1), makePut(3, 4, 2)}, uint64(2)
		for step := range int64(100) {
			now := 100 + 10*step
			start, end, id := now-random.Int64N(30), now+random.Int64N(30), uint64(step+3)
			switch random.IntN(8) {
			case 0:
				calls = append(calls, makePut(start, end, id).withOutcome(unknown))
			case 1:
				calls, current = append(calls, makePut(start-20, start-10, id).withOutcome(unknown)), id
			case 2, 3:
				calls, current = append(calls, makePut(start, end, id)), id
			default:
				calls = append(calls, makeGet(start, end, current))
			}
		}
		requireViolation(t, writeRecord(t, calls), Options{SkipFinal: true}, "")
		start := 100 + random.Int64N(1000)
		requireViolation(t, writeRecord(t, append(calls, makeGet(start, start+5, 1))), Options{SkipFinal: true}, RuleStaleRead)
	}
}

func TestFinalVerification(t *testing.T) {
	put, finalGet := makePut(1, 2, 1).withVersion(7), makeGet(20, 21, 1).markFinal()
	makeVersionRead := func(start int64, version uint64) call {
		return newCall(start, start+1, record.Request{Kind: record.KindGetVersion}, record.Response{Outcome: record.OutcomeOK, Version: version})
	}
	// The inspection is at 10 ms, and shows version 7.
	for name, test := range map[string]struct {
		expected     Rule
		calls        []call
		changeMember func(index int, member *record.Member)
	}{
		"complete":               {"", []call{put, finalGet}, nil},
		"no final read":          {RuleIncomplete, []call{put}, nil},
		"write after inspection": {RuleIncomplete, []call{put, makePut(15, 16, 2).withOutcome(unknown), finalGet}, nil},
		"unreadable file":        {RuleUnreadable, []call{put, finalGet.withOutcome(unavailable)}, nil},
		"hash differs": {
			RuleDivergence, []call{put, finalGet}, func(index int, m *record.Member) { m.HistoryHash = fmt.Sprint(index / 9) },
		},
		"member is behind":      {RuleDivergence, []call{put, finalGet}, func(index int, m *record.Member) { m.Version += uint64(index / 9) }},
		"tail remains":          {RuleDivergence, []call{put, finalGet}, func(_ int, m *record.Member) { m.TentativeBatches = 1 }},
		"fragment is missing":   {RuleDivergence, []call{put, finalGet}, func(_ int, m *record.Member) { m.MissingFragments = 1 }},
		"all members went back": {RuleLostWrite, []call{put, finalGet}, func(_ int, m *record.Member) { m.Version = 6 }},

		"collection after inspection":    {"", []call{put, makeVersionRead(15, 9), finalGet}, nil},
		"higher read before inspection":  {RuleLostWrite, []call{put, makeVersionRead(5, 9), finalGet}, nil},
		"higher write across inspection": {RuleLostWrite, []call{makePut(1, 15, 1).withVersion(9), finalGet}, nil},
		"higher file after inspection": {
			RuleLostWrite, []call{makePut(1, 2, 1).withOutcome(unknown), makeGet(20, 21, 1).withVersion(9).markFinal()}, nil,
		},
		"collection is rolled back": {RuleVersionOrder, []call{put, makeVersionRead(15, 9), makeVersionRead(17, 7), finalGet}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			members := slices.Repeat([]record.Member{{State: record.StateVoting, Version: 7, HistoryHash: "hash"}}, record.MemberCount)
			for index := range members {
				if test.changeMember != nil {
					test.changeMember(index, &members[index])
				}
			}
			inspection := record.Event{
				Time: convertMilliseconds(10), Inspection: &record.Inspection{Allocation: testDirectory.Allocation, Members: members},
			}
			requireViolation(t, writeRecord(t, test.calls, inspection), Options{}, test.expected)
		})
	}
}

// makeOutages returns an outage from 10 s to 30 s for each of the first nodeCount nodes.
func makeOutages(kind record.OutageKind, nodeCount int, peers ...string) (outages []*record.Outage) {
	for index := range nodeCount {
		start, end := int64(10*time.Second), int64(30*time.Second)
		outages = append(outages, &record.Outage{
			Kind: kind, Process: fmt.Sprint("node-", index), Peers: peers, Begun: start, Injected: start, Healing: end, Recovered: end,
		})
	}
	return outages
}

func TestAvailability(t *testing.T) {
	refusedPut, failedGet := makePut(11000, 11001, 1).withOutcome(unavailable), makeGet(11000, 11001, 0).withOutcome(unavailable)
	slowPut := makePut(9000, 15001, 1).withOutcome(unknown)
	makeAborted := func(abortBegun, end int64) call {
		aborted := makePut(9000, end, 1).withCondition(record.IfVersion, 0, 9).withOutcome(record.OutcomeConditionFailed).withGateway()
		aborted.Response.AbortBegun = convertMilliseconds(abortBegun)
		return aborted
	}
	copyCall := makeWrite(11000, 11001, record.Change{Kind: record.KindCopy, Source: 0, Path: 1})
	clientPause := makeOutages(record.OutagePause, 1)
	clientPause[0].Process = "client-0"
	for name, test := range map[string]struct {
		expected Rule
		call     call
		outages  []*record.Outage
	}{
		"refused with 4 down":         {"", refusedPut, makeOutages(record.OutageKill, 4)},
		"refused with 3 down":         {RuleUnavailable, refusedPut, makeOutages(record.OutageKill, 3)},
		"unknown with 3 down":         {RuleUnavailable, refusedPut.withOutcome(unknown), makeOutages(record.OutageKill, 3)},
		"stalled with 3 down":         {RuleUnavailable, makePut(11000, 27000, 1), makeOutages(record.OutagePause, 3)},
		"refused while reconnecting":  {"", makePut(32000, 32001, 1).withOutcome(unavailable), makeOutages(record.OutageKill, 4)},
		"refused after recovery":      {RuleUnavailable, makePut(34000, 34001, 1).withOutcome(unavailable), makeOutages(record.OutageKill, 4)},
		"own partition":               {"", refusedPut, makeOutages(record.OutagePartition, 4, "client-0")},
		"another client's partition":  {RuleUnavailable, refusedPut, makeOutages(record.OutagePartition, 4, "client-1")},
		"acknowledged with 4 down":    {RuleNoQuorum, makePut(11000, 11001, 1), makeOutages(record.OutagePause, 4)},
		"acknowledged before the 4th": {"", makePut(9999, 10001, 1), makeOutages(record.OutagePause, 4)},
		"refusal within 5 s":          {"", makePut(9000, 15000, 1).withOutcome(unknown), makeOutages(record.OutagePause, 4)},
		"refusal after 5 s":           {RuleSlowRefusal, slowPut, makeOutages(record.OutagePause, 4)},
		"refusal and abort in time":   {"", makeAborted(15000, 20000), makeOutages(record.OutagePause, 4)},
		"late refusal before abort":   {RuleSlowRefusal, makeAborted(15001, 15002), makeOutages(record.OutagePause, 4)},
		"late abort":                  {RuleSlowRefusal, makeAborted(11000, 16001), makeOutages(record.OutagePause, 4)},
		"abort after another outcome": {RuleSlowRefusal, makeAborted(15000, 20000).withOutcome(unknown), makeOutages(record.OutagePause, 4)},
		"paused client":               {"", slowPut, append(makeOutages(record.OutagePause, 4), clientPause...)},
		"unreadable with 1 wiped":     {RuleFailedGet, failedGet, makeOutages(record.OutageWipe, 1)},
		"unreadable with 2 down":      {"", failedGet, makeOutages(record.OutageKill, 2)},
		"copy refused with 2 down":    {"", copyCall.withOutcome(unavailable), makeOutages(record.OutageKill, 2)},
		"copy refused with 1 down":    {RuleFailedGet, copyCall.withOutcome(unavailable), makeOutages(record.OutageKill, 1)},
		"copy unknown with 3 down":    {RuleUnavailable, copyCall.withOutcome(unknown), makeOutages(record.OutageKill, 3)},
		"no listing with 3 down":      {RuleUnavailable, makeList(11000, 11001).withOutcome(unavailable), makeOutages(record.OutageKill, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			directory := writeRecordWithTimeline(t, record.Timeline{Outages: test.outages}, test.call)
			requireViolation(t, directory, Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestProcessFailureIsAViolation(t *testing.T) {
	directory := writeRecord(t, []call{makeGet(1, 2, 0)})
	require.NoError(t, record.WriteTimeline(directory, &record.Timeline{Failures: []string{"node-0 panicked"}}))
	requireViolation(t, directory, Options{SkipFinal: true}, RuleProcessFailure)
}
