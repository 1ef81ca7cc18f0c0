//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"prune-precedes-the-pin", "internal/node/gc.TestPinKeepsOnlyItsFileUntilItExpires", []edit{
		{"node/gc/tracker.go", "if t.expectsPins {", "if false {"},
	}},
	{"release-ignores-pins", "internal/node/gc.TestReleaseOfKeptFilesSkipsThePinnedOne", []edit{
		{"replication/history/kept_files.go", "paths[0], options.Pins)", "paths[0], nil)"},
	}},
	{"restarted-member-reports-no-pins", "internal/node/gc.TestPinOutlastsASnapshotAndARestartOfAllMembers", []edit{
		{"node/gc/file_pins.go", "if reply.Pins.MayLackPins {", "if false {"},
	}},
})
