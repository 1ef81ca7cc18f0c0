//go:build !race

package mutants

const hiddenHistoryTest = "internal/node/node.TestMemberHidesWhatPrecedesTheGrant"

var _ = registerMutants([]mutant{
	{"read-below-the-grant", hiddenHistoryTest, []edit{{"replication/history/answer.go", "q.query.Version < q.query.OldestVersion", "false"}}},
	{"batches-below-the-grant", hiddenHistoryTest, []edit{{"replication/replica/read.go", " || version < request.OldestVersion", ""}}},
	{"pattern-reaches-earlier-versions", "internal/controlplane/api.TestPatternReachesOnlyChosenNamesAndLaterVersions", []edit{
		{"controlplane/api/permission.go", "entry.ID.Serial > grant.LastSerial", "true"},
	}},
	{"returned-node-keeps-its-vote", "internal/controlplane/membership.TestFormerMemberTakesItsSlotBackByAHandover", []edit{
		{"controlplane/membership/maintenance.go", "s.startCopy(group, former)", "group.Members[former.Slot].Node = former.Node"},
	}},
	{"role-passes-for-a-key", "internal/controlplane/api.TestChangeOfARoleCostsOneLookupForAllItsKeys", []edit{
		{"base/security/access_key.go", "strings.HasPrefix(id, roleIDPrefix)", "strings.HasPrefix(id, `-`)"},
	}},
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
