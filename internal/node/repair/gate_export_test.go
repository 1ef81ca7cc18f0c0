package repair

import "github.com/picoleta/ostraka/internal/node/scheduler"

// StallAdmissions holds the admissions and their catch-ups in their queues, as a throttle without any budget would.
func (r *Repairer) StallAdmissions() {
	isStalled := func() bool { return true }
	r.CatchUps.Gate.IsPaused, r.Admissions.Gate.IsPaused = isStalled, isStalled
}

// StallCompletenessChecks keeps the replicas unchecked. After resume, a request starts the checks.
func (r *Repairer) StallCompletenessChecks() (resume func()) {
	isStalled := true
	r.CompletenessChecks.Gate = &scheduler.Gate{Throttle: r.Throttle, IsPaused: func() bool { return isStalled }}
	return func() { isStalled = false }
}
