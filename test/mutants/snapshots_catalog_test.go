//go:build !race

package mutants

const (
	snapshotSimulationTest = "internal/testing/sim.TestSnapshotsSurviveFaults"
	snapshotModelTest      = "internal/replication/history.TestMachineMatchesModel"
	borrowedExtentsTest    = "internal/replication/history.TestBorrowedExtentsOutliveTheirLender"
	pinsFile               = "replication/history/pins.go"
)

var _ = registerMutants([]mutant{
	{"pinned-file-keeps-borrowed-extents", borrowedExtentsTest, []edit{{"replication/history/prune.go", "a.ownExtents(key, file)", ""}}},
	{"prune-releases-borrowed-extents", borrowedExtentsTest, []edit{{"replication/history/prune.go", "!file.hasBorrowedExtents", "true"}}},
	{"prune-indexes-no-writes", snapshotModelTest, []edit{{"replication/history/prune.go", "a.indexWrites(record)", ""}}},
	{"diff-omits-pinned-files", snapshotModelTest, []edit{{"replication/history/changed_paths.go", "s.scanPinnedFiles, ", ""}}},
	{"ended-pin-clears-the-write-index", snapshotModelTest, []edit{
		{"replication/history/changed_paths.go", "; a.hasPinBelow(version) {", "; version == 0 {"},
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
