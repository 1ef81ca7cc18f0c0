//go:build !race

package mutants

const (
	lossProofFile    = "node/rebuild/loss_proof.go"
	groupStatusFile  = "controlplane/health/status_groups.go"
	reachabilityFile = "controlplane/health/reachability.go"
	healthTest       = "internal/controlplane/health.TestHealthFollowsWhatUsersExperience"
	removedTest      = "internal/node/repair.TestLostFileIsNamedOnceItsHoldersAreRemoved"
)

// The rules of journal/health-model.md.
var _ = registerMutants([]mutant{
	{"loss-without-catch-up", "internal/node/repair.TestReleasedFileIsNotNamedByAMemberThatLags", []edit{
		{lossProofFile, " || header.State.Head.Version < p.requiredVersion", ""},
	}},
	{"exit-between-polls-unnoticed", "internal/controlplane/server.TestGatewayThatExitsBetweenHeartbeatsIsDownBeforeTheirTimeout", []edit{
		{"controlplane/health/liveness.go", "connectionState == http.StateClosed", "false"},
	}},
	{"loss-proven-by-non-members", "internal/node/repair.TestNodesThatLeftTheGroupProveNoLoss", []edit{
		{lossProofFile, "suspect.possible|p.silent", "suspect.possible"},
	}},
	{"loss-ignores-incoming-node", "internal/node/repair.TestFragmentOnAnIncomingNodeIsNotLost", []edit{
		{"node/rebuild/rebuild_fetch.go", "group.Incoming.Node != 0 && group.Incoming.Node != r.Node", "false"},
	}},
	{"removed-node-may-return", removedTest, []edit{{lossProofFile, "r.Catalog.IsRemoved(holder.Node)", "false"}}},
	{"too-few-sources-prove-nothing", removedTest, []edit{{"node/rebuild/rebuild_fetch.go", "reachable != 0 && ", "false && "}}},
	{"scrub-trusts-earlier-stall", "internal/node/repair.TestScrubEndsOnlyOnceALostFileIsNamed", []edit{
		{"node/scrub/scrub.go", "s.rebuilder.InvalidateStalls()", ""},
	}},
	{"member-writes-are-not-load", "internal/node/repair.TestWritesThatAMemberCoordinatesThrottleRepair", []edit{
		{"node/node/write.go", "hasOperations(reply) && ", "false && "},
	}},
	{"unreachable-node-takes-over", "internal/controlplane/membership.TestUnreachableNodeDoesNotTakeOver", []edit{
		{"controlplane/membership/handover.go", " && !s.Unreachable[group.Incoming.Node]", ""},
	}},
	{"restore-revives-a-grant", "internal/controlplane/recovery.TestOnlyALaterReductionWithdrawsGrants", []edit{
		{mergeFile, "mergeReductionCount(t, id, count)", "mergeReductionCount(t, id, min(count, 0))"},
	}},
	{"full-member-is-writable", healthTest, []edit{
		{groupStatusFile, "summary.Voting&^b.View.SelectSlots(group, b.isFull)", "summary.Voting"},
	}},
	{"dead-address-is-reachable", healthTest, []edit{{reachabilityFile, "len(r.failures[id]) > 0 && !r.isReached[id]", "false"}}},
	{"one-failed-probe-isolates", healthTest, []edit{{reachabilityFile, "> 0 && !r.isReached[id]", "> 0"}}},
	{"mass-outage-counts-nodes", "internal/controlplane/health.TestMassOutageCountsOneFailureDomainAsOneFailure", []edit{
		{"controlplane/state/topology.go", "len(nodeCounts) > 1 && ", "false && "},
	}},
})
