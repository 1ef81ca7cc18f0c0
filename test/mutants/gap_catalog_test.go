//go:build !race

package mutants

const (
	suffixFile   = "replication/replica/suffix.go"
	assemblyTest = "TestSixMembersAssembleTheHistoryFromBothSidesOfAGap"
)

var _ = registerMutants([]mutant{
	{"gap-is-never-allowed", "TestStragglersVoteBeforeTheirCatchUp", []edit{{suffixFile, "request.AllowsGap &&", "false &&"}}},
	{"gap-opens-at-undecided-parent", simulatorTest, []edit{{suffixFile, " && parent.Version <= request.Decided.Version", ""}}},
	{"gap-hides-decided-version", "TestStragglersVoteBeforeTheirCatchUp", []edit{
		{"replication/replica/read.go", "Promised, Committed: r.header.GetDecided()", "Promised, Committed: r.GetCommitted()"},
	}},
	{"gap-is-not-announced", assemblyTest, []edit{{"node/catchup/gap.go", "{suffix.Parent, suffix.Decided}", "{suffix.Decided}"}}},
})
