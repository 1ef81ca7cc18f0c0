//go:build !race

package mutants

const (
	deferralFile  = "node/node/deferral.go"
	savepointFile = "replication/replica/cached.go"
	heldReadTest  = "internal/node/node.TestStatsAndSavesCompleteWhileDiskReadsAreHeld"
	orderTest     = "internal/node/node.TestWritesKeepTheirOrderBehindADeferredOne"
)

var _ = registerMutants([]mutant{
	{"reader-waits-for-the-disk", heldReadTest, []edit{{deferralFile, "if a < blockingAttempt {", "if false {"}}},
	{"write-overtakes-a-deferred-one", orderTest, []edit{{deferralFile, "a == inlineAttempt && len(e.deferredWrites) > 0", "false"}}},
	// In the simulator, a wrong count of missing fragments can repeat a rebuild without any advance of the clock.
	{"miss-keeps-partial-changes", "internal/replication/replica.TestCacheMissUndoesTheChangesSinceTheLastWrite", []edit{
		{savepointFile, "if !isCached {", "if false {"},
	}},
	{"miss-undoes-a-stored-write", simulatorTest, []edit{{replicaFile, "r.updateSavepoint()", ""}}},
	{"prefetch-stores-its-writes", "internal/node/storage.TestDryRunChangesNothing", []edit{
		{"base/kv/cached.go", "return 0", "return v.Store.Write(mutations)"},
	}},
	{"deferred-read-ignores-its-slot", "internal/node/node.TestDeferredReadIsRefusedInAnotherSlot", []edit{
		{"node/node/read.go", "entry.replica.GetHeader().Slot != read.slot", "false"},
	}},
	{"deferred-stage-loses-its-payload", "internal/node/node.TestDeferredStageKeepsItsPayload", []edit{
		{"node/node/dispatch.go", "&& !isDeferred", "&& (isDeferred || true)"},
	}},
	{"blocking-read-waits-inside-pebble", "internal/node/storage.TestCachedViewDoesNotWaitForAnotherReaderOfItsBlock", []edit{
		{"node/storage/cached_view.go", "setReportsMisses(true)", "setReportsMisses(mode == readCachedOnly)"},
	}},
	{"blocking-read-returns-a-stale-miss", "internal/node/storage.TestBlockingScanSkipsDeletedKeysAcrossColdTables", []edit{
		{"node/storage/iterator.go", "if i.hasMissed {\n\t\tclone", "if false {\n\t\tclone"},
	}},
	{"scan-ends-at-a-miss-of-a-value", "internal/node/storage.TestSnapshotScanContinuesAfterMissOfValueBlock", []edit{
		{"node/storage/iterator.go", "if i.hasMissed {\n\t\tclone", "if false {\n\t\tclone"},
	}},
	{"deferred-writes-have-no-limit", "internal/node/node.TestWritesBeyondTheLimitOfAReplicaAreRefused", []edit{
		{deferralFile, "len(entry.deferredWrites) >= maxDeferredWrites", "false"},
	}},
	{"deferred-requests-have-no-budget", "internal/node/node.TestRequestsBeyondTheBudgetOfANodeAreRefused", []edit{
		{"node/node/deferral_budget.go", "usedBytes > maxDeferredBytes", "usedBytes < 0"},
	}},
	{"bulk-fetches-have-no-limit", "internal/node/server.TestBulkConnectionIsNotReadWhileItsFetchesWaitForTheDisk", []edit{
		{"node/server/disk_queue.go", "make(chan struct{}, maxBulkFetches)", "make(chan struct{}, 1<<20)"},
	}},
})
