//go:build !race

package mutants

const hiddenHistoryTest = "internal/node/node.TestMemberHidesWhatPrecedesTheGrant"

var _ = registerMutants([]mutant{
	{"read-below-the-grant", hiddenHistoryTest, []edit{{"replication/history/answer.go", "q.query.Version < q.query.OldestVersion", "false"}}},
	{"batches-below-the-grant", hiddenHistoryTest, []edit{{"replication/replica/read.go", " || version < request.OldestVersion", ""}}},
	{"straggler-answers-below-the-grant", hiddenHistoryTest, []edit{
		{"replication/replica/read.go", " || reply.AnswerVersion < request.Query.OldestVersion", ""},
	}},
	{
		"user-recovery-waits", "internal/node/node.TestUserWritesAfterAnUndecidedPrune", []edit{
			{"node/node/write.go", "reply.NeedsMember", "false"},
		},
	},
	{
		"user-prunes", "internal/replication/history.TestUserMayChangeOnlyFilesWithinItsGrant", []edit{
			{"replication/history/rights.go", "case ChangePut,", "case ChangePrune, ChangePut,"},
		},
	},
})
