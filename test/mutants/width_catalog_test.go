//go:build !race

package mutants

const (
	quorumFile    = "replication/quorum/quorum.go"
	absenceFile   = "replication/quorum/absence.go"
	baseBoundFile = "replication/quorum/base.go"
	widthFile     = "replication/coordinator/width.go"

	modelTest    = "test/model.TestCorrectVariantsHaveNoViolation"
	oldDisksTest = "internal/testing/sim.TestTwoOldDisksRightAfterADecision"
)

var (
	tripleOnSix        = []edit{{quorumFile, "return w.getMinFastQuorum()", "return 6"}}
	tripleIsOverlooked = []edit{{absenceFile, "spareCount := cluster.MemberCount - width.", "spareCount := cluster.MemberCount - Double."}}
	witnessesNeedSlack = []edit{{absenceFile, "a.WitnessCount > ToleratedCount }", "a.WitnessCount > ToleratedCount+1 }"}}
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
	{"log-omits-triple", simulatorTest, []edit{{acknowledgementsFile, "batch.IsDecidedByWriteQuorum()", "batch == nil"}}},
	{"witnesses-need-slack", "TestSaveOnSixMembersConflictsWithAnOverlappingOne", witnessesNeedSlack},
	{"witnesses-need-slack-in-model", "test/model/conflicts.TestBaseVersionIsExactOrUncertain", witnessesNeedSlack},
	{"witnesses-need-slack-in-simulator", simulatorTest, witnessesNeedSlack},
	{"restarted-member-lowers-the-base", "TestOldDiskAmongSevenHoldersCausesNoConflict", []edit{
		{baseRuleFile, "known.witnesses[index].Has(report.slot, report.runID)", "true"},
	}},
})
