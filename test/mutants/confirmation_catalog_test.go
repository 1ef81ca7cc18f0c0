//go:build !race

package mutants

const (
	confirmationFile    = "replication/coordinator/confirmation.go"
	inventoryFile       = "replication/replica/stripes.go"
	stagingRepairerFile = "replication/coordinator/staging_repairer.go"
	stripeCheckFile     = "replication/coordinator/stripe_check.go"
)

// The rules of journal/durability-at-commit.md.
var _ = registerMutants([]mutant{
	{"six-holders-confirm", "TestConfirmationRebuildsFromSixFragments", []edit{
		{stripeCheckFile, "r.holders[item].Count() >= cluster.WriteQuorum", "r.holders[item].Count() >= cluster.DataCount"},
	}},
	{"confirmation-skips-lost-stripes", "TestConfirmationFailsBelowSixFragments", []edit{
		{"replication/coordinator/stripe_rebuild.go", "(k.isStagingRepair && isUnreadable)", "isUnreadable"},
	}},
	{"replies-outlast-a-rebuild", "TestConfirmationChecksAgainAfterARebuild", []edit{{confirmationFile, " || result.hasRebuilt", ""}}},
	{"pages-of-two-epochs-add-up", "TestConfirmationCountsOneEpoch", []edit{{confirmationFile, " || result.group.Epoch != c.epoch", ""}}},
	{"unsynced-fragment-confirms", "TestConfirmationCountsOnlySyncedFragments", []edit{
		{"node/node/stripes.go", "AfterSync(inventory.SyncPosition,", "AfterSync(0,"},
	}},
	{"incomplete-member-confirms-all", "TestConfirmationOfSharedContent", []edit{{inventoryFile, " && i.isComplete", ""}}},
	{"lagging-member-confirms-all", "TestLaggingMemberDoesNotConfirmAllContent", []edit{
		{inventoryFile, " && i.committed >= request.Decided.Version", ""},
	}},
	{"resubmission-keeps-confirmation", "TestStagedBlobCollectedWithBatch", []edit{
		{"replication/coordinator/submission.go", "len(s.deliveries) > 0 || s.preemptionCount > 0", "false"},
	}},
	{"substitute-keeps-confirmation", "internal/engine/router.TestNextHomeGetsANewConfirmation", []edit{
		{"engine/router/write.go", "w.Confirm == nil", "w.Confirm == nil || w.Submission.ConfirmedEpoch != 0"},
	}},
	{"rename-confirms-content", "internal/replication/history.TestConditionNotRenamedOnto", []edit{
		{"replication/history/renames.go", "change.Kind == ChangeRename && change.Path == path", "false"},
	}},
	{"replaced-member-keeps-stripes", "TestStagedStripesSurviveTheLossOfEveryDiskInTurn", []edit{
		{stagingRepairerFile, "blob.heldCounts[slot] = 0", "_ = blob"},
	}},
})
