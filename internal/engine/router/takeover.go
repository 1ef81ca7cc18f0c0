package router

import (
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/engine/coordinators"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A substitute coordinates in place of a home that one origin suspects, perhaps wrongly. After two lost ballots
// within substituteLossPeriod, it refuses writes for substituteInterval, which limits the takeovers that a live home suffers.
const (
	substituteLossPeriod = time.Second
	substituteInterval   = 200 * time.Millisecond
)

// homePreemptionLimit returns a write to its origin, which may know of another home by then. While a home changes, two gateways
// have its short backoff, and would otherwise preempt each other for seconds as their queues grow: journal/contention.md.
const homePreemptionLimit = 3

// admitSubmission sets how s competes for the ballot on a home or its substitute. If it returns
// false, the write goes back to its origin with wire.ErrContended. Otherwise the caller submits it.
func (r *Router) admitSubmission(entry *coordinators.Entry, s *coordinator.Submission, isSubstitute bool) bool {
	s.HasShortBackoff, s.PreemptionLimit = true, homePreemptionLimit
	if !isSubstitute {
		return true
	}
	s.PreemptionLimit = preemptionLimit
	return int64(r.getElapsed()) >= entry.SubstituteAfter.Load()
}

// recordSubmissionError follows each submission that admitSubmission admitted at startedAt.
func (r *Router) recordSubmissionError(entry *coordinators.Entry, startedAt time.Duration, err error) {
	if errors.Is(err, wire.ErrContended) && r.recordPreemption(entry, startedAt, substituteLossPeriod) {
		entry.SubstituteAfter.Store(int64(r.getElapsed() + substituteInterval))
	}
}

// recordPreemption reports whether the ballot that a write from startedAt has lost is the second within period.
// It counts across writes: a coordinator that loses one ballot for each write would otherwise starve the home.
func (r *Router) recordPreemption(entry *coordinators.Entry, startedAt, period time.Duration) bool {
	now, previous := r.getElapsed(), time.Duration(entry.PreemptedAt.Load())
	if previous > startedAt {
		// A concurrent write has recorded the same lost ballot.
		return false
	}
	entry.PreemptedAt.Store(int64(now))
	return previous != 0 && now-previous < period
}
