//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"overload-serves-the-oldest", "internal/base/limiter.TestLastingOverloadServesNewWorkQuickly", []edit{
		{"base/limiter/fair_queue.go", "prefersNewest && tickets[0].Deadline != 0", "false"},
	}},
	{"expired-write-is-submitted", "internal/engine/router.TestWriteThatExpiresInTheQueueNeverReachesTheCoordinator", []edit{
		{"engine/router/admission.go", "if !isAdmitted {", "if false {"},
	}},
})
