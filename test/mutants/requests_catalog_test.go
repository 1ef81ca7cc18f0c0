//go:build !race

package mutants

const (
	requestsFile   = "replication/history/requests.go"
	attemptsTest   = "internal/replication/history.TestRandomAttemptsApplyOnceAndNeverAfterTheirCancellation"
	repetitionTest = "internal/replication/history.TestRepetitionGetsTheFirstResultAlsoAfterAPrune"
)

var _ = registerMutants([]mutant{
	// All attempts of a call are one write.
	{"applied-request-is-not-recorded", attemptsTest, []edit{{requestsFile, "return status == StatusOK || ", "return "}}},
	{"canceled-attempt-applies", attemptsTest, []edit{{requestsFile, "Attempt <= record.attempt", "Attempt < record.attempt"}}},
	{"repetition-ignores-conflict", "internal/replication/history.TestRepetitionKeepsAConflictUnlessOnlyItsAttemptWasChecked", []edit{
		{requestsFile, " && (a.state.Settings.LastWriterWins || len(o.Conditions) > 0)", ""},
	}},
	{"prune-forgets-results", repetitionTest, []edit{{"replication/history/summaries.go", "> int64(ResultLifetime)", ">= 0"}}},
})
