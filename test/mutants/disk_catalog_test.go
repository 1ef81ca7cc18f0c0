//go:build !race

package mutants

const (
	damageFile          = "protocol/replica_damage.go"
	dataDirectoryFile   = "nodeserver/data_directory.go"
	snapshotInstallFile = "repair/snapshot_install.go"
)

var _ = registerMutants([]mutant{
	{"unreadable-fragment-is-deleted", simulatorTest, []edit{
		{damageFile, "r.updateMissing(t, missing,", "t.deleteKey(r.makeFragmentKey(blob.ID, stripe)); r.updateMissing(t, missing,"},
	}},
	{"readable-fragment-stays-missing", "internal/repair.TestFragmentIsTakenBackOnceItIsReadable", []edit{
		{"repair/rebuild_fetch.go", "stripe.fragments[f.slot] = fragment", "_ = fragment"},
	}},
	{"unreadable-member-counts-as-joining", "TestReadErrorsDoNotRollBackAnAcknowledgedWrite", []edit{
		{recoveryFile, "!v.hasUnreadable", "true"},
	}},
	{"unreadable-fragment-confirms", "internal/repair.TestFileWithSevenFragmentsSurvivesReadErrorsOnTwoMembers", []edit{
		{"protocol/replica_stripes.go", " && !missing.IsDamaged(address.Stripe)", ""},
	}},
	{"compaction-moves-wrong-bytes", "internal/storage.TestFlippedBitAffectsOneCheckpointedFragment", []edit{
		{"storage/relocation.go", " && r.store.options.VerifyFragment(key, fragment)", ""},
	}},
	{"read-error-is-lost-state", "internal/storage.TestReadErrorAtStartIsNotLostState", []edit{
		{"storage/errors.go", "ErrUnreadable, err)", "ErrLostState, err)"},
	}},
	{"rotation-before-the-first-write", "internal/storage.TestPositionStaysUntilTheFirstWrite", []edit{
		{"storage/compaction.go", "end == s.openedPosition", "end == 0"},
	}},
	{"foreign-store-is-set-aside", "internal/nodeserver.TestStoreOfAnotherNodeIsRefused", []edit{
		{dataDirectoryFile, "ids != nil &&", "false &&"},
	}},
	{"page-without-witness", "internal/repair.TestSnapshotWithWrongContentIsRefused", []edit{
		{snapshotInstallFile, "!holders.isConfirmed(digest)", "false"},
	}},
	{"witness-does-not-advance", "internal/repair.TestSnapshotOfABusyAllocationIsConfirmed", []edit{
		{"repair/snapshot_witness.go", "snapshot.AdvanceTo(request.Version, r.Store)", "snapshot.State.Head.Version == request.Version"},
	}},
})
