package router

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// RefusalTimeout is the time from the start of a call after which no further attempt begins.
	// Together with minAttemptTimeout, it keeps a write without a quorum within the promised 5 s.
	RefusalTimeout    = coordinator.RefusalTimeout
	minAttemptTimeout = 500 * time.Millisecond
	// maxQuorumFailures coordinators may find no quorum for one write. Each alone may be cut off from the nodes.
	maxQuorumFailures = 3
	// maxRepeatCount bounds the new operations for one write, after decided copies that the members did not evaluate.
	maxRepeatCount = 64
	// maxYieldingAttempts allows for a refusal by the members, and for one by a home that has to date the write.
	maxYieldingAttempts = 3
	// maxDetourDelay bounds the backoff of a write that homes keep passing on.
	maxDetourDelay = 250 * time.Millisecond
	// maxTimeoutRestarts bounds the attempts whose confirmation restarts the timeout.
	maxTimeoutRestarts = 8
	// Each of the first maxContendedAttempts restarts the timeout if a quorum has answered it, and it took at least minSlowAttempt.
	// With shorter rounds, the timeout has space for enough attempts.
	maxContendedAttempts = 32
	minSlowAttempt       = 250 * time.Millisecond
)

var errNoCoordinator = fmt.Errorf("%w: no coordinator reached a quorum within %v", wire.ErrUnavailable, RefusalTimeout)

// Write is one operation with its data.
type Write struct {
	Allocation cluster.AllocationID
	// Submission has a valid operation, its payloads and possibly its start time or base version. The router sets the rest.
	Submission coordinator.Submission
	// Deadline is the elapsed time after which no further attempt begins. If it is 0, it is RefusalTimeout from now.
	// Contact with a write quorum extends it, and a coordinator that makes progress keeps a write beyond it.
	Deadline time.Duration
	// RetryDeadline is the elapsed time until which a write that has found no quorum, or overload, starts again with the same ID.
	RetryDeadline time.Duration
	// Confirm is required for an operation with staged or shared content, and precedes each attempt.
	Confirm Confirmer
	// FinalChanges, if set, receives the changes of a decided operation, with any inline blob IDs that this process last assigned.
	FinalChanges *[]history.Change
}

// Confirmer sets the submission's ConfirmedEpoch, and may replace its conditions.
// It fails after timeout if no quorum answers, and calls done once, also after cancel.
type Confirmer func(submission *coordinator.Submission, timeout time.Duration, done func(error)) (cancel func())

// routedWrite is the state of a Write across its attempts. Only the tasks of events use it.
type routedWrite struct {
	Write
	router *Router
	entry  *entry
	events taskqueue.Serial
	// done is nil once the write has ended.
	done func(history.Result, error)
	// interruptStep ends the present confirmation, attempt or pause early.
	interruptStep func()
	cancelCause   error

	// hasUnresolvedCopy means that members may hold, or may yet receive, a copy whose result is unknown.
	hasUnresolvedCopy bool
	// isVersionRefused means that a home has supplied the known version, so that no other may refuse it.
	isVersionRefused                              bool
	attemptCount, repeatCount, quorumFailureCount int
	attemptStartedAt                              time.Duration
	// refusingHome has refused the previous attempt with a new reading of its clock.
	refusingHome wire.Home
	// failedHome is the last one that found no quorum, and quorumFailure its error, which names the nodes.
	failedHome    wire.Home
	quorumFailure error
	// protectedHome is the last one that the write has failed to displace.
	protectedHome wire.Home
	// firstBypassAt is 0 until a home has not answered.
	firstBypassAt time.Duration
	// hasYielded means that the members have named another holder to this process's own coordinator.
	hasYielded         bool
	isVersionRefreshed bool
	// startedAt is the elapsed time at which the write began. Every coordinator derives the base version from it.
	startedAt time.Duration
}

// Commit calls done once, possibly before it returns. A result is decided, and its status is neither StatusStale nor
// StatusBatchFull. After any error but wire.ErrOutcomeUnknown, the operation was not applied and never will be.
// cancel ends the write soon, with an error that wraps cause.
func (r *Router) Commit(write Write, done func(history.Result, error)) (cancel func(cause error)) {
	now := r.getElapsed()
	r.recordActivity(now)
	w := &routedWrite{Write: write, router: r, entry: r.coordinators.getEntry(write.Allocation), done: done}
	w.Deadline = coordinator.ExtendDeadline(r.env, w.Allocation.Group, cmp.Or(w.Deadline, now+RefusalTimeout))
	w.startedAt = w.Submission.InitStartTime(now)
	w.assignID()
	w.events.Run(w.confirmContent)
	return w.cancelWrite
}

