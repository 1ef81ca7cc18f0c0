//go:build !race

package mutants

const hiddenHistoryTest = "internal/node.TestMemberHidesWhatPrecedesTheGrant"

var _ = registerMutants([]mutant{
	{"read-below-the-grant", hiddenHistoryTest, []edit{{"history/answer.go", "q.query.Version < q.query.OldestVersion", "false"}}},
	{"batches-below-the-grant", hiddenHistoryTest, []edit{{"protocol/replica_read.go", " || version < request.OldestVersion", ""}}},
	{"straggler-answers-below-the-grant", hiddenHistoryTest, []edit{
		{"protocol/replica_read.go", " || reply.AnswerVersion < request.Query.OldestVersion", ""},
	}},
	{"user-recovery-waits", "internal/node.TestUserWritesAfterAnUndecidedPrune", []edit{{"node/write.go", "reply.NeedsMember", "false"}}},
	{"user-prunes", "internal/history.TestUserMayChangeOnlyFilesWithinItsGrant", []edit{{"history/rights.go", " ChangePrune,", ""}}},
})
