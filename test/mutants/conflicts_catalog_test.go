//go:build !race

package mutants

const (
	acknowledgementsFile = "replication/replica/acknowledgements.go"
	baseRuleFile         = "replication/coordinator/base_rule.go"
	termBaseFile         = "replication/coordinator/base.go"
	groupClockFile       = "replication/coordinator/group_clock.go"
	tombstonesFile       = "replication/history/tombstones.go"

	lostEvidenceTest  = "internal/node/node.TestWriteWhoseEvidenceIsGoneReplacesNoFile"
	delayedWriteTest  = "internal/node/node.TestDelayedWriteConflictsWithOneThatWasUndecidedAtItsStart"
	tombstoneTest     = "internal/replication/history.TestTombstoneOutlivesItsFileAndItsBatchRecord"
	travelTimeTest    = "internal/node/node.TestOnlyTravelTimesHideAConflict"
	stalledHolderTest = "internal/node/node.TestWriteConflictsWithOneThatWaitsForAQuorum"
)

var _ = registerMutants([]mutant{
	// A write conflicts with each one that was not acknowledged when it arrived.
	{"base-includes-kept-batches", simulatorTest, []edit{
		{baseRuleFile, "l.reporters.Count() < cluster.DataCount", "true"},
	}},
	{"time-at-a-paused-home-is-omitted", "internal/engine/router.TestHomeCountsTheTimeInItsSocket", []edit{
		{"engine/router/home_clock.go", "min(r.getElapsed(), request.SentBefore", "max(r.getElapsed(), request.SentBefore"},
	}},
	{"unsynced-batch-counts-as-acknowledged", travelTimeTest, []edit{
		{"node/node/write.go", "written.DeferReply()", ""},
	}},
	{"fast-path-beside-down-member", "TestSevenMembersRollBackWhatTheFastPathCannotHaveDecided", []edit{
		{widthFile, " || (absent != 0 && !batch.IsTriple)", ""}, {widthFile, "absent.Count() < quorum.ToleratedCount", "true"},
	}},
	{
		"abandoned-batch-counts-as-acknowledged", stalledHolderTest, []edit{
			{"replication/coordinator/coordinator.go", "c.announceAbandonment(c.term)", ""},
		},
	},
	{"base-ignores-the-age", simulatorTest, []edit{{baseRuleFile, "wire.GetAge(report.sentAt, startedAt)", "0"}}},
	{"term-ignores-the-age", simulatorTest, []edit{{termBaseFile, "e.decisions.FindEntry(startedAt)", "e.decisions.FindEntry(never)"}}},
	{"base-trusts-a-short-log", lostEvidenceTest, []edit{{baseRuleFile, "if isExact {", "if _ = isExact; true {"}}},
	{"log-keeps-undone-versions", "TestBaseVersionOfUndoneBatchHidesNoConflict", []edit{
		{tailFile, "r.replies.retractVersions(batch.Version - 1)", ""},
	}},
	{"base-ignores-hashes", "TestKeptBatchDoesNotInheritTheRepliesToAnUndoneOne", []edit{
		{baseRuleFile, "if slices.Contains(h.hashes, hash) {", "if _ = hash; true {"},
	}},
	{"stalled-batch-counts-as-acknowledged", delayedWriteTest, []edit{{"node/node/write.go", "entry.replica.RecordLateDecision(late)", ""}}},
	{"prune-keeps-no-tombstone", tombstoneTest, []edit{{tombstonesFile, "base < a.getTombstoneVersion(path)", "false"}}},
	{"expired-tombstone-is-no-conflict", tombstoneTest, []edit{{tombstonesFile, "base < a.state.TombstoneHorizon || ", ""}}},
	{"equal-etag-is-equal-content", "internal/replication/history.TestOnlyAnEquivalentFinalFileExcusesAnOverlap", []edit{
		{"replication/history/conflicts.go", "f.HasSameContent(other) && ", ""},
	}},

	// A write never conflicts with one that was acknowledged before it began.
	{"home-takes-undated-write", "internal/engine/router.TestHomeRefusesAWriteThatItsClockDoesNotDate", []edit{
		{"engine/router/home.go", "request.SentBefore.ClockID != r.clockID", "false"},
	}},
	{"origin-sends-imprecise-date", "internal/engine/router.TestOriginSendsAnImpreciseDateOnlyAfterARefusal", []edit{
		{"engine/router/remote.go", "isPrecise || ", "isPrecise || true || "},
	}},
	{"base-omits-kept-batches", "TestWriteDuringARecoveryFollowsTheAcknowledgedKeptBatches", []edit{
		{"replication/coordinator/base.go", "decidedVersion >= e.recovered.lastVersion", "true"},
	}},
	{"base-trusts-one-old-disk", "TestOldDiskCausesNoConflict", []edit{{baseBoundFile, "toleratedOldDisks = 1", "toleratedOldDisks = 0"}}},
	{"base-ignores-certificates", simulatorTest, []edit{
		{acknowledgementsFile, ".Version <= r.header.Certificate.Version", ".Version == 0"},
	}},
	{"fast-path-above-its-limit", "TestFastPathEndsAtItsLimit", []edit{{widthFile, "entry.batch.NeedsCertificate || ", ""}}},
	{"log-survives-a-state-transfer", "internal/replication/replica.TestDroppedTailLeavesNoEvidence", []edit{
		{tailFile, "r.replies.clearLog()", ""},
	}},
	{"uncertain-base-is-a-conflict", lostEvidenceTest, []edit{{baseRuleFile, "IsUncertain: provenVersion < bound, ", ""}}},

	// Reads and times.
	{"listing-has-an-old-version", "TestCurrentVersionIncludesAWriteToAnotherPrefix", []edit{
		{"replication/replica/read.go", "request.WithCurrentVersion ||", ""},
	}},
	{"writer-trusts-its-clock", "internal/node/node.TestWriterWithAWrongClockSetsTheMembersTime", []edit{
		{groupClockFile, "minOffset <= g.localOffset+int64(now-before) && g.localOffset <= maxOffset",
			"minOffset <= maxOffset+int64(now-before)"},
	}},
})
