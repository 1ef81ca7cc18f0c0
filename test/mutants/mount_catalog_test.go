//go:build !race

package mutants

const (
	rangesFile = "replication/history/ranges.go"
	locksFile  = "replication/history/locks.go"

	rangeReferencesTest = "internal/replication/history.TestRangeWritesComposeTheirPiecesAndReleaseEachBlobOnce"
	mountSchedulesTest  = "internal/testing/sim.TestRangeWritesAndLocks"
	leaseExpiryTest     = "internal/replication/history.TestOnlyAConflictingRequestBreaksAnExpiredLease"
	delayedLockTest     = "internal/replication/history.TestDelayedLockRequestsNeitherUndoNorReviveALock"
)

var repeatedWriteGetsNewID = []edit{
	{"engine/router/write.go", "w.retryAfterDelay(now, minAttemptTimeout)", "w.assignID(); w.retryAfterDelay(now, minAttemptTimeout)"},
}

var _ = registerMutants([]mutant{
	// A range write keeps, and confirms, the content that it does not replace.
	{"range-write-retains-only-new-content", rangeReferencesTest, []edit{
		{rangesFile, "a.retainExtents(file.Extents)", "a.retainExtents(added)"},
	}},
	{"range-write-source-unconfirmed", "internal/engine/staging.TestRangeWriteConfirmsOnlyASourceThatItKeeps", []edit{
		{"engine/staging/shared_content.go", "&& change.SharesContent()", "&& change.Kind == history.ChangeCopy"},
	}},
	// A write that outlasts an outage applies once.
	{"repeated-write-gets-new-id", "internal/engine/router.TestWriteWithRetryDeadlineKeepsItsID", repeatedWriteGetsNewID},
	{"repeated-write-gets-new-id-in-simulator", mountSchedulesTest, repeatedWriteGetsNewID},
	// A lookup waits for a tentative link or directory.
	{"lookup-ignores-tentative-fallbacks", "internal/replication/history.TestFallbacksResolveLinksAndDirectories", []edit{
		{"replication/history/effects.go", " || e.affectsFallbacks(query)", ""},
	}},
	// A lock has one holder, whatever the clocks and the delays.
	{"broken-lock-keeps-its-lease", leaseExpiryTest, []edit{{locksFile, "&& !isConflicting && !isAbandoned", "&& !isAbandoned"}}},
	{"delayed-lock-request-applies", delayedLockTest, []edit{{locksFile, "held.Sequence > requested.Sequence", "false"}}},
	{"delayed-lock-request-revives-lease", delayedLockTest, []edit{{locksFile, " && held.Sequence >= n.Version", ""}}},
})
