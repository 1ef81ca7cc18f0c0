package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// mountTimeout is the time for which the writes of a mount outlast an outage.
const mountTimeout = 10 * time.Second

// routedWrite is one call of router.Router.Commit. The router chooses
// the operation's IDs, so a unique author identifies all of its copies.
type routedWrite struct {
	origin    *client
	operation *operation
	// current is the attempt that the origin waits for, or nil.
	current *attempt
	isEnded bool
}

// commitWrite passes write to the client's router, and checks the result as that of o. done may be nil.
func (c *client) commitWrite(o *operation, write router.Write, done func(history.Result, error)) (cancel func(error)) {
	s, w := c.sim, &routedWrite{origin: c, operation: o}
	author := write.Submission.Operation.Author + o.submission.Operation.ID.String()
	write.Allocation, write.Submission.Operation.Author, write.Confirm = c.model.id, author, w.observeConfirmations(write.Confirm)
	write.Submission.Operation.Changes = slices.Clone(write.Submission.Operation.Changes)
	if kind := write.Submission.Operation.Changes[0].Kind; kind == history.ChangeWriteRanges || kind == history.ChangeSetLock {
		write.RetryDeadline = c.env.Clock.GetElapsed() + mountTimeout
	}
	c.model.routedWrites[author] = w
	o.unresolvedCount++
	c.pendingCount++
	s.logf("%s commits %s: %v %q", c.name, author, write.Submission.Operation.Changes[0].Kind, write.Submission.Operation.Changes[0].Path)
	return c.router.Commit(write, func(result history.Result, err error) {
		s.logf("%s: write %s returns %q at version %d, error %v", c.name, author, result.Status, result.Version, err)
		c.pendingCount--
		w.checkResult(result, err)
		if done != nil {
			done(result, err)
		}
	})
}

// submitCollection implements gc.Options.Submit as a node's server does.
func (p *process) submitCollection(allocation cluster.AllocationID, submitted history.Operation, done func(history.Result, error)) {
	c := p.newRoutedClient(p.sim.getModel(allocation))
	c.coordinator.ObserveVersion(submitted.KnownVersion)
	p.sim.collectors = append(p.sim.collectors, c)
	o := c.newOperation(submitted.Changes...)
	o.submission.Operation.Author, o.writtenPaths = gc.Author, 0
	c.submitWrite(o, func(result history.Result, err error) {
		p.sim.markIf(err == nil, markRoutedCollection)
		p.AfterFunc(0, func() { done(result, err) })
	})
}

// observeConfirmations wraps confirm, which may be nil. A confirmation separates two attempts, and is the only sign of a local one.
func (w *routedWrite) observeConfirmations(confirm router.Confirmer) router.Confirmer {
	return func(submission *coordinator.Submission, timeout time.Duration, done func(error)) func() {
		w.endCurrentAttempt()
		beginAttempt := func(err error) {
			if err == nil {
				w.current = w.origin.beginAttempt(w.operation, submission.BaseVersionFixed)
			}
			done(err)
		}
		if confirm != nil {
			return confirm(submission, timeout, beginAttempt)
		}
		beginAttempt(nil)
		return func() {}
	}
}

func (w *routedWrite) endCurrentAttempt() {
	if a := w.current; a != nil {
		w.origin.endAttempt(a)
		w.origin.sim.markIf(a.isForwarded, markHomeBypassed)
	}
	w.current = nil
}

// observeForwarding returns the attempt that the origin p forwards instead of coordinating it.
func (p *process) observeForwarding(request *wire.WriteRequest, target *machine) *attempt {
	s := p.sim
	a := s.getModel(request.Allocation).routedWrites[request.Operation.Author].current
	p.endAttempt(a)
	a.isForwarded = true
	s.markIf(p.home.IsZero() && target.gateway != 0, markClientForwards)
	s.markIf(target.gateway == 0, markMemberAsHome)
	s.markIf(!request.Displaced.IsZero(), markHomeDisplaced)
	return a
}

// recordReturn runs when the reply to forwarded reaches the origin.
func (w *routedWrite) recordReturn(forwarded *attempt) {
	w.origin.sim.markIf(w.current != forwarded, markLateHomeReply)
	if w.current == forwarded {
		w.current = nil
	}
}

// checkResult checks the contract of router.Router.Commit.
func (w *routedWrite) checkResult(result history.Result, err error) {
	o, m, s := w.operation, w.origin.model, w.origin.sim
	id := o.submission.Operation.ID
	if w.isEnded {
		s.failf("routed write %v returns twice", id)
	}
	w.isEnded = true
	w.endCurrentAttempt()
	s.markWriteError(err)
	s.markIf(errors.Is(err, context.Canceled), markRoutedCancellation)
	s.markIf(o.hasStaleCopy && err == nil, markRepeatedWithNewID)
	s.markIf(o.hasStaleCopy && o.result != nil && (err != nil || result.Duplicate), markStaleAfterApplied)
	isUnevaluated := result.Status == history.StatusStale || result.Status == history.StatusBatchFull
	switch {
	case errors.Is(err, wire.ErrOutcomeUnknown):
	case errors.Is(err, wire.ErrContended), isUnevaluated:
		s.failf("routed write %v returns the status %q and the error %v, which only an attempt may have", id, result.Status, err)
	case err != nil:
		m.recordRefusal(o)
	default:
		m.checkAcknowledgement(o, &o.submission, result)
		s.mark(markRoutedWrites)
	}
}
