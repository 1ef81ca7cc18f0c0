//go:build !race

package mutants

const (
	pinnedMovedFileTest    = "internal/node/gc.TestDeletedSnapshotKeepsTheEarlierVersionOfAPinnedRenamedFileOnSevenMembers"
	secondRenameTest       = "internal/node/gc.TestSecondRenameFromTheFormerPathOfALostFileReleasesNoEarlierVersion"
	formerPathDeletionTest = "internal/node/gc.TestDeletionAtTheFormerPathOfALostFileReleasesNoEarlierVersion"
	absentMembersTest      = "internal/testing/sim.TestPrunesBesideAbsentMembers"
	pinnedRenameTest       = "internal/node/gc.TestDeletedSnapshotKeepsTheLastReadableVersionOfARenamedFile"
)

const replacedRenameTest = "internal/node/gc.TestDeletedSnapshotKeepsTheLastReadableVersionOfAReplacedRenamedFile"

var _ = registerMutants([]mutant{
	{"prune-before-replication", absentMembersTest, []edit{{"node/gc/prune.go", "header.MissingFragments == 0", "true"}}},
	{"prune-counts-lagging-members", absentMembersTest, []edit{{"node/gc/prune.go", " && reply.Committed >= request.Version", ""}}},
	{"release-with-seven-fragments", absentMembersTest, []edit{
		{"node/gc/kept_files.go", "counts.confirmed >= SuccessorQuorum", "counts.confirmed >= cluster.WriteQuorum"},
	}},
	{"release-counts-silent-members", absentMembersTest, []edit{
		{"node/gc/kept_files.go", "counts.confirmed >= SuccessorQuorum", "counts.possible >= SuccessorQuorum"},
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
		{"node/gc/holders.go", "h.addFile(kept.Replacement)", "h.addFile(nil)"},
	}},
	{"release-ignores-former-files", "internal/node/gc.TestNewFileAtTheFormerPathOfALostFileReleasesNoEarlierVersion", []edit{
		{"node/gc/holders.go", "h.addFile(kept.Former)", "h.addFile(nil)"},
	}},
	{"absent-path-has-no-former-files", secondRenameTest, []edit{
		{"replication/history/successors.go", "f.findFormerFiles(path, nil)", "nil"},
	}},
	{"unconfirmed-last-file-hides-former-files", secondRenameTest, []edit{
		{"node/gc/kept_files.go", "former.confirmed < cluster.DataCount", "former.confirmed < 0"},
	}},
	{"former-file-starts-timeout-of-last-file", "internal/node/gc.TestReleasedContentOfAFormerFileStartsNoLostFileTimeout", []edit{
		{"node/gc/kept_files.go", "entry.unconfirmed = slices.Concat(", "entry.counts, entry.unconfirmed = former, slices.Concat("},
	}},
	{"readable-former-files-delay-deletion", "internal/node/gc.TestDeletionOfTheLastRenamedFileFreesSpaceWithoutThreeMembers", []edit{
		{"node/gc/kept_files.go", "former.confirmed < cluster.DataCount", "former.confirmed < SuccessorQuorum"},
	}},
	{"deleted-path-has-no-former-files", formerPathDeletionTest, []edit{
		{"replication/history/successors.go", "f.findFormerFiles(path, &File{Version: latestVersion})", "nil"},
	}},
	{"prune-judges-only-the-last-file", formerPathDeletionTest, []edit{
		{"replication/history/moved_files.go", "append(candidates, last), a.mayBeRenamed", "[][]byte{last}, a.mayBeRenamed"},
	}},
	{"deleted-file-counts-as-former", "internal/node/gc.TestDeletedFileIsNoFormerFile", []edit{
		{"replication/history/successors.go", "IsBlobShared(f.reader, f.keys.allocation, extent.Blob.ID)", "true"},
	}},
	{"moved-file-counts-as-replacement", "internal/node/gc.TestDeletedSnapshotKeepsNoUnchangedRenamedFileWithoutThreeMembers", []edit{
		{"replication/history/successors.go", "!slices.Equal(file.Extents, movedExtents)", "len(movedExtents) >= 0"},
	}},
	{"prune-ignores-replacement", replacedRenameTest, []edit{
		{"replication/history/moved_files.go", " || a.hasReplacement(old)", ""},
	}},
	{"format-3-batch-moves-unrecorded-file", "internal/node/gc.TestFormat3BatchThatWritesAndRenamesALostFileKeepsItsEarlierVersion", []edit{
		{"replication/history/successors.go", "target.path != path", "false"},
	}},
	{"full-member-discards-referenced-blob", "internal/node/gc.TestPassedMemberFreesPrunedFragments", []edit{
		{"replication/replica/passed.go", "!HasAnyFragment(reader, allocation, blob) && ", ""},
	}},
	{"another-history-reports-release", "internal/node/gc.TestOnlyAMemberWithTheSendersHistoryReportsAReleasedBlob", []edit{
		{"node/gc/passed_members.go", "ballot != request.Ballot", "ballot.Epoch == 0"},
	}},
})
