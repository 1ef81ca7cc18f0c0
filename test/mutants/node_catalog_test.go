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
		{"node/gc/lost_files.go", "t.lostFile.version != digest", "t.lostFile.version == 0"},
	}},
	{"release-ignores-missing-fragments", "internal/node/repair.TestLeftNodeSuppliesTheLastFragmentBeforeItsRelease", []edit{
		{"node/rebuild/release.go", "err != nil || reply.IsHeld(0)", "true"},
	}},
	{"release-accepts-any-pruned-batch", "internal/node/repair.TestPrunedHistoryReleasesOnlyItsOwnLineage", []edit{
		{"node/rebuild/release.go", "record.GetBallot() == reply.PrunedBallot", "record != nil"},
	}},
})
