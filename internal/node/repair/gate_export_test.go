package repair

// StallAdmissions holds the admissions and their catch-ups in their queues, as a throttle without any budget would.
func (r *Repairer) StallAdmissions() {
	isStalled := func() bool { return true }
	r.catchUps.gate.isPaused, r.admissions.gate.isPaused = isStalled, isStalled
}

// StallCompletenessChecks keeps the replicas unchecked. After resume, a request starts the checks.
func (r *Repairer) StallCompletenessChecks() (resume func()) {
	isStalled := true
	r.completenessChecks.gate = &gate{throttle: r.throttle, isPaused: func() bool { return isStalled }}
	return func() { isStalled = false }
}
