package repair

// StallAdmissions holds the admissions and their catch-ups in their queues, as a throttle without any budget would.
func (r *Repairer) StallAdmissions() {
	isStalled := func() bool { return true }
	r.catchUps.gate.isPaused, r.admissions.gate.isPaused = isStalled, isStalled
}
