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
		{"node/node/holder.go", "isHeld && !isOutranked", "isHeld && (true || isOutranked)"},
	}},
	{"read-ignores-deadline", "internal/engine/router.TestShortReadsDoNotDelayRefusal", []edit{
		{"replication/coordinator/read.go", "return options.Deadline != 0 &&", "return false &&"},
	}},
	{"contact-extends-no-deadline", "internal/engine/router.TestReadsOutlastTheTimeoutBesideAWriteQuorum", []edit{
		{"replication/coordinator/progress.go", "return max(deadline, FindQuorumContact(env, id)+RefusalTimeout)", "return deadline"},
	}},
})

var _ = registerMutants([]mutant{
	{"extra-requests-are-free", "TestSlownessOfAllMembersAddsFewRequests", []edit{
		{"replication/wire/extra_requests.go", "b.spentCount.Add(int64(requestCount))", ""},
	}},
})
