package checker

import (
	"testing"

	"github.com/picoleta/ostraka/test/faults/record"
)

// makeRestore restores the value with ID 1.
func makeRestore(start, end int64) call {
	return makeWrite(start, end, record.Change{Kind: record.KindRestore, Value: makeValue(1), Version: 1})
}

func (c call) withStallUntil(end int64) call {
	c.Request.IsStalled, c.Response.Stall = true, makePeriod(c.Invoked+1, end)
	return c
}

func (c call) withKind(kind record.Kind) call {
	c.Request.Kind = kind
	return c
}

func (c call) withGateway() call {
	c.Request.Gateway = "gateway-0"
	return c
}

func (c call) withScriptClient() call {
	c.Client = record.ScriptClient
	return c
}

func TestRestores(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
	}{
		"earlier value returns":    {"", []call{makeRestore(5, 6), makeGet(7, 8, 1)}},
		"unknown restore applied":  {"", []call{makeRestore(5, 6).withOutcome(unknown), makeGet(7, 8, 2), makeGet(9, 10, 1)}},
		"restore has no effect":    {RuleStaleRead, []call{makeRestore(5, 6), makeGet(7, 8, 2)}},
		"restore deletes the file": {RuleStaleRead, []call{makeRestore(5, 6), makeGet(7, 8, 0)}},
		"refused restore applied":  {RuleStaleRead, []call{makeRestore(5, 6).withOutcome(unavailable), makeGet(7, 8, 1)}},
		"version not found":        {RuleLinearizability, []call{makeRestore(5, 6).withOutcome(record.OutcomeNotFound)}},
		"pruned after retention":   {"", []call{makeRestore(20000, 20001).withOutcome(record.OutcomePruned), makeGet(20002, 20003, 2)}},
		"pruned within retention":  {RuleEarlyPruning, []call{makeRestore(19000, 19001).withOutcome(record.OutcomePruned)}},
		"current file is pruned":   {RuleUnexpectedError, []call{makeGet(5, 6, 2).withOutcome(record.OutcomePruned)}},
	} {
		t.Run(name, func(t *testing.T) {
			calls := append([]call{makePut(1, 2, 1), makePut(3, 4, 2)}, test.calls...)
			requireViolation(t, writeRecord(t, calls), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestStalledUploads(t *testing.T) {
	upload, overlap := makePut(5000, 40001, 1).withStallUntil(40000), makePut(39000, 39001, 2)
	refused := upload.withOutcome(unavailable).withStallUntil(40000)
	longRefused := makePut(5000, 70001, 1).withOutcome(unknown).withStallUntil(70000)
	resumedInOutage := makePut(5000, 20001, 1).withStallUntil(20000)
	fourKills, fourPartitions := makeOutages(record.OutageKill, 4), makeOutages(record.OutagePartition, 4)
	earlyGatewayPause := []*record.Outage{makeOutage(record.OutagePause, "gateway-0", 5500, 38000)}
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
		outages  []*record.Outage
	}{
		"stall is no slowness":         {"", []call{upload}, nil},
		"stall outlasts a quorum loss": {"", []call{upload}, fourKills},
		"slow after the stall":         {RuleUnavailable, []call{makePut(5000, 56000, 1).withStallUntil(40000)}, nil},
		"fails with 3 down":            {RuleUnavailable, []call{refused}, makeOutages(record.OutageKill, 3)},
		"fails with 4 wiped":           {"", []call{refused}, makeOutages(record.OutageWipe, 4)},
		"Go put fails after a minute":  {RuleUnavailable, []call{longRefused}, nil},
		"S3 put fails after a minute":  {"", []call{longRefused.withGateway()}, nil},
		"commits without a quorum":     {RuleNoQuorum, []call{resumedInOutage}, fourKills},
		"commits across a partition":   {RuleNoQuorum, []call{resumedInOutage.withScriptClient().withGateway()}, fourPartitions},
		"script is in no partition":    {"", []call{resumedInOutage.withScriptClient()}, fourPartitions},

		"overlap conflicts":            {"", []call{upload.withOutcome(conflict).withStallUntil(40000), overlap}, nil},
		"put ignores an overlap":       {RuleMissedConflict, []call{upload, overlap}, nil},
		"multipart ignores an overlap": {RuleMissedConflict, []call{upload.withKind(record.KindMultipart), makePut(5002, 5003, 2)}, nil},
		"overlap at a put's start":     {"", []call{upload, makePut(5002, 5003, 2)}, nil},
		"gateway read the put late":    {"", []call{upload.withGateway(), overlap}, earlyGatewayPause},
		"refused overlap":              {"", []call{upload, makePut(11000, 11001, 2).withOutcome(unavailable)}, fourKills},
	} {
		t.Run(name, func(t *testing.T) {
			directory := writeRecordWithTimeline(t, record.Timeline{Outages: test.outages}, test.calls...)
			requireViolation(t, directory, Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestStalledUploadSurvivesWhatARepairedFileWould(t *testing.T) {
	refused := makePut(11000, 50001, 1).withOutcome(unavailable).withStallUntil(50000)
	outages := append(makeOutages(record.OutageKill, 3), makeOutage(record.OutageWipe, "node-9", 45000, 60000))
	for health, expected := range map[string]Rule{record.HealthHealthy: RuleUnavailable, record.HealthDegraded: ""} {
		timeline := record.Timeline{Outages: outages, Statuses: makeStatuses(health, 40000)}
		requireViolation(t, writeRecordWithTimeline(t, timeline, refused), Options{SkipFinal: true}, expected)
	}
}

func TestAcknowledgementMeansSevenHolders(t *testing.T) {
	source := makeWrite(5, 6, makePutChange(1, 1))
	share := func(kind record.Kind, start int64) call {
		return makeWrite(start, start+1, record.Change{Kind: kind, Source: 1})
	}
	// node-0 is out from 10 s, and node-1 from 20 s.
	outages := append(makeOutages(record.OutageKill, 1), makeOutage(record.OutageKill, "node-1", 20000, 30000))
	for name, test := range map[string]struct {
		expected Rule
		write    call
	}{
		"put between the losses":       {RuleLowRedundancy, makePut(15000, 15001, 2)},
		"copy between the losses":      {RuleLowRedundancy, share(record.KindCopy, 15000)},
		"restore between the losses":   {RuleLowRedundancy, makeRestore(15000, 15001)},
		"upload resumed between them":  {RuleLowRedundancy, makePut(5000, 15001, 2).withStallUntil(15000)},
		"copy before both losses":      {"", share(record.KindCopy, 5000)},
		"rename confirms no fragments": {"", share(record.KindRename, 15000)},
	} {
		t.Run(name, func(t *testing.T) {
			failedGet := makeGet(21000, 21001, 0).withOutcome(unavailable)
			directory := writeRecordWithTimeline(t, record.Timeline{Outages: outages}, source, test.write, failedGet)
			requireViolation(t, directory, Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestReadableContentMustBeShared(t *testing.T) {
	// node-0 is out from 10 s, and node-1 from 20 s.
	outages := append(makeOutages(record.OutageKill, 1), makeOutage(record.OutageKill, "node-1", 20000, 30000))
	refusedCopy := makeWrite(21000, 21001, record.Change{Kind: record.KindCopy, Source: 1}).withOutcome(unavailable)
	refusedRestore := makeRestore(21000, 21001).withOutcome(unavailable)
	for name, test := range map[string]struct {
		expected Rule
		calls    []call
	}{
		"copy with 6 holders":    {RuleLowRedundancy, []call{makeWrite(15000, 15001, makePutChange(1, 1)), refusedCopy}},
		"copy with 5 holders":    {"", []call{makeWrite(5000, 5001, makePutChange(1, 1)), refusedCopy}},
		"restore with 6 holders": {RuleLowRedundancy, []call{makePut(15000, 15001, 1), refusedRestore}},
		"restore with 5 holders": {"", []call{makePut(5000, 5001, 1), makePut(15000, 15001, 2), refusedRestore}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := writeRecordWithTimeline(t, record.Timeline{Outages: outages}, test.calls...)
			requireViolation(t, directory, Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestAvailabilityDuringMembershipChange(t *testing.T) {
	refusedPut := makePut(11000, 11001, 1).withOutcome(unavailable)
	controllerWipe := makeOutage(record.OutageWipe, "controller-1", 10000, 30000)
	controllerKill := makeOutage(record.OutageKill, "controller-0", 10000, 30000)
	for name, test := range map[string]struct {
		expected Rule
		call     call
		outages  []*record.Outage
	}{
		"a drain excuses nothing":     {RuleUnavailable, refusedPut, makeOutages(record.OutageKill, 3)},
		"handover lacks a controller": {"", refusedPut, append(makeOutages(record.OutageKill, 3), controllerKill)},
		"election has ended": {
			RuleUnavailable, makePut(28000, 28001, 1).withOutcome(unavailable), append(makeOutages(record.OutageKill, 3), controllerKill),
		},
		"7 remain beside a handover": {RuleUnavailable, refusedPut, append(makeOutages(record.OutageKill, 2), controllerKill)},
		"no controller quorum":       {"", refusedPut, []*record.Outage{controllerKill, controllerWipe}},
		"hang without controllers":   {RuleUnavailable, makePut(11000, 27000, 1), []*record.Outage{controllerKill, controllerWipe}},
		"a node may be no member":    {"", makePut(11000, 11001, 1), makeOutages(record.OutageKill, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			timeline := record.Timeline{Outages: test.outages, MembershipChanges: []record.Period{makePeriod(9000, 31000)}}
			requireViolation(t, writeRecordWithTimeline(t, timeline, test.call), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestFailedActionNeedsARecentFaultOfAController(t *testing.T) {
	for _, test := range []struct {
		expected Rule
		process  string
		failedAt int64
	}{
		{"", "controller-0", 11000}, {"", "controller-0", 45000},
		{RuleFailedAction, "controller-0", 5000}, {RuleFailedAction, "controller-0", 55000}, {RuleFailedAction, "node-0", 11000},
	} {
		timeline := record.Timeline{
			Outages:       []*record.Outage{makeOutage(record.OutageKill, test.process, 10000, 30000)},
			FailedActions: []record.FailedAction{{Period: makePeriod(test.failedAt, test.failedAt+1), Name: "drain"}},
		}
		requireViolation(t, writeRecordWithTimeline(t, timeline, makePut(3, 4, 1)), Options{SkipFinal: true}, test.expected)
	}
}

func TestMissingKindIsAViolation(t *testing.T) {
	timeline := record.Timeline{Outages: makeOutages(record.OutageWipe, 1), Actions: map[string]int{"drain": 1}}
	calls := []call{makePut(3, 4, 1), makeRestore(20003, 20004).withOutcome(record.OutcomePruned)}
	for name, expected := range map[string]Rule{
		"go put": "", "wipe node": "", "drain": "",
		"go restore": RuleIncomplete, "wipe controller": RuleIncomplete, "add node": RuleIncomplete, AppliedOverlap: RuleIncomplete,
	} {
		timeline.ExpectedCounts = []string{name}
		requireViolation(t, writeRecordWithTimeline(t, timeline, calls...), Options{SkipFinal: true}, expected)
	}
}
