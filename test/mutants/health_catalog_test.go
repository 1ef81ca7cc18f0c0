//go:build !race

package mutants

const (
	lossProofFile    = "repair/loss_proof.go"
	groupStatusFile  = "controller/status_groups.go"
	reachabilityFile = "controller/reachability.go"
	healthTest       = "internal/controller.TestHealthFollowsWhatUsersExperience"
	removedTest      = "internal/repair.TestLostFileIsNamedOnceItsHoldersAreRemoved"
)

// The rules of journal/health-model.md.
var _ = registerMutants([]mutant{
	{"loss-without-catch-up", "internal/repair.TestReleasedFileIsNotNamedByAMemberThatLags", []edit{
		{lossProofFile, " || header.State.Head.Version < p.requiredVersion", ""},
	}},
	{"loss-proven-by-non-members", "internal/repair.TestNodesThatLeftTheGroupProveNoLoss", []edit{
		{lossProofFile, "suspect.possible|p.silent", "suspect.possible"},
	}},
	{"loss-ignores-incoming-node", "internal/repair.TestFragmentOnAnIncomingNodeIsNotLost", []edit{
		{"repair/rebuild_fetch.go", "group.Incoming.Node != 0 && group.Incoming.Node != r.Node", "false"},
	}},
	{"removed-node-may-return", removedTest, []edit{{lossProofFile, "r.Catalog.IsRemoved(holder.Node)", "false"}}},
	{"too-few-sources-prove-nothing", removedTest, []edit{{"repair/rebuild_fetch.go", "reachable != 0 && ", "false && "}}},
	{"scrub-trusts-earlier-stall", "internal/repair.TestScrubEndsOnlyOnceALostFileIsNamed", []edit{
		{"repair/scrub.go", "r.invalidateStalls()", ""},
	}},
	{"member-writes-are-not-load", "internal/repair.TestWritesThatAMemberCoordinatesThrottleRepair", []edit{
		{"node/write.go", "hasOperations(reply) && ", "false && "},
	}},
	{"full-member-is-writable", healthTest, []edit{{groupStatusFile, "summary.voting &^ full", "summary.voting"}}},
	{"dead-address-is-reachable", healthTest, []edit{{reachabilityFile, "len(r.failures[id]) > 0 && !r.isReached[id]", "false"}}},
	{"one-failed-probe-isolates", healthTest, []edit{{reachabilityFile, "> 0 && !r.isReached[id]", "> 0"}}},
	{"mass-outage-counts-nodes", "internal/controller.TestMassOutageCountsOneFailureDomainAsOneFailure", []edit{
		{"controller/topology.go", "len(nodeCounts) > 1 && ", "false && "},
	}},
})
