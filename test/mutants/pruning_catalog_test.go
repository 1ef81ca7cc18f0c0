//go:build !race

package mutants

const (
	pinnedMovedFileTest    = "internal/node/gc.TestDeletedSnapshotKeepsTheEarlierVersionOfAPinnedRenamedFileOnSevenMembers"
	secondRenameTest       = "internal/node/gc.TestSecondRenameFromTheFormerPathOfALostFileReleasesNoEarlierVersion"
	formerPathDeletionTest = "internal/node/gc.TestDeletionAtTheFormerPathOfALostFileReleasesNoEarlierVersion"
	absentMembersTest      = "internal/testing/sim.TestPrunesBesideAbsentMembers"
	pinnedRenameTest       = "internal/node/gc.TestDeletedSnapshotKeepsTheLastReadableVersionOfARenamedFile"
)

const pruningModelTest = "test/model/pruning.TestNoVersionIsReleasedEarlyOrKeptForGood"

const replacedRenameTest = "internal/node/gc.TestDeletedSnapshotKeepsTheLastReadableVersionOfAReplacedRenamedFile"

var _ = registerMutants([]mutant{
	{"prune-before-replication", absentMembersTest, []edit{{"node/gc/prune.go", "header.MissingFragments == 0", "true"}}},
	{"prune-counts-lagging-members", absentMembersTest, []edit{{"node/gc/prune.go", " && reply.Committed >= request.Version", ""}}},
	{"release-with-seven-fragments", absentMembersTest, []edit{
		{"node/gc/kept_files.go", "holders.current.confirmed < SuccessorQuorum", "holders.current.confirmed < cluster.WriteQuorum"},
	}},
	{"release-counts-silent-members", absentMembersTest, []edit{
		{"node/gc/kept_files.go", "holders.current.confirmed < SuccessorQuorum", "holders.current.possible < SuccessorQuorum"},
	}},
	{"prune-takes-logged-rename-for-deletion", absentMembersTest, []edit{
		{"replication/history/prune.go", "case a.hasRenamedSuccessor(path, version):", "case false:"},
	}},
	{"release-ignores-renamed-successor", absentMembersTest, []edit{
		{"node/gc/kept_files.go", "holders.renamed.confirmed < SuccessorQuorum", "false"},
	}},
	{"log-omits-file-of-the-same-batch", pruningModelTest, []edit{
		{"replication/history/rename_log.go", " || a.hasPredecessor(rename, a.version)", ""},
	}},
	{"arrival-retains-no-departure", pruningModelTest, []edit{
		{"replication/history/rename_log.go", "renamePosition{version: firstVersion}\n", "rename.position\n"},
	}},
	{"trim-ignores-pinned-files", pruningModelTest, []edit{
		{"replication/history/rename_log.go", "a.state.KeptFileCount+a.state.Snapshots.FileCount > 0", "a.state.KeptFileCount > 0"},
	}},
	{"trim-forgets-remaining-paths", pruningModelTest, []edit{
		{"replication/history/rename_log.go", "makeTrimQueueKey(path), true,", "makeTrimQueueKey(path), false,"},
	}},
	{"renames-of-a-batch-have-no-order", pruningModelTest, []edit{
		{"replication/history/apply_files.go", "uint32(len(a.pathWrites))", "0"},
	}},
	{"run-spans-a-pinned-file-with-another-successor", "internal/replication/history.TestRunEndsBeforeAPinnedFileWithAnotherSuccessor", []edit{
		{"replication/history/kept_runs.go", "!isRenamed || rename.position.version >= version", "!isRenamed || rename.position.version > 0"},
	}},
	{"deleted-backup-ends-the-search", "internal/node/gc.TestPinnedVersionIsFollowedThroughManySavesAndRenames", []edit{
		{"replication/history/successors.go", `destination == "" {`, "false {"},
	}},
	{"upgrade-drops-the-rule-of-format-4", "internal/node/gc.TestRenameOfFormat4KeepsItsRuleAfterTheUpgrade", []edit{
		{"replication/history/applier.go", "= parent.LastDeleteVersion", "= 0"},
	}},
	{"prune-drops-records-of-absent-member", "internal/node/gc.TestAbsentMemberNeedsNoStateTransfer", []edit{
		{"node/gc/prune.go", "len(replies) < cluster.MemberCount", "false"},
	}},
	{"pinned-file-outlasts-rename", pinnedRenameTest, []edit{
		{"replication/history/prune.go", "a.preserveRename(path, version, isPinned)", ""},
	}},
	{"pinned-moved-file-records-no-rename", pinnedMovedFileTest, []edit{
		{"replication/history/prune.go", "a.preserveRename(path, version, isPinned)", "a.preserveRename(path, version, false)"},
	}},
	{"release-ignores-replacement", replacedRenameTest, []edit{
		{"replication/history/kept_runs.go", "r.Renamed, r.Replacement,", "r.Renamed, nil,"},
	}},
	{"release-ignores-former-files", "internal/node/gc.TestNewFileAtTheFormerPathOfALostFileReleasesNoEarlierVersion", []edit{
		{"replication/history/kept_runs.go", "r.Replacement, r.Former}", "r.Replacement, nil}"},
	}},
	{"absent-path-has-no-former-files", secondRenameTest, []edit{
		{"replication/history/format_4_successors.go", "f.findFormerFiles(path, nil)", "nil"},
	}},
	{"unconfirmed-last-file-hides-former-files", secondRenameTest, []edit{
		{"node/gc/format_4_moved_files.go", "former.confirmed < cluster.DataCount", "former.confirmed < 0"},
	}},
	{"former-file-starts-timeout-of-last-file", "internal/node/gc.TestReleasedContentOfAFormerFileStartsNoLostFileTimeout", []edit{
		{"node/gc/format_4_moved_files.go", "last.unconfirmed = slices", "last.holderCounts, last.unconfirmed = former.holderCounts, slices"},
	}},
	{"readable-former-files-delay-deletion", "internal/node/gc.TestDeletionOfTheLastRenamedFileFreesSpaceWithoutThreeMembers", []edit{
		{"node/gc/format_4_moved_files.go", "former.confirmed < cluster.DataCount", "former.confirmed < SuccessorQuorum"},
	}},
	{"deleted-path-has-no-former-files", formerPathDeletionTest, []edit{
		{"replication/history/format_4_successors.go", "f.findFormerFiles(path, &File{Version: latestVersion})", "nil"},
	}},
	{"prune-judges-only-the-last-file", formerPathDeletionTest, []edit{
		{"replication/history/format_4_moved_files.go", "append(candidates, last), a.mayBeRenamed", "[][]byte{last}, a.mayBeRenamed"},
	}},
	{"deleted-file-counts-as-former", "internal/node/gc.TestDeletedFileIsNoFormerFile", []edit{
		{"replication/history/format_4_successors.go", "IsBlobShared(f.reader, f.keys.allocation, extent.Blob.ID)", "true"},
	}},
	{"moved-file-counts-as-replacement", "internal/node/gc.TestDeletedSnapshotKeepsNoUnchangedRenamedFileWithoutThreeMembers", []edit{
		{"replication/history/format_4_successors.go", "!slices.Equal(file.Extents, movedExtents)", "len(movedExtents) >= 0"},
	}},
	{"prune-ignores-replacement", replacedRenameTest, []edit{
		{"replication/history/format_4_moved_files.go", " || a.hasReplacement(old)", ""},
	}},
	{"format-3-batch-moves-unrecorded-file", "internal/node/gc.TestFormat3BatchThatWritesAndRenamesALostFileKeepsItsEarlierVersion", []edit{
		{"replication/history/format_4_successors.go", "target.path != path", "false"},
	}},
	{"full-member-discards-referenced-blob", "internal/node/gc.TestPassedMemberFreesPrunedFragments", []edit{
		{"replication/replica/passed.go", "!HasAnyFragment(reader, allocation, blob) && ", ""},
	}},
	{"another-history-reports-release", "internal/node/gc.TestOnlyAMemberWithTheSendersHistoryReportsAReleasedBlob", []edit{
		{"node/gc/passed_members.go", "ballot != request.Ballot", "ballot.Epoch == 0"},
	}},
})