func (w *routedWrite) cancelWrite(cause error) {
	w.events.Run(func() {
		if w.done != nil && w.cancelCause == nil {
			w.cancelCause = cause
			w.interruptStep()
		}
	})
}

// assignID makes the write a new operation. No copy with an earlier ID may be able to apply.
func (w *routedWrite) assignID() {
	s := &w.Submission
	*s = coordinator.Submission{Operation: s.Operation, Payloads: s.Payloads, BaseVersionFixed: s.BaseVersionFixed}
	s.InitStartTime(w.startedAt)
	s.Operation.ID = w.router.env.IDs.NewID()
	w.hasUnresolvedCopy, w.isVersionRefused = false, false
}

func (w *routedWrite) getTimeout(now time.Duration) time.Duration {
	return max(w.Deadline-now, minAttemptTimeout)
}

// confirmContent precedes each attempt, because a holder of the write's content may have been lost since the last one.
func (w *routedWrite) confirmContent() {
	if w.needsVersionRefresh(w.router.getElapsed()) {
		w.refreshKnownVersion()
		return
	}
	if w.Confirm == nil {
		w.startAttempt()
		return
	}
	startedAt := w.router.getElapsed()
	w.interruptStep = w.Confirm(&w.Submission, w.getTimeout(startedAt), func(err error) {
		w.events.Run(func() {
			if cause := cmp.Or(w.cancelCause, err); cause != nil {
				w.failWrite(cause)
				return
			}
			// A rebuild may take long. The members that have answered may not all have been reachable at its end.
			w.Deadline = min(w.Deadline+w.router.getElapsed()-startedAt, coordinator.ExtendDeadline(w.router.env, w.Allocation.Group, w.Deadline))
			if w.attemptCount > 0 && w.attemptCount < maxTimeoutRestarts && w.Submission.ConfirmedEpoch != 0 {
				// Each lost ballot costs several rounds, so with slow members the first timeout allows too few attempts.
				deadline := startedAt + RefusalTimeout
				if w.quorumFailure != nil || w.firstBypassAt != 0 {
					// The quorum may be lost, and a confirmation without extents asks no member.
					deadline = min(deadline, coordinator.ExtendDeadline(w.router.env, w.Allocation.Group, w.Deadline))
				}
				w.Deadline = max(w.Deadline, deadline)
			}
			w.startAttempt()
		})
	})
}

// watchSlowAttempt runs periodically while an attempt at home lasts.
func (w *routedWrite) watchSlowAttempt(home wire.Home, now time.Duration) {
	duration := now - w.attemptStartedAt
	if hint := w.entry.getHolder(now); duration >= minSlowAttempt && hint != nil && hint.home == home {
		// Otherwise this process's next write would contend with the home, just when that is slow.
		w.entry.extendHolder(hint, now)
	}
	if duration >= idlePeriod {
		// Its pings keep the contact current for extendDeadline.
		w.findQuorumContact()
	}
}

func (w *routedWrite) findQuorumContact() time.Duration {
	return coordinator.FindQuorumContact(w.router.env, w.Allocation.Group)
}

func (w *routedWrite) startAttempt() {
	now, s := w.router.getElapsed(), &w.Submission
	chosen := w.chooseRoute(now)
	w.attemptCount, w.attemptStartedAt = w.attemptCount+1, now
	if !w.hasUnresolvedCopy {
		s.Operation.KnownVersion = w.entry.GetKnownVersion()
	}
	s.KnownVersionFixed = w.hasUnresolvedCopy
	s.Timeout, s.Displaced = w.getTimeout(now), chosen.displaced
	// Members may disagree on a holder between its writes, so only the first attempts defer to one that is silent.
	s.YieldsIfBusy = !chosen.hasPassedHome && w.attemptCount <= maxYieldingAttempts && w.firstBypassAt == 0 && w.quorumFailure == nil
	s.FailsWithoutQuorum = w.mayTryAnotherCoordinator(chosen.home)
	if chosen.home == w.router.config.Self {
		w.submitLocally()
	} else {
		w.forwardWrite(chosen.home)
	}
}

func (w *routedWrite) submitLocally() {
	self, s := w.router.config.Self, &w.Submission
	w.interruptStep = func() {
		if w.entry.Withdraw(s) {
			w.endAttempt(self, makeAttempt(s, history.Result{}, w.cancelCause))
		}
	}
	w.router.submitToCoordinator(w.entry, s, func(ended wire.Attempt) {
		if ended.Err == nil && !self.IsZero() {
			w.entry.recordWriters(wire.HomeReport{IsBusy: w.entry.IsBusy(), Home: self}, w.router.getElapsed())
		}
		w.events.Run(func() { w.endAttempt(self, ended) })
	})
}

