package router

import (
	"cmp"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxSubmittedBytes bounds the forwarded writes at one coordinator, whose queue is first in, first out. It is about 500 small ones.
	maxSubmittedBytes = 16 << 20
	// admissionLease lets further writes reach a coordinator without progress, which can tell their origins why.
	admissionLease = 250 * time.Millisecond
)

func newAdmission(clock wire.Clock) *limiter.Admission[cluster.AllocationID] {
	return limiter.NewAdmission[cluster.AllocationID](limiter.AdmissionConfig{
		Capacity: math.MaxInt, GroupCapacity: maxSubmittedBytes, Lease: admissionLease,
		GetElapsed: clock.GetElapsed, Schedule: func(delay time.Duration, task func()) { clock.AfterFunc(delay, task) },
	})
}

// submitInTurn queues a forwarded write fairly by its author. One that waits for half of its timeout is refused, before any Accept.
func (r *Router) submitInTurn(allocation cluster.AllocationID, s *coordinator.Submission, cost int, done func(wire.Attempt)) {
	arrivedAt, timeout := r.getElapsed(), min(cmp.Or(max(s.Timeout, 0), RefusalTimeout), RefusalTimeout)
	ticket := &limiter.Ticket{Flow: s.Operation.Author, Cost: cost, Deadline: arrivedAt + timeout/2}
	submit := func() {
		r.submitToCoordinator(r.coordinators.getEntry(allocation), s, func(ended wire.Attempt) {
			done(ended)
			r.admission.Release(ticket)
		})
	}
	ticket.Resume = func(isAdmitted bool) {
		if !isAdmitted {
			done(wire.Attempt{Err: wire.ErrOverloaded})
			return
		}
		s.Timeout = max(timeout-(r.getElapsed()-arrivedAt), timeout/2)
		submit()
	}
	if r.admission.Admit(allocation, ticket) {
		submit()
	}
}
