//go:build !race

package mutants

const (
	stagedCommitFile   = "engine/staging/commit.go"
	receiptsFile       = "engine/staging/receipts.go"
	sharedContentFile  = "engine/staging/shared_content.go"
	writeConfirmerFile = "engine/staging/confirmation.go"
)

// The rules of journal/staging.md. The simulator's check of each acknowledgement finds all but the last two in its first schedules.
var _ = registerMutants([]mutant{
	{"stage-receipts-confirm", simulatorTest, []edit{{stagedCommitFile, "isApplied && w.overlapped != nil", "false"}}},
	{"seven-receipts-begin-the-attempt", simulatorTest, []edit{{receiptsFile, "cluster.MemberCount - 1", "cluster.WriteQuorum"}}},
	{"old-receipts-begin-the-attempt", simulatorTest, []edit{{receiptsFile, "= time.Second", "= time.Hour"}}},
	{"earlier-attempt-confirms", simulatorTest, []edit{
		{writeConfirmerFile, "c.events.Run(c.checkContent)", `
		if submission.ConfirmedEpoch == w.env.Directory.GetGroup(w.Allocation.Group).Epoch {
			c.cancelCheck = func() {}
			done(nil)
		} else {
			c.events.Run(c.checkContent)
		}`},
	}},
	{"six-members-confirm-shared-content", simulatorTest, []edit{
		{stripeCheckFile, "r.holders[item].Count() >= cluster.WriteQuorum",
			"r.holders[item].Count() >= cluster.WriteQuorum || len(k.request.Ranges) == 0 && r.holders[item].Count() == cluster.DataCount"},
	}},
	{"last-stripe-is-unchecked", simulatorTest, []edit{{confirmationFile, "Count: end - first,", "Count: max(end-first-1, 1),"}}},
	{"copy-is-unconfirmed", simulatorTest, []edit{{"replication/history/written_paths.go", "ChangeCopy, ", ""}}},
	{"completion-is-unconfirmed", simulatorTest, []edit{{"replication/history/written_paths.go", "ChangeCompleteUpload, ", ""}}},
	{"parts-are-not-looked-up", simulatorTest, []edit{{sharedContentFile, "; isListed {", "; !isListed {"}}},
	{"restore-is-not-looked-up", simulatorTest, []edit{
		{sharedContentFile, "c.addLookup(makePastQuery(change.Path, change.Version), c.addFile)", ""},
	}},
	{"copy-follows-a-rename", simulatorTest, []edit{
		{sharedContentFile, "c.operation.Conditions = append(c.operation.Conditions, condition)", ""},
	}},
	{"repeated-copy-confirms-the-new-source",
		"internal/engine/staging.TestEarlierAttemptOfACopyWithAChangedSourceNeedsItsOwnConfirmation", []edit{
			{stagedCommitFile, " && w.hasNewSource:", " && false:"},
		}},
	{"repeated-completion-confirms-any-file", "internal/engine/staging.TestCompletionOfAnAbsentUploadConfirmsOnlyItsOwnFile", []edit{
		{sharedContentFile, " && answer.File.ETag == history.GetMultipartETag(change.Parts)", ""},
	}},
})
