//go:build !race

package mutants

const upgradeBatchTest = "internal/node/node.TestBatchesUpgradeOnceSevenMembersKnowTheClusterVersion"

// These violate the rules of an allocation's upgrade.
var _ = registerMutants([]mutant{
	{"upgrade-with-six-offers", upgradeBatchTest, []edit{
		{"replication/coordinator/format_upgrade.go", "-cluster.WriteQuorum]", "-cluster.DataCount]"},
	}},
	{"earlier-client-is-served", "internal/node/node.TestClusterVersion5RefusesEarlierClients", []edit{
		{"replication/wire/version.go", "version < minVersion", "version == 0"},
	}},
	{"answer-has-fields-of-later-release", "internal/node/node.TestAnswerToThePreviousReleaseOmitsNewFields", []edit{
		{"node/node/dispatch.go", "request.AnswerEncoding = sender.GetWireVersion()", ""},
	}},
})

// These violate the rules of format 4.
var _ = registerMutants([]mutant{
	{"pruned-change-counts-as-idle", "internal/replication/history.TestOnlyPrunedVersionsWithoutAChangeAreIdle", []edit{
		{"replication/history/summaries.go", "a.state.IdleRecordCount = 0", "_ = version"},
	}},
	{"future-time-is-not-revoked", "internal/replication/history.TestReplacementOfAFileFromTheFutureRevokesItsTime", []edit{
		{"replication/history/paths.go", "max(a.state.RevokedTime, uint64(file.Time))", "0"},
	}},
	{"range-write-ignores-md5", "internal/replication/history.TestRangeWriteTakesOnlyAMarkedMD5", []edit{
		{"replication/history/ranges.go", "PartCount == WholeFilePartCount", "PartCount == 0"},
	}},
	{"range-list-is-unconfirmed", "internal/node/repair.TestKeyThatVanishesAfterItsCheckDeletesNoSpreadContent", []edit{
		{"node/gc/range_check.go", "case reply.HasOmittedBlob:", "case false:"},
	}},
	{"lost-pruned-tail-is-released", "internal/node/repair.TestTentativeBatchOfAnotherPrunedLineageIsKept", []edit{
		{"node/rebuild/release_tail.go", "reply.PrunedBallot != record.GetBallot()", "false"},
	}},
	{"deletion-keeps-large-records", "internal/replication/history.TestDeletedAllocationKeepsOnlySmallRecords", []edit{
		{"replication/history/prune.go", "byteCount > maxFinalRecordBytes", "byteCount < 0"},
	}},
	{"extent-lists-are-free", "internal/replication/history.TestExtentListsOfEarlierVersionsCountTowardsTheTotalQuota", []edit{
		{"replication/history/usage.go", "totalBytes+int64(a.state.ExtentListBytes) > quota", "totalBytes > quota"},
	}},
	{"usage-is-recounted-twice", "internal/node/gc.TestScrubCorrectsAWrongCountOnce", []edit{
		{"replication/history/usage.go", " && !a.state.IsRecounted", ""},
	}},
})
