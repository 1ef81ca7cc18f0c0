//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"writes-outrun-compaction", "internal/node/storage.TestOverwritesAtHighFillAreDelayedAndNotRefused", []edit{
		{"node/storage/forecast.go", "if !s.isCompactionBehind(size) {", "if true {"},
	}},
	{"bulk-pack-is-not-synced", "internal/node/storage.TestPowerCutAtEveryOperationOnTwoDevices", []edit{
		{"node/storage/pack_writer.go", "p.writeBytes(0, p.writer.closeSegment)", "func() error { p.writer.file = nil; return nil }()"},
	}},
	{"migration-keeps-the-order-of-the-log", "internal/node/storage.TestMigrationWritesLongRunsInKeyOrder", []edit{
		{"node/storage/migration.go", "bytes.Compare(a.key, b.key)", "bytes.Compare(a.key[:0], b.key[:0])"},
	}},
	{"migration-copies-a-wrong-second-read", "internal/node/storage.TestMigrationKeepsAFragmentWhoseSecondReadDiffers", []edit{
		{"node/storage/migration.go", "xxh3.Hash(fragment) != copied.checksum", "xxh3.Hash(fragment) == 0"},
	}},
	{"standby-removes-a-claimed-pack", "internal/node/storage.TestStandbyAtEveryStepOfAMigrationLosesNothing", []edit{
		{"node/storage/pack_writer.go", "p.compactor.claimSegment(p.pack)", ""},
	}},
	{"migration-is-never-deferred", "internal/node/storage.TestBusyStoreSortsSeveralLogSegmentsTogether", []edit{
		{"node/storage/compaction_policy.go", "policy == busyPolicy &&", "false &&"},
	}},
	{"scan-trusts-an-early-seal", "internal/node/storage.TestSegmentScanVerifiesNoFragmentOfADamagedSegment", []edit{
		{"node/storage/segment_scan.go", "s.finishSegment(s.hasOnlyZerosLeft())", "s.finishSegment(true)"},
	}},
	{"old-device-is-opened", "internal/node/storage.TestOldDeviceIsLostStateAndKeepsItsSegments", []edit{
		{"node/storage/bulk.go", "bulk.serial != own.serial && bulk.serial != own.serial+1", "bulk.serial < own.serial"},
	}},
	{"serial-omits-the-checkpoint", "internal/node/storage.TestOldDeviceIsLostStateAndKeepsItsSegments", []edit{
		{"node/storage/compaction.go", "s.bulkSerial.value.Load() == firstSerial", "s.bulkSerial.value.Load() >= firstSerial"},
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
