//go:build !race

package mutants

const extraFragmentsTest = "TestExtraFragmentsDoNotOutliveTheCommit"

var fastQuorumEight = []edit{
	{quorumFile, "return cluster.MemberCount", "return 8"}, {widthFile, " || (absent != 0 && !batch.IsTriple)", ""},
	{sendFile, "absent == 0 &&", "absent.Count() <= 2 &&"},
}

var _ = registerMutants([]mutant{
	{"longest-tail-wins", "TestDecidedBatchOutranksLongerTailOfLowerBallot", []edit{
		{recoveryFile, "latestBallot.IsBelow(ballot) || (ballot == latestBallot &&", "latestBallot.Epoch == 0 || ("},
	}},
	{"two-witnesses-refute", "TestRecoveryKeepsFastPathWriteOfEarlierRelease", []edit{
		{absenceFile, "a.WitnessCount > spareCount", "a.WitnessCount >= spareCount"},
	}},
	{"waits-beside-four-joining", "TestSixRepliesDecideIfAllOthersAreJoining", []edit{
		{absenceFile, "-joiningCount < width", " < width"},
	}},
	{"narrow-batch-counts-as-wide", "TestNarrowTailKeepsTheRulesOfItsRelease", []edit{{absenceFile, "width == Narrow", "false"}}},
	{"fast-path-behind-narrow", "TestFastPathDoesNotDecideAnUncertifiedNarrowParent", []edit{
		{widthFile, " || t.isBehindNarrower(batch.GetWidth())", ""},
	}},
	{"kept-narrow-stays-narrow", "TestKeptNarrowBatchGetsExtraFragments", []edit{
		{voteFile, "storeFragments(r.header.Slot,", "if !batch.IsWide { payload.ExtraFragments = nil }; storeFragments(r.header.Slot,"},
	}},
	{"wide-batch-without-extras", "TestMemberRefusesWideBatchWithoutValidExtraFragmentsOrSpace", []edit{{voteFile, "!batch.IsWide && ", ""}}},
	{"batch-omits-covered", "TestBatchCoversItsNarrowParentAfterTheCertificateIsReplaced", []edit{
		{chainFile, "batch.CoveredVersion = t.certifiable", ""},
	}},
	{"extra-outlives-commit", extraFragmentsTest, []edit{{tailFile, "t.deleteKey(r.makeExtraKey(blob.ID))", "_ = blob"}}},
	{"commit-deletes-later-extras", simulatorTest, []edit{
		{tailFile, "r.tail = slices.Delete(r.tail, 0, count)", `r.tail = slices.Delete(r.tail, 0, count)
			for _, later := range r.tail { for _, blob := range later.batch.InlineBlobs { t.deleteKey(r.makeExtraKey(blob.ID)) } }`},
	}},
	{"extra-outlives-state-transfer", extraFragmentsTest, []edit{
		{"replication/replica/reconciliation.go", "erasure.IsExtraSlot(address.Slot)", "erasure.IsExtraSlot(0)"},
	}},
	{"handover-omits-extras", simulatorTest, []edit{{installFile, "fragments[r.makeExtraAddress(blob)]", "nil"}}},
	{"base-needs-all-acceptors", "TestOldDiskCausesNoConflict", []edit{
		{baseBoundFile, "(getAccepted)[MaxOldDiskCount]", "(getAccepted)[1]"},
	}},
	{"fast-quorum-nine", "TestFastPathNeedsAllMembers", []edit{{quorumFile, "return cluster.MemberCount", "return 9"}}},
	{"extra-deleted-before-commit", simulatorTest, []edit{
		{voteFile, "return entry.effects.Outcome", "if len(r.tail) > 1 { for _, blob := range r.tail[0].batch.InlineBlobs " +
			"{ t.deleteKey(r.makeExtraKey(blob.ID)) } }; return entry.effects.Outcome"},
	}},
	{"fast-quorum-eight", "TestWriteOnFewerThanTenMembersSurvivesOldDisks", fastQuorumEight},
	{"fast-quorum-eight-in-simulator", "internal/testing/sim.TestThreeOldDisksAmongEightHolders", []edit{
		fastQuorumEight[0], fastQuorumEight[1], fastQuorumEight[2], {widthFile, "batch.Format >= 5 &&", "false &&"},
	}},
})
