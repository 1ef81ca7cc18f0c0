//go:build !race

package mutants

const renamedLostFileTest = "internal/node/gc.TestRenameOfALostFileReleasesNoEarlierVersion"

var _ = registerMutants([]mutant{
	{"rename-counts-as-deletion", "internal/node/gc.TestUnexpiredRenameOfAFileOnSevenMembersReleasesNoEarlierVersion", []edit{
		{"replication/history/format_4_successors.go", " && f.applyRenames(path, version) == path", ""},
	}},
	{"prune-releases-versions-of-renamed-file", renamedLostFileTest, []edit{
		{"replication/history/prune.go", "a.keepAtAbsentPath(path, version)", "false"},
	}},
	{"prune-releases-moved-file", renamedLostFileTest, []edit{
		{"replication/history/format_4_moved_files.go", "return a.keepMovedFile(path, version)", "return false"},
	}},
	{"batch-moves-unrecorded-file", "internal/node/gc.TestLostFileThatOneBatchWritesAndRenamesKeepsItsEarlierVersions", []edit{
		{"replication/history/apply_files.go", "a.recordMovedExtents(file.path, file.current)", ""},
	}},
	{"format-3-prunes-rename", "internal/node/gc.TestFormat3PrunesARenameOnceEightMembersAreComplete", []edit{
		{"node/gc/early_renames.go", " && !history.HasRename(snapshot, allocation, t.renameCursor)", ""},
	}},
	{"rename-overtakes-prune", "internal/node/gc.TestRenameThatOvertakesAPruneOfFormat3ReleasesNoEarlierVersion", []edit{
		{"node/gc/collector.go", " Conditions: conditions,", ""},
	}},
	{"fetch-ignores-grant", "internal/node/node.TestReaderFetchesNoGuessableBlobFromBeforeItsGrant", []edit{
		{"node/node/read.go", "if isRefused {", "if isRefused && len(hidden) == 0 {"},
	}},
	{"prune-hides-current-blob", "internal/node/node.TestReaderFetchesNoGuessableBlobFromBeforeItsGrant", []edit{
		{"replication/history/prune.go", "a.discountSupersededExtents(file.Extents)", ""},
	}},
	{"moved-files-keep-each-other", "internal/node/gc.TestDeletionReleasesEachFormerPathOfALostFile", []edit{
		{"node/gc/format_4_moved_files.go", "moved[user].IsMoved", "user == run.path"},
	}},
	{"needed-path-keeps-no-other", "internal/node/gc.TestRenamedLostFileIsFollowedThroughALostReplacement", []edit{
		{"node/gc/format_4_moved_files.go", "append(pending, dependents[path]...)", "pending[:]"},
	}},
	{"intact-stripe-keeps-moved-file", "internal/node/gc.TestTruncationOfARenamedLostFileReleasesItsEarlierVersions", []edit{
		{"node/gc/format_4_moved_files.go", "end <= run.first || run.end <= first", "end < first"},
	}},
	{"request-expires-with-first-attempt", "internal/replication/history.TestResultOfARepetitionOutlastsItsCanceledAttempt", []edit{
		{"replication/history/summaries.go", "return record.version > version", "return false"},
	}},
	{"lost-tail-is-released", "internal/node/repair.TestTentativeBatchOfAnotherLineageIsKept", []edit{
		{"node/rebuild/release_tail.go", "restartCount <= toleratedOldDiskCount", "true"},
	}},
	{"interrupted-deletion-is-kept", "internal/node/repair.TestRolledBackTentativeBatchIsReleased", []edit{
		{"node/rebuild/release_tail.go", "len(tentative.InlineBlobs) == 0", "false"},
	}},
	{"interrupted-save-is-kept", "internal/node/repair.TestRolledBackTentativeBatchIsReleased", []edit{
		{"node/rebuild/release_tail.go", "tentative.Version > l.CertifiedVersion", "false"},
	}},
	{"unchecked-replica-releases", "internal/node/repair.TestUncheckedReplicaDeletesNoSpreadContent", []edit{
		{"node/gc/data_allocations.go", "c.repairer.ExpediteFirstCheck(owner)", "false"},
		// Either rule alone keeps the content.
		{"node/gc/range_check.go", "if len(request.Ranges) == 0 {", "if true {"},
	}},
})
