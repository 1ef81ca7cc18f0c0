//go:build !race

package mutants

const (
	quorumFile    = "replication/quorum/quorum.go"
	absenceFile   = "replication/quorum/absence.go"
	baseBoundFile = "replication/quorum/base.go"
	baseWaitFile  = "replication/coordinator/base_wait.go"
	baseReadFile  = "replication/coordinator/base_read.go"
	widthFile     = "replication/coordinator/width.go"

	modelTest    = "test/model.TestCorrectVariantsHaveNoViolation"
	oldDisksTest = "internal/testing/sim.TestTwoOldDisksRightAfterADecision"

	conflictModelTest  = "test/model/conflicts.TestBaseVersionIsExactOrUncertain"
	certifiedOnSixTest = "TestCertifiedBatchOnSixMembersConflictsUnlessOneHasAnOldDisk"
)

var (
	tripleOnSix         = []edit{{quorumFile, "return w.getMinFastQuorum()", "return 6"}}
	tripleIsOverlooked  = []edit{{absenceFile, "spareCount := cluster.MemberCount - width.", "spareCount := cluster.MemberCount - Double."}}
	witnessesNeedSlack  = []edit{{absenceFile, "a.WitnessCount > ToleratedCount }", "a.WitnessCount > ToleratedCount+1 }"}}
	ambiguityIsTrusted  = []edit{{baseBoundFile, "Supported: min(supported, possible),", "Supported: possible,"}}
	dateIsIgnored       = []edit{{baseBoundFile, "min(report.Dated, unrefuted)", "0"}}
	certificateIsNoVote = []edit{{acknowledgementsFile, ", isCertified && batch.Format >= 5:", ":"}}
	sixHoldersSuffice   = []edit{{baseBoundFile, "[len(reports)-cluster.WriteQuorum]", "[len(reports)-cluster.DataCount]"}}
)

var _ = registerMutants([]mutant{
	{"triple-on-six-in-model", modelTest, tripleOnSix},
	{"triple-on-six-in-simulator", simulatorTest, tripleOnSix},
	{"triple-is-overlooked-in-model", modelTest, tripleIsOverlooked},
	{"triple-is-overlooked-in-simulator", simulatorTest, tripleIsOverlooked},
	{"triple-needs-three-holders-in-simulator", oldDisksTest, []edit{
		{absenceFile, "if width == Triple &&", "if width == Triple { return holderCount < 3 }; if false &&"},
	}},
	{"rebuildable-triple-is-rolled-back", "TestWriteOfOneRoundSurvivesOldDisks", []edit{{absenceFile, "width == Triple &&", "false &&"}}},
	{"triple-behind-double", "TestSevenAcceptsDoNotDecideAnUncertifiedParentOfWidthTwo", []edit{
		{widthFile, "sentWidth < width &&", "sentWidth < min(width, quorum.Double) &&"},
	}},
	{"triple-below-format-5", simulatorTest, []edit{{widthFile, "batch.Format >= 5 &&", ""}}},
	{"log-omits-triple", simulatorTest, []edit{{acknowledgementsFile, "case batch.IsDecidedByWriteQuorum(),", "case"}}},
	{"witnesses-need-slack", certifiedOnSixTest, witnessesNeedSlack},
	{"witnesses-need-slack-in-model", conflictModelTest, witnessesNeedSlack},
	{"witnesses-need-slack-in-simulator", simulatorTest, witnessesNeedSlack},
	{"restarted-member-lowers-the-base", certifiedOnSixTest, []edit{
		{baseRuleFile, "known.witnesses[index].Has(report.slot, report.runID)", "true"},
	}},
	{"ambiguous-batch-is-in-the-base", "TestStalledSaveOfAPausedWriterConflicts", ambiguityIsTrusted},
	{"ambiguous-batch-is-in-the-base-in-model", conflictModelTest, ambiguityIsTrusted},
	{"ambiguous-batch-is-in-the-base-in-simulator", simulatorTest, ambiguityIsTrusted},
	{"six-holders-are-evidence", "TestStalledSaveOfAPausedWriterConflicts", sixHoldersSuffice},
	{"holders-are-no-evidence-in-simulator", simulatorTest, []edit{{baseBoundFile, "return r.Held", "return 0"}}},
	{"commit-is-no-evidence-in-model", conflictModelTest, []edit{{baseBoundFile, "report.Committed,", "0*report.Committed,"}}},
	{"silent-member-has-the-certificate", "TestStalledCertificateOfAPausedWriterConflicts", certificateIsNoVote},
	{"silent-member-has-the-certificate-in-simulator", simulatorTest, certificateIsNoVote},
	{"certified-batch-has-no-date", "TestCommitOfACertifiedBatchHasADate", []edit{{termBaseFile, "m.certified >= batch.Version || ", ""}}},
	{"date-is-no-evidence-in-model", conflictModelTest, dateIsIgnored},
	{"date-is-no-evidence-in-simulator", simulatorTest, dateIsIgnored},
	{"date-outweighs-four-members", "TestDateDoesNotOutweighFourMembersThatLackedTheBatch", []edit{
		{baseBoundFile, "min(report.Dated, unrefuted)", "report.Dated"},
	}},
	{"date-omits-the-lag", "TestDecisionAfterTheStartIsAConflictWithoutAWait", []edit{
		{"replication/wire/timeline.go", "min(lag, now-repliedAt)", "min(0, now-repliedAt)"},
	}},
	{"accept-has-no-date", "TestPiggybackedCommitHasADate", []edit{{"replication/coordinator/send.go", "DecisionLag:   m.decisionLag,", ""}}},
	{"admitted-member-makes-a-base-uncertain", "TestAdmittedMembersDoNotMakeABaseUncertain", []edit{
		{baseRuleFile, "!quorum.IntersectsWriteQuorum(lowest.exactReporters.Count())", "true"},
	}},
	{"lost-dates-are-a-conflict", "TestRestartOfAllHoldersDuringASaveMakesItsBaseUncertain", []edit{
		{baseBoundFile, "return memberCount > ToleratedCount", "return memberCount >= ToleratedCount"},
	}},
	{"doubt-awaits-no-report", "TestDoubtWaitsForASlowHolder", []edit{{baseWaitFile, "t.probed|need.uncommitted", "need.uncommitted"}}},
	{"doubt-awaits-no-commit", "TestDoubtWaitsForADelayedCommit", []edit{{baseWaitFile, "c.requestLogs(t, need.uncommitted)", ""}}},
	{"read-awaits-no-report", "TestDoubtWaitsForASlowHolder", []edit{{baseReadFile, "(now < r.options.doubtDeadline &&", "(false &&"}}},
	{"read-awaits-no-commit", "TestDoubtWaitsForADelayedCommit", []edit{{baseReadFile, "result.Base.uncommitted != 0", "false"}}},
})
