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
		{"node/storage/compaction.go", "s.bulkSerial.getValue() == firstSerial", "s.bulkSerial.getValue() >= firstSerial"},
	}},
	{"serial-omits-the-moved-log", "internal/node/storage.TestOldBulkDeviceWithTheLastLogSegmentIsLostState", []edit{
		{"node/storage/headroom.go", "if w.segment.device != w.segments.main {", "if false {"},
	}},
	{"covered-loss-is-dismissed", "internal/node/repair.TestLostStripeConcernsOnlyTheFilesThatCoverIt", []edit{
		{"node/rebuild/lost_files.go", "hasAllReferences && !isCovered[lost.blob]", "hasAllReferences"},
	}},
	{"unmounted-fragment-is-lost", "internal/node/storage.TestUnmountedBulkDeviceKeepsItsFragmentsAndItsCapacity", []edit{
		{"node/storage/errors.go", "errors.Is(err, fs.ErrNotExist)", "errors.Is(err, fs.ErrClosed)"},
	}},
})
