//go:build !race

package mutants

const (
	acceptCheckFile      = "replication/coordinator/accept_check.go"
	receiptsFile         = "engine/staging/receipts.go"
	outdatedReceiptsTest = "internal/engine/staging.TestOutdatedReceiptsDoNotLetLostContentReplaceAFile"
)

// The rules of journal/frames-in-two-rounds.md and journal/piece-checksums.md.
var _ = registerMutants([]mutant{
	{"acceptors-count-as-holders", "internal/engine/staging.TestStripeThatAnAcceptorHasLostIsRebuiltBeforeTheAcknowledgement", []edit{
		{acceptCheckFile, "if replies[0].IsHeld(item) {", "if true {"},
	}},
	{"unconfirmed-accept-is-acknowledged", simulatorTest, []edit{{stagedCommitFile, " && !w.attempt.IsConfirmed:", " && false:"}}},
	{"append-is-unconfirmed", "internal/engine/staging.TestAppendRebuildsTheStripesOfItsFileThatHaveSixHolders", []edit{
		{acceptCheckFile, "if s.AcceptChecks.Shared {", "if false {"},
	}},
	{"owner-confirms-spread-content", "internal/engine/staging.TestMembersOfAnOwnerDoNotConfirmSpreadContent", []edit{
		{inventoryFile, "LocationCount == 0", "LocationCount >= 0"},
	}},
	{"old-receipts-permit-a-submission", outdatedReceiptsTest, []edit{{receiptsFile, "> maxReceiptAge", "< 0"}}},
	{"receipts-of-another-epoch-count", outdatedReceiptsTest, []edit{{receiptsFile, " || received.epoch != group.Epoch", ""}}},
	{"base-omits-undecided-kept-batches", "TestBaseIncludesAcknowledgedBatchesThatARecoveryHasYetToDecide", []edit{
		{"replication/coordinator/base.go", "decidedVersion >= e.recovered.lastVersion", "true"},
	}},
	{"piece-is-unverified", "internal/node/node.TestDamagedPieceIsRebuiltForTheReaderAndReplaced", []edit{
		{"base/erasure/pieces.go", "if pieces>>index&1 == 0 {", "if true {"},
	}},
})