// endAttempt ends the write, or begins its next attempt.
func (w *routedWrite) endAttempt(home wire.Home, ended wire.Attempt) {
	now := w.router.getElapsed()
	w.hasUnresolvedCopy = w.hasUnresolvedCopy || ended.HasUnresolvedCopy
	w.extendDeadline(home, ended, now-w.attemptStartedAt)
	switch err := ended.Err; {
	case err == nil:
		w.entry.recordKnownVersion(now)
		w.handleResult(home, ended.Result, now)
	case errors.Is(err, wire.ErrVersionBehind), errors.Is(err, wire.ErrUnconfirmed):
		// The reply to a probe has no known version. A home's own errClockUnknown arrives as ErrVersionBehind, with one.
		w.isVersionRefused, w.refusingHome = w.isVersionRefused || !errors.Is(err, errClockUnknown), home
		w.retryWrite(now)
	case errors.Is(err, errBypassed):
		w.firstBypassAt = cmp.Or(w.firstBypassAt, now)
		w.retryWrite(now)
	case errors.Is(err, wire.ErrContended):
		w.endFallback(home, ended.Holder)
		w.setHolder(ended.Holder, now)
		w.retryAfterDetour(now)
	case isQuorumFailure(err) && w.mayTryAnotherCoordinator(home):
		w.quorumFailureCount++
		w.failedHome, w.quorumFailure = home, err
		if w.needsQuorumContact(now) {
			w.awaitQuorumContact(now)
		} else {
			w.retryWrite(now)
		}
	default:
		w.failWrite(err)
	}
}

// extendDeadline follows an attempt at home that took duration. Only the wait for a quorum counts towards the deadline.
func (w *routedWrite) extendDeadline(home wire.Home, ended wire.Attempt, duration time.Duration) {
	isContended := errors.Is(ended.Err, wire.ErrContended)
	isUnconfirmed := errors.Is(ended.Err, wire.ErrUnconfirmed)
	// A named holder, a home's repeated loss of ballots, and the new ballot that outdates a confirmation each take W replies.
	// One member suffices to preempt a Go client.
	hasReachedQuorum := isUnconfirmed || (isContended && (!ended.Holder.IsZero() || !home.IsZero()))
	switch {
	case duration > RefusalTimeout && (isContended || isUnconfirmed):
		// Only progress, or a pause of this process, lets an attempt last this long, and a quorum has just answered.
		w.Deadline += duration
	case errors.Is(ended.Err, wire.ErrVersionBehind) && duration >= minSlowAttempt && w.attemptCount < maxContendedAttempts:
		// A home refuses before it asks any member, so the time was spent on the way to it.
		w.Deadline += duration
	case hasReachedQuorum && duration >= minSlowAttempt && w.attemptCount < maxContendedAttempts:
		// The quorum may have been lost at any time since the start of the attempt, or since this process's own contact with it.
		w.Deadline = coordinator.ExtendDeadline(w.router.env, w.Allocation.Group, max(w.Deadline, w.attemptStartedAt+RefusalTimeout))
	case errors.Is(ended.Err, errBypassed) && duration >= minSlowAttempt && w.attemptCount < maxContendedAttempts:
		// The home reports none of its progress, and has found no lack of a quorum either.
		w.Deadline = coordinator.ExtendDeadline(w.router.env, w.Allocation.Group, w.Deadline)
	}
}

// isQuorumFailure reports whether a coordinator found no quorum, before or after it sent the write.
// It excludes overload, which a takeover would make worse.
func isQuorumFailure(err error) bool {
	isUnavailable := errors.Is(err, wire.ErrUnavailable) && !errors.Is(err, wire.ErrOverloaded)
	return isUnavailable || errors.Is(err, wire.ErrOutcomeUnknown)
}

// mayTryAnotherCoordinator is false after a Go client's own attempt: a client that cannot reach the nodes cannot read either.
func (w *routedWrite) mayTryAnotherCoordinator(home wire.Home) bool {
	return !home.IsZero() && w.quorumFailureCount+1 < maxQuorumFailures
}

