package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

// makeStatuses returns one status of 10 ms for each of startTimes.
func makeStatuses(health string, startTimes ...int64) (statuses []record.Status) {
	for _, start := range startTimes {
		statuses = append(statuses, record.Status{Period: makePeriod(start, start+10), Health: health})
	}
	return statuses
}

func TestStatusAgainstFaults(t *testing.T) {
	const healthy, degraded, isUnavailable = record.HealthHealthy, record.HealthDegraded, record.HealthUnavailable
	disable := func(kind record.OutageKind, processes ...string) (outages []*record.Outage) {
		for _, process := range processes {
			outages = append(outages, makeOutage(kind, process, 10000, 30000))
		}
		return outages
	}
	killedGateway, pausedGateway := disable(record.OutageKill, "gateway-0"), disable(record.OutagePause, "gateway-0")
	newLeader := append(disable(record.OutageKill, "gateway-0"), makeOutage(record.OutageKill, "controller-0", 10000, 10001))
	for name, test := range map[string]struct {
		expected Rule
		health   string
		time     int64
		outages  []*record.Outage
	}{
		"degraded with a node down":         {"", degraded, 10001, makeOutages(record.OutageKill, 1)},
		"healthy with a node down":          {RuleFalseHealthy, healthy, 10001, makeOutages(record.OutageKill, 1)},
		"healthy with a node isolated":      {RuleFalseHealthy, healthy, 10001, makeOutages(record.OutagePartition, 1)},
		"healthy as a node fails":           {"", healthy, 9995, makeOutages(record.OutageKill, 1)},
		"healthy with a controller down":    {RuleFalseHealthy, healthy, 10001, disable(record.OutagePause, "controller-2")},
		"killed gateway not noticed":        {RuleFalseHealthy, healthy, 10002, killedGateway},
		"paused gateway not noticed":        {RuleFalseHealthy, healthy, 10002, pausedGateway},
		"new leader misses a gateway":       {RuleFalseHealthy, healthy, 10002, newLeader},
		"unavailable with 4 nodes down":     {"", isUnavailable, 11000, makeOutages(record.OutageKill, 4)},
		"degraded with 4 nodes down":        {RuleMissedUnavailable, degraded, 11000, makeOutages(record.OutageKill, 4)},
		"failed call with 4 nodes down":     {"", "", 11000, makeOutages(record.OutageKill, 4)},
		"unavailable with 3 nodes down":     {RuleFalseUnavailable, isUnavailable, 11000, makeOutages(record.OutageKill, 3)},
		"unavailable long after the faults": {RuleFalseUnavailable, isUnavailable, 34000, makeOutages(record.OutageKill, 4)},
		"unavailable with 1 gateway down":   {RuleFalseUnavailable, isUnavailable, 11000, killedGateway},
		"unavailable without any gateway":   {"", isUnavailable, 11000, disable(record.OutageKill, "gateway-0", "gateway-1")},
	} {
		t.Run(name, func(t *testing.T) {
			timeline := record.Timeline{Outages: test.outages, Statuses: makeStatuses(test.health, test.time)}
			requireViolation(t, writeRecordWithTimeline(t, timeline), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestStatusAgainstOperations(t *testing.T) {
	healthy := makeStatuses(record.HealthHealthy, 30900, 31100, 31300)
	interrupted := slices.Concat(healthy[:1], makeStatuses(record.HealthDegraded, 31100), healthy[2:])
	alarm := makeStatuses(record.HealthUnavailable, 31100)
	// The rules of P6 excuse this failure, because the client may not have noticed that the nodes are back.
	recentKills, failedPut := makeOutages(record.OutageKill, 4), makePut(31000, 31200, 1).withOutcome(unavailable)
	clientPause := []*record.Outage{makeOutage(record.OutagePause, "client-0", 31000, 31600)}
	for name, test := range map[string]struct {
		expected Rule
		statuses []record.Status
		call     call
		outages  []*record.Outage
	}{
		"success while healthy":         {"", healthy, makePut(31000, 31200, 1), recentKills},
		"failure while healthy":         {RuleFalseHealthy, healthy, failedPut, recentKills},
		"failure while degraded":        {"", interrupted, failedPut, recentKills},
		"failure before the health":     {"", healthy[1:], failedPut, recentKills},
		"failure of the client itself":  {"", healthy, failedPut, clientPause},
		"unavailable while all is fast": {RuleFalseUnavailable, alarm, makePut(31000, 31200, 1), nil},
		"unavailable while nodes stall": {"", alarm, makePut(31000, 31600, 1), nil},
		"only the client stalls":        {RuleFalseUnavailable, alarm, makePut(31000, 31600, 1), clientPause},
	} {
		t.Run(name, func(t *testing.T) {
			timeline := record.Timeline{Outages: test.outages, Statuses: test.statuses}
			requireViolation(t, writeRecordWithTimeline(t, timeline, test.call), Options{SkipFinal: true}, test.expected)
		})
	}
}

func TestNamedLossIsAViolation(t *testing.T) {
	statuses := makeStatuses(record.HealthDegraded, 11000)
	statuses[0].LostFiles = []string{"allocation/directory/0 (current file)"}
	timeline := record.Timeline{Outages: makeOutages(record.OutageWipe, 1), Statuses: statuses}
	requireViolation(t, writeRecordWithTimeline(t, timeline), Options{SkipFinal: true}, RuleFalseLoss)
}

func TestStatusMustBecomeHealthy(t *testing.T) {
	statuses := slices.Concat(makeStatuses(record.HealthHealthy, 1000), makeStatuses(record.HealthDegraded, 3000))
	for faultsEnded, expectedCount := range map[int64]int{500: 0, 2000: 1} {
		timeline := record.Timeline{Statuses: statuses, FaultsEnded: convertMilliseconds(faultsEnded)}
		report, err := Check(writeRecordWithTimeline(t, timeline), Options{})
		require.NoError(t, err)
		require.Equal(t, expectedCount, report.ViolationCounts[RuleNeverHealthy])
	}
}
