//go:build !race

package mutants

const (
	acknowledgementsFile = "replication/replica/acknowledgements.go"
	baseBoundFile        = "replication/coordinator/base_bound.go"
	baseTrackerFile      = "replication/coordinator/base.go"
	groupClockFile       = "replication/coordinator/group_clock.go"

	travelTimeTest    = "internal/node/node.TestOnlyTravelTimesHideAConflict"
	stalledHolderTest = "internal/node/node.TestWriteConflictsWithOneThatWaitsForAQuorum"
)

var _ = registerMutants([]mutant{
	// A write conflicts with each one that was not acknowledged when it arrived.
	{"base-includes-kept-batches", simulatorTest, []edit{
		{baseTrackerFile, "min(s.confirmedBase, s.arrival.getVersion())", "min(s.confirmedBase)"},
	}},
	{"unsynced-batch-counts-as-acknowledged", travelTimeTest, []edit{
		{"node/node/write.go", "written.DeferAcknowledgement(previous)", "_ = previous"},
	}},
	{"yield-before-base-version", travelTimeTest, []edit{{baseTrackerFile, "t.awaitedGroup == nil ||", "true ||"}}},
	{"fast-path-beside-a-down-member", travelTimeTest, []edit{{chainFile, "health.down|health.slow != 0,", "false,"}}},
	{
		"abandoned-batch-counts-as-acknowledged", stalledHolderTest, []edit{
			{"replication/coordinator/coordinator.go", "c.announceAbandonment(c.term)", ""},
		},
	},

	// A write never conflicts with one that was acknowledged before it began.
	{"base-trusts-one-old-disk", "TestOldDiskCausesNoConflict", []edit{{baseBoundFile, "toleratedOldDisks = 1", "toleratedOldDisks = 0"}}},
	{"base-ignores-certificates", simulatorTest, []edit{
		{acknowledgementsFile, "max(r.header.Certificate.Version, r.GetCommitted().Version)", "0"},
	}},
	{"fast-path-above-its-limit", "TestFastPathEndsAtItsLimit", []edit{{chainFile, "!entry.batch.NeedsCertificate && ", ""}}},
	{"base-uses-earlier-replies", simulatorTest, []edit{{baseTrackerFile, "last == nil || last.asked != 0", "last == nil"}}},

	// Reads and times.
	{"listing-has-an-old-version", "TestCurrentVersionIncludesAWriteToAnotherPrefix", []edit{
		{"replication/replica/read.go", "request.WithCurrentVersion ||", ""},
	}},
	{"writer-trusts-its-clock", "internal/node/node.TestWriterWithAWrongClockSetsTheMembersTime", []edit{
		{groupClockFile, "minOffset <= g.localOffset+int64(now-before) && g.localOffset <= maxOffset",
			"minOffset <= maxOffset+int64(now-before)"},
	}},
})
