//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"completeness-is-not-checked", "internal/node/repair.TestTruncatedReplicasAreReplacedAfterUpgrade", []edit{
		{"node/catchup/completeness.go", "err := transfer.CheckCompleteness()", "var err error"},
	}},
	{"prune-ignores-later-retention", "internal/node/gc.TestPruneWithOutdatedRetentionIsRefused", []edit{
		{"node/gc/collector.go", "operation.MarkExpiry(knownVersion)", ""},
	}},
	{"lost-files-share-a-timeout", "internal/node/gc.TestEachLostFileHasItsOwnTimeout", []edit{
		{"node/gc/kept_files.go", "t.lostFile.version != pass.lostDigest", "t.lostFile.version == 0"},
	}},
	{"readable-file-keeps-its-timeout", "internal/node/gc.TestFileThatIsLostAgainGetsANewTimeout", []edit{
		{"node/gc/kept_files.go", "pass.isScanned && pass.lostDigest == 0", "false"},
	}},
	{"release-ignores-missing-fragments", "internal/node/repair.TestLeftNodeSuppliesTheLastFragmentBeforeItsRelease", []edit{
		{"node/rebuild/release.go", "err != nil || reply.IsHeld(0)", "true"},
	}},
	{"release-accepts-any-pruned-batch", "internal/node/repair.TestPrunedHistoryReleasesOnlyItsOwnLineage", []edit{
		{"node/rebuild/release.go", "record.GetBallot() == reply.PrunedBallot", "record != nil"},
	}},
	{"lineage-run-ends-late", simulatorTest, []edit{
		{"replication/history/lineage.go", "a.setValue(a.keys.makeLineageKey(version),", "a.setValue(a.keys.makeLineageKey(version+1),"},
	}},
	{"scrub-trusts-one-peer", "internal/node/repair.TestEachScrubReplacesContentThatThreeMembersHaveWrong", []edit{
		{"node/scrub/content_comparison.go", "= cluster.MemberCount - cluster.WriteQuorum", "= 1"},
	}},
	{"lost-names-outlive-their-references", "internal/node/repair.TestLostPartIsNotNamedAfterItsUploadIsAborted", []edit{
		{"node/rebuild/lost_files.go", "slices.ContainsFunc(files.named, isRemoved)", "isRemoved == nil"},
	}},
	{"missed-stripe-awaits-a-sweep", "internal/engine/staging.TestMembersLearnOfAnIncompleteStripeAtOnce", []edit{
		{"replication/coordinator/staging_repairer.go", "missed&^r.reported != 0", "false"},
	}},
	{"loss-ignores-a-pending-offer", "internal/node/repair.TestPendingOfferSuspendsOnlyTheVerdictOfItsAllocation", []edit{
		{"node/rebuild/loss_proof.go", "stored.(*atomic.Int32).Load() > 0", "stored == nil"},
	}},
})