func (w *routedWrite) handleResult(home wire.Home, result history.Result, now time.Duration) {
	isStale := result.Status == history.StatusStale
	switch {
	case isStale && w.hasUnresolvedCopy:
		w.searchLog(home, w.Submission.Operation.KnownVersion+1)
	case !isStale && result.Status != history.StatusBatchFull:
		w.renewHolder(home, result, now)
		if w.FinalChanges != nil {
			*w.FinalChanges = w.Submission.Operation.Changes
		}
		w.endWrite(result, nil)
	default:
		// The only copy is decided and had no effect, so the write starts again.
		w.assignID()
		w.repeatCount++
		if w.repeatCount == maxRepeatCount {
			w.failWrite(fmt.Errorf("%w: write was refused %d times", wire.ErrUnavailable, maxRepeatCount))
			return
		}
		// A write is stale if more batches precede it at its home than a prune retains. The backoff shortens that queue.
		maxDelay := min(time.Duration(w.repeatCount-1)*(now-w.attemptStartedAt), idlePeriod)
		w.Deadline = now + RefusalTimeout
		w.retryAfterDelay(now, maxDelay)
	}
}

// renewHolder keeps the allocation's writes at home while other writers use it too, or in place of a home without a quorum.
func (w *routedWrite) renewHolder(home wire.Home, result history.Result, now time.Duration) {
	hasOtherWriters := result.Version > w.Submission.Operation.KnownVersion+1
	isStillShared := hasOtherWriters && w.entry.getHolder(now) != nil
	if !home.IsZero() && (isStillShared || w.quorumFailureCount > 0) {
		w.setHolder(home, now)
	}
}

func (w *routedWrite) setHolder(home wire.Home, now time.Duration) {
	hint := &holderHint{home: home, expiresAt: now + idlePeriod, wasSuspected: w.router.getPeer(home).isSuspected()}
	if previous := w.entry.getHolder(now); previous != nil && previous.isBusy {
		hint.expiresAt, hint.isBusy = now+busyPeriod, true
	}
	w.entry.holder.Store(hint)
}

// retryAfterDetour follows the first hint at once. Further ones mean that homes disagree, which takes time to settle.
func (w *routedWrite) retryAfterDetour(now time.Duration) {
	if w.attemptCount == 1 {
		w.retryWrite(now)
	} else {
		w.retryAfterDelay(now, min(time.Duration(w.attemptCount)*checkInterval, maxDetourDelay))
	}
}

// retryAfterDelay waits for a random time below maxDelay.
func (w *routedWrite) retryAfterDelay(now, maxDelay time.Duration) {
	if maxDelay == 0 || w.cancelCause != nil {
		w.retryWrite(now)
		return
	}
	w.resumeAfter(time.Duration(w.router.env.Random()%uint64(maxDelay)), func() { w.retryWrite(w.router.getElapsed()) })
}

// resumeAfter calls resume early if the write is canceled.
func (w *routedWrite) resumeAfter(delay time.Duration, resume func()) {
	timer := w.router.env.Clock.AfterFunc(delay, func() { w.events.Run(resume) })
	w.interruptStep = func() {
		if timer.Stop() {
			resume()
		}
	}
}

func (w *routedWrite) retryWrite(now time.Duration) {
	// The first attempt may have been long because its queue advanced, or because this process was paused.
	isFirstDetour := w.attemptCount == 1 && w.quorumFailure == nil
	switch {
	case w.cancelCause != nil:
		w.failWrite(w.cancelCause)
	case now >= w.Deadline && !isFirstDetour:
		w.failWrite(cmp.Or(w.quorumFailure, errNoCoordinator))
	default:
		w.confirmContent()
	}
}

// failWrite reports cause only if the write can never be applied.
func (w *routedWrite) failWrite(cause error) {
	isTemporary := errors.Is(cause, wire.ErrUnavailable) || errors.Is(cause, wire.ErrOutcomeUnknown)
	if now := w.router.getElapsed(); isTemporary && now < w.RetryDeadline && w.cancelCause == nil {
		w.Deadline, w.quorumFailureCount, w.failedHome = now+RefusalTimeout, 0, wire.Home{}
		w.hasUnresolvedCopy = w.hasUnresolvedCopy || errors.Is(cause, wire.ErrOutcomeUnknown)
		w.retryAfterDelay(now, minAttemptTimeout)
		return
	}
	switch {
	case !w.hasUnresolvedCopy, errors.Is(cause, wire.ErrOutcomeUnknown):
	case errors.Is(cause, w.cancelCause):
		cause = fmt.Errorf("%w: %w", wire.ErrOutcomeUnknown, w.cancelCause)
	default:
		// The text alone is kept, because cause would claim that the write was not applied.
		cause = fmt.Errorf("%w: %s", wire.ErrOutcomeUnknown, cause.Error())
	}
	w.endWrite(history.Result{}, cause)
}

func (w *routedWrite) endWrite(result history.Result, err error) {
	done := w.done
	w.done = nil
	done(result, err)
}
