//go:build !race

package mutants

const (
	snapshotSimulationTest = "internal/testing/sim.TestSnapshotsSurviveFaults"
	snapshotModelTest      = "internal/replication/history.TestMachineMatchesModel"
	pinsFile               = "replication/history/pins.go"
)

var _ = registerMutants([]mutant{
	{"tentative-lock-of-a-survivor-is-ignored", "client.TestSurvivingMemberReportsCommittedAndTentativeLocksByItsOwnClock", []edit{
		{"../client/surviving_locks.go", "err == nil && hasTail", "hasTail && false"},
	}},
	{"snapshot-omits-its-last-write", snapshotSimulationTest, []edit{
		{pinsFile, "file.Version, version-1)", "min(file.Version+1, version-1), version-1)"},
	}},
	{"snapshot-keeps-superseded-file", snapshotModelTest, []edit{{pinsFile, "file.Version, version-1)", "file.Version, version)"}}},
	{"snapshot-ends-before-the-retention", snapshotModelTest, []edit{{pinsFile, " && s.Snapshots.FirstDeletionVersion <= s.Horizon", ""}}},
	{"snapshot-lock-trusts-any-time", "internal/replication/history.TestSnapshotLockEndsOnlyByAVerifiedTime", []edit{
		{"replication/history/snapshots.go", "<= a.verifiedTime", "<= a.state.Time"},
	}},
})
