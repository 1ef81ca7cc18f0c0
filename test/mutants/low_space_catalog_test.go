//go:build !race

package mutants

const refusedDeletionTest = "internal/node/repair.TestNoRecoveryKeepsADeletionThatFullMembersHaveRefused"

var _ = registerMutants([]mutant{
	{"members-with-space-accept-first", refusedDeletionTest, []edit{{sendFile, "(t.fenced | t.withheld)", "t.fenced"}}},
	{"refusable-batch-is-certified-at-once", refusedDeletionTest, []edit{{chainFile, "> 0 || entry.mayNotFit", "> 0"}}},
	{"late-member-has-space", refusedDeletionTest, []edit{
		{"replication/coordinator/low_space.go", " | cluster.AllSlots&^t.knownSpace", ""},
	}},
	{"idle-term-trusts-its-space", refusedDeletionTest, []edit{{chainFile, " || t.needsSpaceReports(s)", ""}}},
	{"idle-term-judges-each-operation-alone", "internal/replication/coordinator.TestIdleTermSendsOneDeletionBeforeItsFirstDecision", []edit{
		{"replication/coordinator/low_space.go", "t.hasWriteSinceDecision && ", "false && "},
	}},
	{"space-report-outlasts-a-pause", "internal/replication/coordinator.TestLateMemberCountsAsFullAfterAPause", []edit{
		{chainFile, "t.expireSpaceReports(c.now, last.batch.Version)", ""},
	}},
	{"unreachable-members-delay-the-refusal", refusedDeletionTest, []edit{
		{"replication/coordinator/refusals.go", "entry.mayNotFit && refusers != 0", "false"},
	}},
})
