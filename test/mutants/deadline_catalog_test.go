//go:build !race

package mutants

var _ = registerMutants([]mutant{
	{"request-deadline-not-shared", "internal/engine.TestCallsOfOneRequestShareItsDeadline", []edit{
		{"engine/handle.go", "h.requestDeadline != nil", "false"},
	}},
	{"stall-not-counted", "internal/engine/deadline.TestOnlyRecentStallsCount", []edit{
		{"engine/deadline/deadline.go", "return d.stallStart + Timeout", "return now + Timeout"},
	}},
})
