package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A ballot is safe at any age, but another writer may have taken over while it was idle. So the first Accept after a pause carries
// a fallback: the Prepare of a higher ballot, which a member serves if it refuses the Accept. A write then takes one round
// if the ballot stands, and otherwise the two of a new ballot. To the members, the fallback is an ordinary Prepare.

// maxFallbackIdleTime replaces Options.MaxIdleTime for a write with a fallback. After it the connections may have closed,
// so only a Prepare shows whether a quorum exists, without which an Accept has an unknown outcome.
const maxFallbackIdleTime = 2 * time.Minute

// fallback is the Prepare in the Accepts of one batch, with the replies that have arrived before its ballot has a term.
type fallback struct {
	request *wire.Prepare
	version uint64
	sentAt  time.Duration
	// submissionCount is that of the coordinator at sentAt.
	submissionCount uint64
	// Each member gets it at most once.
	sent, pending cluster.SlotSet
	replies       []fallbackReply
}

type fallbackReply struct {
	slot       cluster.Slot
	reply      *wire.PrepareReply
	receivedAt time.Duration
}

// mayUseFallback is false for a write whose content must be confirmed again after a lost ballot, which a fallback does not avoid.
func (t *term) mayUseFallback(s *Submission) bool {
	return t.upgrade.getOfferedFormat() >= 5 && s.ConfirmedEpoch == 0 && !s.isRecovery
}

// isTermOutdated reports whether s, the only pending submission, should take a new ballot instead of trying the present one.
func (c *Coordinator) isTermOutdated(s *Submission) bool {
	t := c.term
	maxIdleTime := c.options.MaxIdleTime
	if maxIdleTime != 0 && t.mayUseFallback(s) {
		maxIdleTime = maxFallbackIdleTime
	}
	if (maxIdleTime != 0 && c.now-max(c.progressAt, t.confirmedAt) > maxIdleTime) || c.hasMemberRestarted(t) {
		return true
	}
	if s.Operation.Author == history.CollectorAuthor && c.now-c.progressAt > MaxBackgroundIdleTime {
		return true
	}
	if base := s.Operation.BaseVersion; s.BaseVersionFixed && base != history.NoBaseVersion && base > t.head.Version {
		return true
	}
	return c.hasLostBallot(t) || t.clock.mayHaveBeenSuspended(c.env.Clock.GetWallTime(), c.now)
}

// hasLostBallot reports whether an idle term has learned of a higher ballot. That is no preemption of the next write.
func (c *Coordinator) hasLostBallot(t *term) bool {
	isLost := c.GetKnownVersion() > t.head.Version || (t.fenced != 0 && t.head == t.decided)
	c.hasOtherWriter = c.hasOtherWriter || isLost
	return isLost
}

// confirmBallot records that a read which began at startedAt has found no promise above ballot.
func (c *Coordinator) confirmBallot(ballot cluster.Ballot, startedAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t := c.term; t != nil && t.ballot == ballot {
		t.confirmedAt = max(t.confirmedAt, startedAt)
	}
}

// makeFallback returns the fallback for the term's last batch.
func (c *Coordinator) makeFallback(t *term) *fallback {
	ballot := c.reserveBallot(t.ballot.Epoch)
	return &fallback{request: c.makePrepare(ballot), version: t.head.Version, sentAt: c.now, submissionCount: c.submissionCount}
}

// takeFallback returns the fallback for an Accept to slot that ends with the term's last batch, or nil.
func (t *term) takeFallback(slot cluster.Slot) *fallback {
	f := t.fallback
	if f == nil || f.version != t.head.Version || f.sent.Has(slot) {
		return nil
	}
	f.sent.Add(slot)
	f.pending.Add(slot)
	return f
}

// handleFallbackReply takes the reply to an Accept with f. It is nil unless the member has served f.
func (c *Coordinator) handleFallbackReply(f *fallback, slot cluster.Slot, reply *wire.PrepareReply) {
	f.pending.Remove(slot)
	switch t := c.term; {
	case t == nil || t.ballot != f.request.Ballot:
		if reply != nil {
			f.replies = append(f.replies, fallbackReply{slot: slot, reply: reply, receivedAt: c.now})
		}
	case reply != nil:
		c.receivePrepareReply(t, slot, reply, nil, f.sentAt, c.now)
	case !t.isActive():
		t.prepare.pending.Remove(slot)
		t.prepare.retryAt = c.now
	}
}

// adoptFallback replaces the fenced term t by one under the ballot of its fallback, and reports whether members have served that.
func (c *Coordinator) adoptFallback(t *term) bool {
	f := t.fallback
	if f == nil || len(f.replies) == 0 || c.getRequiredEpoch() > t.ballot.Epoch {
		return false
	}
	c.endTerm()
	c.hasOtherWriter = true
	next := c.beginTerm(f.request.Ballot, t.group, f.sentAt)
	next.prepare.pending = f.pending
	for _, s := range c.queue {
		if s.index > f.submissionCount {
			s.firstTerm = next.number + 1
		}
	}
	for _, early := range f.replies {
		c.receivePrepareReply(next, early.slot, early.reply, nil, f.sentAt, early.receivedAt)
	}
	return true
}

// PrepareAhead takes a ballot for a write that is expected soon, unless the present one has probably not been lost. It writes nothing.
func (c *Coordinator) PrepareAhead() {
	c.mutex.Lock()
	now, t := c.env.Clock.GetElapsed(), c.term
	isNeeded := c.pendingCount == 0 &&
		(t == nil || c.hasLostBallot(t) || (c.hasOtherWriter && now-max(c.progressAt, t.confirmedAt) > MaxBackgroundIdleTime))
	c.mutex.Unlock()
	if isNeeded {
		c.Submit(&Submission{isRecovery: true, isAhead: true, YieldsIfBusy: true, PreemptionLimit: 1}, func(history.Result, error) {})
	}
}

// completeAheadSubmissions ends those of PrepareAhead in the term that has just become active, and reports whether it may stay idle.
// Kept and undone batches need a decision, which such a submission awaits like a recovery.
func (c *Coordinator) completeAheadSubmissions(t *term) (isIdle bool) {
	if len(t.chain) > 0 || len(t.undone) > 0 || len(c.queue) == 0 {
		return false
	}
	c.queue = slices.DeleteFunc(c.queue, func(s *Submission) bool {
		isAhead := s.isAhead
		if isAhead {
			c.completeSubmission(s, history.Result{}, nil)
		}
		return isAhead
	})
	return len(c.queue) == 0
}
