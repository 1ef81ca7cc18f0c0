//go:build !race

package mutants

const (
	routerChoiceFile = "engine/router/choice.go"
	routerHomeFile   = "engine/router/home.go"
	routerRemoteFile = "engine/router/remote.go"
	routerWriteFile  = "engine/router/write.go"

	routerTests   = "internal/engine/router."
	scenarioTests = "internal/testing/sim."
)

var _ = registerMutants([]mutant{
	// A write applies at most once, and a definite error is true.
	{"router-ignores-repeated-copy", simulatorTest, []edit{{routerHomeFile, "s.IsRepeated()", "false"}}},
	{"router-refreshes-known-version", simulatorTest, []edit{{routerWriteFile, "if !w.hasUnresolvedCopy {", "if true {"}}},
	{"router-leaves-known-version-open", simulatorTest, []edit{
		{routerWriteFile, "s.KnownVersionFixed = w.hasUnresolvedCopy", "s.KnownVersionFixed = false"},
	}},
	{"router-forgets-earlier-copy", simulatorTest, []edit{
		{routerWriteFile, "w.hasUnresolvedCopy || ended.HasUnresolvedCopy", "ended.HasUnresolvedCopy"},
	}},
	{"router-repeats-stale-copy", simulatorTest, []edit{{routerWriteFile, "case isStale && w.hasUnresolvedCopy:", "case false:"}}},
	{"home-hides-exposed-copy", simulatorTest, []edit{{routerHomeFile, "s.MayBeApplied()", "false"}}},
	{"bypassed-copy-is-resolved", simulatorTest, []edit{{routerRemoteFile, "errBypassed, HasUnresolvedCopy: true", "errBypassed"}}},
	{"lost-reply-is-resolved", simulatorTest, []edit{{routerRemoteFile, "!errors.Is(err, wire.ErrNotSent)", "false"}}},
	{"canceled-copy-is-resolved", simulatorTest, []edit{{routerRemoteFile, "w.cancelCause, HasUnresolvedCopy: true", "w.cancelCause"}}},
	{"late-reply-ends-another-attempt", simulatorTest, []edit{
		{routerRemoteFile, "wire.Attempt) {\n\tif a.isEnded {", "wire.Attempt) {\n\tif false {"},
	}},

	// A write that moves keeps its beginning.
	{"home-ignores-the-age", simulatorTest, []edit{{"engine/router/home_clock.go", " - request.Age", ""}}},
	{"new-id-drops-start-time", simulatorTest, []edit{{routerWriteFile, "s.InitStartTime(w.startedAt)", ""}}},
	{"new-id-drops-base-version", "internal/engine/router.TestRepeatedWriteKeepsItsStartTimeAndBaseVersion", []edit{
		{routerWriteFile, ", BaseVersionFixed: s.BaseVersionFixed}", "}"},
	}},

	// A write succeeds if its origin has a quorum, and otherwise ends in time.
	{"silent-home-keeps-write", simulatorTest, []edit{
		{routerRemoteFile, "case isSilent || a.peer.isSuspected():", "case isSilent && false:"},
	}},
	{"silent-connection-keeps-write", simulatorTest, []edit{
		{routerRemoteFile, "r.getHealth(a.home) == wire.HealthSilent:", "false:"},
	}},
	{"origin-never-tries-itself", simulatorTest, []edit{
		{routerChoiceFile, "|| isLastAttempt", "|| isLastAttempt && false"},
	}},
	{"second-home-waits-for-members", routerTests + "TestOnlyTheLastAttemptWaitsForSilentMembers", []edit{
		{routerWriteFile, "= w.mayTryAnotherCoordinator(chosen.home)", "= w.quorumFailureCount == 0"},
	}},
	{"attempt-ignores-deadline", simulatorTest, []edit{
		{routerWriteFile, "s.Timeout, s.Displaced = w.getTimeout(now),", "s.Timeout, s.Displaced = 0,"},
	}},
	{"home-never-gives-up", scenarioTests + "TestWriteOfAnEndlesslyPreemptedHomeEndsInTime", []edit{
		{routerHomeFile, "homePreemptionLimit = 3", "homePreemptionLimit = 0"},
	}},
	{"held-minority-blocks-contender", "internal/node/node.TestContenderBesideADownMemberLearnsThatTheHolderHasWon", []edit{
		{prepareFile, "hasEnoughReplies && c.isBlockedByHeldMinority(t)", "false"},
	}},

	// Homes do not duel, and an overload does not cascade.
	{"members-hold-no-ballot", scenarioTests + "TestHomesWithDifferentMapsDoNotDuel", []edit{
		{"node/node/holder.go", "return request.YieldsToHolder && isOtherHome", "return false && isOtherHome"},
		{"node/node/holder.go", "return request.YieldsToHolder && request.Home", "return false && request.Home"},
	}},
	{"hold-ignores-rounds", "internal/node/node.TestGoClientDoesNotPreemptHolderWithinSlowRound", []edit{
		{"node/node/holder.go", "(h.isInRound(hasTail) &&", "(false &&"},
	}},
	{"lost-ballot-counts-against-deadline", routerTests + "TestLostBallotsDoNotEndWriteBesideAQuorum", []edit{
		{routerWriteFile, "hasReachedQuorum := isUnconfirmed ||", "hasReachedQuorum := false ||"},
	}},
	{"partitioned-gateways-displace", scenarioTests + "TestHomesThatCannotReachEachOtherDoNotDuel", []edit{
		{routerChoiceFile, "hint != nil && hint.wasSuspected", "false && hint.wasSuspected"},
	}},
	{"delay-has-an-absolute-limit", scenarioTests + "TestOverloadOfAllGatewaysMovesFewBallots", []edit{
		{routerChoiceFile, "delay < starvedFactor*nextDelay", "delay+nextDelay < 0"},
	}},
	{"delay-is-compared-with-all-homes", scenarioTests + "TestOverloadOfHalfTheGatewaysDoesNotCascade", []edit{
		{routerChoiceFile, "return r.avoidStarvedHome(chosen, home, now)", `
			if moved := r.avoidStarvedHome(chosen, home, now); moved != chosen {
				return moved
			}`},
	}},
	{"any-delay-moves-writes", scenarioTests + "TestSmallDelaysMoveFewBallots", []edit{
		{routerChoiceFile, "delay < minStarvedDelay", "delay == 0"},
	}},
})
