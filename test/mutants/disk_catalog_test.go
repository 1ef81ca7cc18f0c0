//go:build !race

package mutants

const (
	damageFile               = "replication/replica/damage.go"
	dataDirectoryFile        = "node/server/data_directory.go"
	stateTransferInstallFile = "node/catchup/state_transfer_install.go"
)

var _ = registerMutants([]mutant{
	{"unreadable-fragment-is-deleted", simulatorTest, []edit{
		{damageFile, "r.updateMissing(t, missing, f", "t.deleteKey(r.makeFragmentKey(blob.ID, stripe)); r.updateMissing(t, missing, f"},
	}},
	{"readable-fragment-stays-missing", "internal/node/repair.TestFragmentIsTakenBackOnceItIsReadable", []edit{
		{"node/rebuild/rebuild_fetch.go", "stripe.fragments[f.slot] = fragment", "_ = fragment"},
	}},
	{"unreadable-member-counts-as-joining", "TestReadErrorsDoNotRollBackAnAcknowledgedWrite", []edit{
		{recoveryFile, "!v.hasUnreadable", "true"},
	}},
	{"unreadable-fragment-confirms", "internal/node/repair.TestFileWithSevenFragmentsSurvivesReadErrorsOnTwoMembers", []edit{
		{"replication/replica/stripes.go", " && !missing.IsDamaged(address.Stripe)", ""},
	}},
	{"compaction-moves-wrong-bytes", "internal/node/storage.TestFlippedBitAffectsOneCheckpointedFragment", []edit{
		{"node/storage/relocation.go", " && r.store.options.VerifyFragment(key, fragment)", ""},
	}},
	{"read-error-is-lost-state", "internal/node/storage.TestReadErrorAtStartIsNotLostState", []edit{
		{"node/storage/errors.go", "ErrUnreadable, err)", "ErrLostState, err)"},
	}},
	{"rotation-before-the-first-write", "internal/node/storage.TestPositionStaysUntilTheFirstWrite", []edit{
		{"node/storage/compaction.go", "end == s.openedPosition", "end == 0"},
	}},
	{"foreign-store-is-set-aside", "internal/node/server.TestStoreOfAnotherNodeIsRefused", []edit{
		{dataDirectoryFile, "ids != nil &&", "false &&"},
	}},
	{"witness-does-not-advance", "internal/node/repair.TestStateTransferOfABusyAllocationIsConfirmed", []edit{
		{"node/catchup/state_transfer_witness.go", "transfer.AdvanceTo(request.Version, r.Store)",
			"transfer.State.Head.Version == request.Version"},
	}},
})
