//go:build !race

package mutants

const stripeHedgeFile = "replication/coordinator/stripe_hedge.go"

var _ = registerMutants([]mutant{
	{"slow-member-is-asked-again", "internal/engine/transfer.TestSlowMemberIsAvoidedUntilItRecovers", []edit{
		{"replication/coordinator/stripe.go", "cmp.Compare(a.lag, b.lag)", "0"},
	}},
	{"late-fragment-is-awaited", "internal/engine/transfer.TestHungMembersDelayOnlyTheFirstStripe", []edit{
		{"replication/coordinator/stripe.go", "f.replaceLateSources(now)", ""},
	}},
	{"full-link-is-hedged", "internal/engine/transfer.TestSlownessOfAllMembersCausesNoFurtherRequest", []edit{
		{stripeHedgeFile, "lateFactor*median + ", "0*median + "},
	}},
	{"distant-range-is-hedged", "internal/engine/transfer.TestFirstRangeOfADistantClientIsNotHedged", []edit{
		{stripeHedgeFile, "firstRoundCount = 8", "firstRoundCount = 0"},
	}},
	{"closed-download-continues", "internal/engine/transfer.TestClosedDownloadSendsNoFurtherRequest", []edit{
		{"engine/transfer/download.go", "s.cancel(context.Canceled)", ""},
	}},
	{"download-ignores-rate", "internal/engine/transfer.TestSeekWaitsForAtMostTwoStripesOfReadAhead", []edit{
		{"engine/transfer/download.go", " || !d.link.HasCapacity()", ""},
	}},
	{"read-ahead-follows-one-stream", "internal/engine/content.TestReadAheadFillsTheLinkForOneAndSeveralStreams", []edit{
		{"engine/content/read_ahead.go", "maxStreamCount = 8", "maxStreamCount = 1"},
	}},
	{"run-is-read-for-each-request", "internal/node/node.TestRequestsOfOneRunShareOneDiskRead", []edit{
		{"node/node/disk_runs.go", "if read.run.HasStripe(stripe) {", "if read.run.HasStripe(stripe) && read == nil {"},
	}},
	{"run-changes-members", "internal/engine/transfer.TestMembersChangeOnlyBetweenDiskRuns", []edit{
		{"replication/coordinator/run_sources.go", "entry.slots = slots", "entry.slots = 0"},
	}},
	{"version-4-rotates", "internal/engine/transfer.TestHeadersAreOnAllMembersOnlyFromClusterVersion5", []edit{
		{"engine/staging/upload.go", "getVersion() >= 5", "getVersion() >= 4"},
	}},
	{"old-client-accepts-rotated-shard", "internal/base/erasure.TestOnlyAnUnrotatedFragmentHasTheChecksumOfItsSlot", []edit{
		{"base/erasure/fragment.go", "byte(getShardIndex(blob, slot))", "byte(slot)"},
	}},
	{"piece-of-damaged-fragment", "internal/base/erasure.TestPieceIsBoundToItsAddressAndBytes", []edit{
		{"base/erasure/piece.go", "if !Verify(address.Blob, address.Stripe, address.Slot, fragment) {", "if fragment == nil {"},
	}},
})
