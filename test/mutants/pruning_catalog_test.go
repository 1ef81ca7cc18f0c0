//go:build !race

package mutants

const absentMembersTest = "internal/testing/sim.TestPrunesBesideAbsentMembers"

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
	{"full-member-discards-referenced-blob", "internal/node/gc.TestPassedMemberFreesPrunedFragments", []edit{
		{"replication/replica/passed.go", "!HasAnyFragment(reader, allocation, blob) && ", ""},
	}},
	{"another-history-reports-release", "internal/node/gc.TestOnlyAMemberWithTheSendersHistoryReportsAReleasedBlob", []edit{
		{"node/gc/passed_members.go", "ballot != request.Ballot", "ballot.Epoch == 0"},
	}},
})
