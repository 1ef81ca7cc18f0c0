package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Submission is one write. The coordinator owns it from Submit until it calls done or Withdraw returns.
type Submission struct {
	// Operation must be valid and have its ID. The coordinator assigns its inline blob IDs.
	Operation history.Operation
	// Payloads has the content of each inline blob, in order.
	Payloads [][]byte
	// ConfirmedEpoch is the result of ConfirmDurability for this submission, or 0 if the operation has no staged or shared content.
	ConfirmedEpoch cluster.Epoch
	// KnownVersionFixed says that Operation.KnownVersion is final. Otherwise the coordinator sets it, and then the flag.
	KnownVersionFixed bool
	// BaseVersionFixed says that Operation.BaseVersion comes from ReadWithBase, or is history.NoBaseVersion.
	// Otherwise the coordinator derives it from the start time.
	BaseVersionFixed bool
	// PreemptionLimit, unless 0, ends the submission with ErrContended after that many lost ballots.
	PreemptionLimit int
	// HasShortBackoff keeps the backoff within a few round trips, for a coordinator that the others are expected to yield to.
	HasShortBackoff bool
	// Timeout, unless 0, shortens the time that the submission may wait for its first progress.
	Timeout time.Duration
	// Displaced is a home to which the submission does not yield.
	Displaced wire.Home
	// YieldsIfBusy is that of wire.Prepare.
	YieldsIfBusy bool
	// FailsWithoutQuorum ends the submission at once if too many members are down or silent, because another process may reach them.
	FailsWithoutQuorum bool
	// Holder is an output. With wire.ErrContended, it is the home that the members named, if any.
	Holder wire.Home

	// done is nil once the submission has ended.
	done        func(history.Result, error)
	byteCount   int
	submittedAt time.Duration
	// isRecovery marks a submission without an operation, which only needs a batch of a new ballot to be decided.
	isRecovery bool
	// isAhead marks the recovery of PrepareAhead, which yields like a write, and needs no batch.
	isAhead bool
	// index counts the submissions of the coordinator.
	index uint64
	// hasOwnKnownVersion means that the coordinator has set Operation.KnownVersion during this submission.
	hasOwnKnownVersion bool
	// firstTerm is the first term whose Prepare was sent after the submission arrived.
	firstTerm       uint64
	preemptionCount int
	// startedAt is the elapsed time at which the write began, if hasStartTime is set.
	startedAt    time.Duration
	hasStartTime bool
	// baseTerm is the term that has set Operation.BaseVersion.
	baseTerm uint64
	// deliveries has one element for each batch that the operation entered.
	deliveries []*delivery
	// settledCopyCount replaces deliveries, which the coordinator still changes, when the submission ends.
	settledCopyCount int
}

// InitStartTime makes the write begin at the elapsed time startedAt, unless it has a start time. It returns the one that holds.
func (s *Submission) InitStartTime(startedAt time.Duration) time.Duration {
	if !s.hasStartTime {
		s.startedAt, s.hasStartTime = startedAt, true
	}
	return s.startedAt
}

// delivery counts the Accepts of one batch that a member may have stored.
type delivery struct {
	acceptCount int
	// isReplaced means that another batch is committed at its version, so that it can never be applied.
	isReplaced bool
}

// countCopies returns the number of batches with the operation that a member may hold.
func (s *Submission) countCopies() int {
	count := s.settledCopyCount
	for _, e := range s.deliveries {
		if e.acceptCount > 0 && !e.isReplaced {
			count++
		}
	}
	return count
}

// isConfirmationOutdated reports whether the members have changed since the confirmation, or this would be a resubmission.
func (s *Submission) isConfirmationOutdated(epoch cluster.Epoch) bool {
	isResubmission := len(s.deliveries) > 0 || s.preemptionCount > 0
	return s.ConfirmedEpoch != 0 && (s.ConfirmedEpoch != epoch || isResubmission)
}

// yieldsToHolder is false for a recovery, which a reader or the members wait for.
func (s *Submission) yieldsToHolder() bool { return !s.isRecovery || s.isAhead }

// MayBeApplied reports whether a member may hold the operation. It is valid once the submission has ended.
func (s *Submission) MayBeApplied() bool { return s.countCopies() > 0 }

// IsRepeated reports whether members may hold several copies of the operation, so that
// history.StatusStale does not rule out an earlier one. It is valid once the submission has ended.
func (s *Submission) IsRepeated() bool { return s.countCopies() > 1 }

// endSubmission detaches s from the coordinator's state, so that its caller owns it again.
func (c *Coordinator) endSubmission(s *Submission) {
	s.settledCopyCount, s.deliveries, s.done = s.countCopies(), nil, nil
	c.pendingCount--
	c.pendingBytes -= s.byteCount
}

func (c *Coordinator) completeSubmission(s *Submission, result history.Result, err error) {
	c.completions = append(c.completions, completion{done: s.done, result: result, err: err})
	c.endSubmission(s)
}

// failSubmission reports cause only if the operation can never be applied.
func (c *Coordinator) failSubmission(s *Submission, cause error) {
	if s.MayBeApplied() {
		// The text alone is kept, because cause would claim that the write was not applied.
		cause = fmt.Errorf("%w: %s", wire.ErrOutcomeUnknown, cause.Error())
	}
	c.completeSubmission(s, history.Result{}, cause)
}

// failQueued ends the queued submissions for which getCause returns an error.
func (c *Coordinator) failQueued(getCause func(*Submission) error) {
	c.queue = slices.DeleteFunc(c.queue, func(s *Submission) bool {
		cause := getCause(s)
		if cause != nil {
			c.failSubmission(s, cause)
		}
		return cause != nil
	})
}

// isMovable is false once progress has kept the write beyond its origin's deadline. No other coordinator would get it, so it waits here.
func (s *Submission) isMovable(now time.Duration) bool {
	return s.FailsWithoutQuorum && (s.Timeout <= 0 || now < s.submittedAt+s.Timeout)
}

func (s *Submission) getTimeout() time.Duration {
	if s.Timeout <= 0 {
		return stallTimeout
	}
	return min(s.Timeout, stallTimeout)
}
