//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"writes-outrun-compaction", "internal/node/storage.TestOverwritesAtHighFillAreDelayedAndNotRefused", []edit{
		{"node/storage/forecast.go", "if !s.isCompactionBehind() {", "if true {"},
	}},
	{"old-device-is-opened", "internal/node/storage.TestOldDeviceIsLostStateAndKeepsItsSegments", []edit{
		{"node/storage/bulk.go", "bulk.serial != own.serial && bulk.serial != own.serial+1", "bulk.serial < own.serial"},
	}},
	{"serial-omits-the-checkpoint", "internal/node/storage.TestOldDeviceIsLostStateAndKeepsItsSegments", []edit{
		{"node/storage/compaction.go", "s.compactor.bulkSerial == firstSerial", "s.compactor.bulkSerial >= firstSerial"},
	}},
})
