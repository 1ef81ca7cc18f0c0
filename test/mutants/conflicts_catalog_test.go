//go:build !race

package mutants

const (
	acknowledgementsFile = "protocol/replica_acknowledgements.go"
	baseBoundFile        = "protocol/base_bound.go"
	baseTrackerFile      = "protocol/coordinator_base.go"
	groupClockFile       = "protocol/group_clock.go"

	travelTimeTest    = "internal/node.TestOnlyTravelTimesHideAConflict"
	stalledHolderTest = "internal/node.TestWriteConflictsWithOneThatWaitsForAQuorum"
)

var _ = registerMutants([]mutant{
	// A write conflicts with each one that was not acknowledged when it arrived.
	{"base-includes-kept-batches", simulatorTest, []edit{
		{baseTrackerFile, "min(s.confirmedBase, s.arrival.getVersion())", "min(s.confirmedBase)"},
	}},
	{"unsynced-batch-counts-as-acknowledged", travelTimeTest, []edit{
		{"node/write.go", "replica.DeferAcknowledgement(previous)", "_ = previous"},
	}},
	{"yield-before-base-version", travelTimeTest, []edit{{baseTrackerFile, "t.awaitedGroup == nil ||", "true ||"}}},
	{"fast-path-beside-a-down-member", travelTimeTest, []edit{{chainFile, "health.down|health.slow == 0)", "true)"}}},
	{"abandoned-batch-counts-as-acknowledged", stalledHolderTest, []edit{{"protocol/coordinator.go", "c.announceAbandonment(c.term)", ""}}},

	// A write never conflicts with one that was acknowledged before it began.
	{"base-trusts-one-old-disk", "TestOldDiskCausesNoConflict", []edit{{baseBoundFile, "toleratedOldDisks = 1", "toleratedOldDisks = 0"}}},
	{"base-ignores-certificates", simulatorTest, []edit{
		{acknowledgementsFile, "max(r.header.Certificate.Version, r.GetCommitted().Version)", "0"},
	}},
	{"fast-path-above-its-limit", "TestFastPathEndsAtItsLimit", []edit{{chainFile, "entry.allowsFastPath && ", ""}}},
	{"base-uses-earlier-replies", simulatorTest, []edit{{baseTrackerFile, "last == nil || last.asked != 0", "last == nil"}}},

	// Reads and times.
	{"listing-has-an-old-version", "TestCurrentVersionIncludesAWriteToAnotherPrefix", []edit{
		{"protocol/replica_read.go", "request.WithCurrentVersion ||", ""},
	}},
	{"writer-trusts-its-clock", "internal/node.TestWriterWithAWrongClockSetsTheMembersTime", []edit{
		{groupClockFile, "minOffset <= g.localOffset && g.localOffset <= maxOffset", "minOffset <= maxOffset"},
	}},
})
