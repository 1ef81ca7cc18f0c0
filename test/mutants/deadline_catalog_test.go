//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"request-deadline-not-shared", "internal/engine.TestCallsOfOneRequestShareItsDeadline", []edit{
		{"engine/handle.go", "h.requestDeadline != nil", "false"},
	}},
	{"stall-not-counted", "internal/engine/deadline.TestOnlyRecentStallsCount", []edit{
		{"engine/deadline/deadline.go", "return now + Timeout - d.waitDuration", "return now + Timeout"},
	}},
	{"homes-have-no-rank", "internal/node/node.TestHighestHomeWinsSplitPromisesAtOnce", []edit{
		{"node/node/holder.go", "(isEstablished || !outranks)", "(true || isEstablished)"},
	}},
	{"six-members-prolong-a-decision", "internal/replication/coordinator.TestSixMembersDoNotProlongTheWaitForADecision", []edit{
		{"replication/coordinator/read.go", "return min(progressAt, FindQuorumContact(env, r.group.ID))", "return progressAt"},
	}},
	{"reader-ignores-slow-rounds", "internal/replication/coordinator.TestReadWaitsForAWriterWithSlowRounds", []edit{
		{"replication/coordinator/read_recovery.go", "writerRoundCount*roundTime+", ""},
	}},
	{"read-timeout-ignores-slow-rounds", "internal/replication/coordinator.TestReadOutlastsItsRecoveryWithSlowRounds", []edit{
		{"replication/coordinator/read.go", "slowRoundCount*r.roundTime", "0"},
	}},
	{"replaced-connection-ends-download", "internal/replication/coordinator.TestStripeIsRequestedAgainAfterItsConnectionsAreReplaced", []edit{
		{"replication/coordinator/stripe.go", "!errors.Is(err, wire.ErrConnectionReplaced)", "!errors.Is(err, nil)"},
	}},
	{"input-pauses-without-notice", "internal/transport/rpc.TestServerAnnouncesEachPauseOfItsInput", []edit{
		{"transport/rpc/server_connection.go", "announcedCount != c.activeCount", "announcedCount < c.activeCount"},
	}},
	{"prune-uses-an-idle-ballot", "internal/replication/coordinator.TestPruneWithoutAQuorumLeavesListingsReadable", []edit{
		{idleBallotFile, "s.Operation.Author == history.CollectorAuthor", "false"},
	}},
	{"read-ignores-deadline", "internal/engine/router.TestShortReadsDoNotDelayRefusal", []edit{
		{"replication/coordinator/read.go", "return options.Deadline != 0 &&", "return false &&"},
	}},
	{"contact-extends-no-deadline", "internal/engine/router.TestReadsOutlastTheTimeoutBesideAWriteQuorum", []edit{
		{"replication/coordinator/progress.go", "contactAt != 0 {", "false {"},
	}},
})
