package checker

import (
	"testing"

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
