//go:build !race

package mutants

const (
	idleBallotFile  = "replication/coordinator/idle_ballot.go"
	replacementFile = "replication/history/replacement.go"

	committedCopyTest = "TestCopyThatARecoveryHasCommittedIsNotAppliedAgain"
	pausedHomeTest    = "internal/testing/sim.TestBusyAllocationKeepsTheSuccessorOfAPausedHome"
)

var _ = registerMutants([]mutant{
	{"fallback-ballot-is-reused", "TestBallotOfAnUnusedFallbackIsNotTakenAgain", []edit{{prepareFile, " c.lastCounter+1,", ""}}},
	{"fallback-is-ignored", "TestRefusedAcceptIsThePrepareOfTheNextBallot", []edit{{idleBallotFile, "len(f.replies) == 0", "true"}}},
	{"fallback-below-version-5", "TestIdleBallotIsTriedOnlyFromVersion5AndForALimitedTime", []edit{
		{idleBallotFile, "t.upgrade.getOfferedFormat() >= 5 && ", ""},
	}},
	{"fallback-without-promise", simulatorTest, []edit{
		{"node/node/write.go", "reply.Fallback = n.handlePrepare(entry, request.Fallback, now)",
			"reply.Fallback = entry.replica.RefusePrepare(wire.Home{}); reply.Fallback.Status = wire.StatusOK; reply.Fallback.RunID = n.runID"},
	}},
	{"replaced-copy-counts", "TestReplacedCopyDoesNotMakeAWriteStale", []edit{
		{"replication/coordinator/submission.go", " && !e.isReplaced", ""},
	}},
	{"retained-copy-counts-as-replaced", committedCopyTest, []edit{{replacementFile, "record.GetBallot() != ballot", "record != nil"}}},
	{"pruned-copy-counts-as-replaced", committedCopyTest, []edit{
		{replacementFile, " && FindPrunedBallot(reader, allocation, state, version) != ballot", ""},
	}},
	{"prepare-ahead-leaves-a-tail", "TestPrepareAheadWritesNothingUnlessItFindsATail", []edit{
		{idleBallotFile, "len(t.chain) > 0 || len(t.undone) > 0 || ", ""},
	}},
	{"busy-home-is-held-briefly", pausedHomeTest, []edit{
		{"node/node/holder.go", "isOtherHome && report.Home == h.home", "false"},
	}},
	{"contenders-make-nothing-busy", "internal/testing/sim.TestThousandClientsSaveAtOnce", []edit{
		{"node/node/holder.go", "h.writers.recordChange(now)", ""},
	}},
})
