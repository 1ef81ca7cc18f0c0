//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"overload-serves-the-oldest", "internal/base/limiter.TestLastingOverloadServesNewWorkQuickly", []edit{
		{"base/limiter/fair_queue.go", "prefersNewest && tickets[0].Deadline != 0", "false"},
	}},
	{"expired-write-is-submitted", "internal/engine/router.TestWriteThatExpiresInTheQueueNeverReachesTheCoordinator", []edit{
		{"engine/router/admission.go", "if !isAdmitted {", "if false {"},
	}},
	{"load-is-not-reported", "internal/testing/sim.TestSlownessCreatesNoWork", []edit{
		{"base/overload/meter.go", "minClientCount = 48", "minClientCount = 4800"},
	}},
	{"queueing-counts-as-failure", "internal/testing/sim.TestSlownessCreatesNoWork", []edit{
		{"base/overload/report.go", "const delayFactor = 6", "const delayFactor = 0"},
	}},
	{"calls-are-not-paced", "internal/testing/sim.TestSlownessCreatesNoWork", []edit{
		{"base/overload/pacer.go", "interval := report.Interval", "interval := 0 * report.Interval"},
	}},
	{"watch-skips-pruned-batches", "internal/node/node.TestWatchSkipsNoPrunedBatch", []edit{
		{"node/node/watch.go", "batch.Version > version+1 || ", ""},
	}},
	{"commit-passes-a-running-read", "internal/node/node.TestReadsRunTogetherAndCommitWaitsForThem", []edit{
		{"node/node/concurrent_read.go", "e.readers.Lock()\n\tdefer e.readers.Unlock()", ""},
	}},
})
