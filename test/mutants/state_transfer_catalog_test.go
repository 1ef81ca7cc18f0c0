//go:build !race

package mutants

const (
	installationCrashTest = "internal/replication/replica.TestInstallationSurvivesACrashAtAnyStep"
	longTransferTest      = "internal/testing/sim.TestLongStateTransfersSurviveCrashes"
	wrongPageTest         = "internal/node/repair.TestWrongPageOfTwoMembersIsReplacedByAnotherSource"
)

var _ = registerMutants([]mutant{
	{"page-without-witness", wrongPageTest, []edit{
		{"node/catchup/state_transfer_copy.go", "if holders.isConfirmed(digest) {", "if true {"},
	}},
	{"one-witness-outvotes-another", wrongPageTest, []edit{{"node/catchup/state_transfer_copy.go", "len(holders) == 1 && ", ""}}},
	{"copy-skips-unconfirmed-page", wrongPageTest, []edit{
		{"node/catchup/state_transfer_copy.go", "= nil, unconfirmed.after, false", "= nil, c.after, false"},
	}},
	{"resumption-skips-remaining-pages", longTransferTest, []edit{
		{"node/catchup/state_transfer_install.go", "s.resumeCopy(interrupted)",
			"interrupted.Phase = replica.PhaseCheck + 1\n\t\ts.reconcileReplica(interrupted)"},
	}},
	{"new-state-keeps-old-progress", "internal/replication/replica.TestInstallationEndsWithItsStateOrSlot", []edit{
		{"replication/replica/state_transfer.go", "r.dropTail(t)\n\tr.deleteInstallationProgress(t)", "r.dropTail(t)"},
	}},
	{"sweep-ends-after-its-first-blobs", installationCrashTest, []edit{
		{"replication/replica/reconciliation.go", "s.Cursor = w.end; w.end == nil", "s.Cursor = nil; true"},
	}},
	{"sweep-reads-only-the-first-references", installationCrashTest, []edit{
		{"replication/replica/reconciliation.go", "if w.position == nil {", "if w.position = nil; true {"},
	}},
})
