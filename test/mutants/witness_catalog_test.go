//go:build !race

package mutants

var restartedMemberRefutes = []edit{{recoveryFile, "isWitness(&batch.Witnesses, v.slot, v.runID)", "true"}}

var _ = registerMutants([]mutant{
	{"restarted-member-refutes", "TestDeletionOnSevenMembersSurvivesTwoOldDisks", restartedMemberRefutes},
	{"restarted-member-refutes-in-simulator", "internal/testing/sim.TestTwoOldDisksRightAfterADecision", restartedMemberRefutes},
	{"reader-trusts-restarted", "TestDeletionOnSevenMembersSurvivesTwoOldDisks", []edit{
		{readRuleFile, "isWitness(&batch.Witnesses, slot, reply.RunID)", "true"},
	}},
	{"fast-path-tolerates-three-losses", "TestFastPathWriteSurvivesOldDisks", []edit{
		{absenceFile, "> spareCount+MaxOldDiskCount", ">= spareCount+MaxOldDiskCount"},
	}},
	{"counts-any-run", "TestMembersThatLostTheirPromiseDecideNothingForALowerBallot", []edit{
		{sendFile, "t.witnesses.HasOther(slot, reply.RunID)", "false"},
	}},
	{"refutes-kept-batch", "TestVotesOfEarlierRunsDoNotUndoABatchThatARecoveryKept", []edit{{recoveryFile, "absent.WitnessCount = 0", ""}}},
	{"judges-child-only", "TestFastPathBatchProtectsItsUncertifiedParent", []edit{
		{recoveryFile, "return mayHaveTakenFastPath(", "return held.batch.GetParent() == parent && mayHaveTakenFastPath("},
	}},
	{"wrong-checksums-undo-fast-path", "TestWriteSurvivesTransientWrongChecksumsBesideOldDisk", []edit{
		{recoveryFile, "countHolders(votes, kept.batch) >= cluster.WriteQuorum", "false"},
	}},
	{"restart-is-a-preemption", "TestRestartOfMembersCostsOneBallotAndIsNoPreemption", []edit{{sendFile, "t.restarted.Add(slot)", ""}}},
	{"address-change-beside-old-quorum", "internal/controlplane/server.TestNodesAtNewAddressesWaitUntilTheOldEpochHasNoWriteQuorum", []edit{
		{"controlplane/membership/address_change.go", "presentCount < cluster.DataCount", "presentCount < 5"},
	}},
	{"truncated-replicas-keep-their-tails", "internal/node/repair.TestTruncatedReplicasWithATailAreReplaced", []edit{
		{prepareFile, "p.joining.Count() <= quorum.MaxLostCount", "p.joining.Count() <= quorum.MaxLostCount+1"},
	}},
	{"truncated-replica-votes", "internal/node/repair.TestTruncatedReplicaCountsAsJoining", []edit{
		{replicaFile, "!r.IsVoting() || r.isTruncated", "!r.IsVoting()"},
	}},
})
