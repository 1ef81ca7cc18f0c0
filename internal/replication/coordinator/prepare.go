package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// briefVoteWait is how long a writer waits for votes that could save a batch from rollback.
	briefVoteWait = 10 * time.Millisecond
	// longVoteWait is the wait of Options.WaitForAllMembers.
	longVoteWait = time.Second
	// minWriteTime remains for the batch after a quorum has formed just before the timeout.
	minWriteTime = 250 * time.Millisecond
)

var errCutOff = fmt.Errorf("%w: more than %d of its nodes do not answer the coordinator", wire.ErrUnavailable, quorum.ToleratedCount)

// preparation collects the replies to Prepare.
type preparation struct {
	votes                    []*vote
	voting, joining, pending cluster.SlotSet
	// truncatedVotes are those of joining members that have only lost committed keys. Only a member's recovery collects them.
	truncatedVotes []*vote
	// withheld members are responsive, and get no Prepare while too many others are not.
	withheld cluster.SlotSet
	// held members named a home in their last reply. holder has the highest rank of those named.
	held               cluster.SlotSet
	holder             wire.Home
	isBusy             bool
	startedAt, retryAt time.Duration
	// displaced is that of the last Prepare.
	displaced wire.Home
	// quorumAt is when WriteQuorum members had answered, or never.
	quorumAt time.Duration
	// reportWait is nil until shouldAwaitReports waits.
	reportWait *reportWait
	// plan and planError are the verdict on the present votes.
	plan      *recoveryPlan
	planError error
}

func (p *preparation) getAnswered() cluster.SlotSet { return p.voting | p.joining }

// mustYield is also true if a quorum would promise, but a contender of higher rank is about to take those promises.
func (p *preparation) mustYield(self wire.Home) bool {
	return p.held.Count() > quorum.ToleratedCount || (p.held != 0 && p.holder.Outranks(self))
}

// selectVotes includes the truncated members only if the others can never be K. Each waits for the decision of its tail.
func (p *preparation) selectVotes() (votes []*vote, joiningCount int) {
	if p.joining.Count() <= quorum.MaxLostCount {
		return p.votes, p.joining.Count()
	}
	return slices.Concat(p.votes, p.truncatedVotes), p.joining.Count() - len(p.truncatedVotes)
}

// startTerm picks a ballot if a submission waits and the map is current.
func (c *Coordinator) startTerm() bool {
	if len(c.queue) == 0 || !c.waitUntil(c.backoffUntil) {
		return false
	}
	group := c.env.Directory.GetGroup(c.allocation.Group)
	if group == nil || group.Epoch < c.getRequiredEpoch() {
		c.env.Directory.RequestRefresh()
		c.scheduleRetry()
		return false
	}
	c.beginTerm(c.reserveBallot(group.Epoch), group, c.now)
	return true
}

// reserveBallot returns a ballot that this coordinator has not used.
func (c *Coordinator) reserveBallot(epoch cluster.Epoch) cluster.Ballot {
	// The wall clock is only a guess at a counter that nobody has used: it saves a takeover one rejected round.
	c.lastCounter = max(c.highestBallot.Counter+1, c.lastCounter+1, wire.GetClockCounter(c.env.Clock))
	return cluster.Ballot{Epoch: epoch, Counter: c.lastCounter, Coordinator: c.id}
}

// beginTerm makes ballot, whose first Prepare has the elapsed time preparedAt, that of the present term.
func (c *Coordinator) beginTerm(ballot cluster.Ballot, group *cluster.Group, preparedAt time.Duration) *term {
	if c.highestBallot.IsBelow(ballot) {
		c.highestBallot = ballot
	}
	c.termCount++
	c.runs.readMap(c.env.Directory, group)
	c.term = &term{number: c.termCount, ballot: ballot, group: group, prepare: &preparation{startedAt: preparedAt, quorumAt: never}}
	c.term.evidence.preparedAt = preparedAt
	return c.term
}

func (c *Coordinator) getRequiredEpoch() cluster.Epoch {
	return max(c.highestBallot.Epoch, c.allocation.CreationEpoch)
}

func (c *Coordinator) advancePrepare(t *term) {
	p := t.prepare
	c.refuseWithoutQuorum(t)
	hasEnoughReplies := (t.fenced | p.held | p.getAnswered()).Count() >= cluster.WriteQuorum
	switch {
	case len(c.queue) == 0:
		c.endTerm()
	case hasEnoughReplies && p.mustYield(c.options.Home):
		c.yieldToHolder(p)
	case hasEnoughReplies && t.fenced != 0:
		c.prepareLatency, c.progressAt = c.now-p.startedAt, c.getPrepareProgress(p)
		c.preemptedAt = c.now
		c.yieldTerm()
	case p.plan != nil && !c.shouldAwaitVotes(t) && !c.shouldAwaitReports(t):
		c.prepareLatency, c.progressAt = p.quorumAt-p.startedAt, c.getPrepareProgress(p)
		c.roundEndedAt = c.now
		c.activateTerm(t)
	case hasEnoughReplies && c.isBlockedByHeldMinority(t):
		// Only a new ballot asks all members again, and shows whether the holder has taken back those that promised.
		c.endTerm()
	default:
		c.sendPrepares(t)
	}
}

// isBlockedByHeldMinority reports whether a quorum needs members that name another home, because further ones are down.
func (c *Coordinator) isBlockedByHeldMinority(t *term) bool {
	p := t.prepare
	return p.held != 0 && p.plan == nil && selectHealthy(c.env.Transport, t.group, p.pending) == 0 && c.waitUntil(p.retryAt)
}

// yieldToHolder ends the term, and returns the submissions that may go to the holder, or to any home if that is zero.
func (c *Coordinator) yieldToHolder(p *preparation) {
	holder := p.holder
	c.endTerm()
	if c.isBusy.Store(p.isBusy); p.isBusy {
		c.reportWriters(wire.HomeReport{IsBusy: true, Home: holder})
	}
	c.queue = slices.DeleteFunc(c.queue, func(s *Submission) bool {
		if !s.yieldsToHolder() || (s.Displaced == holder && p.displaced != holder && !holder.IsZero()) {
			return false
		}
		s.Holder = holder
		c.completeSubmission(s, history.Result{}, wire.ErrContended)
		return true
	})
}

// getPrepareProgress returns progressAt after W members have answered. They may never have
// been reachable at one time, so it dates from the first Prepare, but leaves time to write.
func (c *Coordinator) getPrepareProgress(p *preparation) time.Duration {
	return max(c.progressAt, c.findProgress(c.term), p.startedAt, c.now+minWriteTime-stallTimeout)
}

// refuseWithoutQuorum ends the submissions for which waiting for stallTimeout is pointless.
func (c *Coordinator) refuseWithoutQuorum(t *term) {
	if getGroupHealth(c.env.Transport, t.group).getUnresponsive().Count() > quorum.ToleratedCount {
		c.failQueued(func(s *Submission) error {
			if s.isMovable(c.now) {
				return errCutOff
			}
			return nil
		})
	}
	// Requests to members that seem healthy may be lost. A write needs a further round after Prepare,
	// so the second half of its timeout is of more use at another coordinator.
	if t.prepare.quorumAt == never && c.waitUntil(t.prepare.startedAt+refusalDelay) {
		progressAt := c.findProgress(t)
		c.failQueued(func(s *Submission) error {
			if s.isMovable(c.now) && c.waitUntil(max(s.submittedAt, progressAt)+s.getTimeout()/2) {
				return t.describeStall()
			}
			return nil
		})
	}
	// Every member's reply is awaited, because an earlier Accept counts as exposed until it is denied too.
	if t.errors.getDenied().Count() > quorum.ToleratedCount && selectHealthy(c.env.Transport, t.group, t.prepare.pending) == 0 {
		c.failQueued(func(*Submission) error { return wire.ErrPermission })
	}
	if t.errors.getUnreachable().Count() > quorum.ToleratedCount && c.waitUntil(t.prepare.startedAt+refusalDelay/4) {
		var cause error
		c.failQueued(func(s *Submission) error {
			if s.MayBeApplied() || !c.waitUntil(s.submittedAt+refusalDelay) {
				return nil
			}
			if cause == nil {
				cause = t.describeStall()
			}
			return cause
		})
	}
}

func selectHealthy(transport wire.Transport, group *cluster.Group, slots cluster.SlotSet) (healthy cluster.SlotSet) {
	for slot := range slots.All() {
		if transport.GetHealth(group.Members[slot].Node) == wire.HealthUp {
			healthy.Add(slot)
		}
	}
	return healthy
}

// shouldAwaitVotes reports whether to delay a possible verdict for a better one.
func (c *Coordinator) shouldAwaitVotes(t *term) bool {
	p := t.prepare
	if c.options.WaitForAllMembers {
		return p.pending != 0 && !c.waitUntil(p.quorumAt+longVoteWait)
	}
	// Further replies may show that a kept batch was not acknowledged, which makes it a conflict for the waiting writes.
	mayChange := len(p.plan.undone) > 0 || len(p.plan.kept) > 0 || t.lowSpace != 0
	return mayChange && selectHealthy(c.env.Transport, t.group, p.pending) != 0 && !c.waitUntil(p.quorumAt+briefVoteWait)
}

func (c *Coordinator) sendPrepares(t *term) {
	p := t.prepare
	slots := cluster.AllSlots &^ (p.getAnswered() | p.pending | t.fenced)
	if p.plan != nil || !c.waitUntil(p.retryAt) {
		return
	}
	p.retryAt = c.now + retryInterval
	c.scheduleRetry()
	// A ballot that cannot reach a quorum would only fence a coordinator that can. The other calls find out when that changes.
	p.withheld = 0
	if unresponsive := getGroupHealth(c.env.Transport, t.group).getUnresponsive(); unresponsive.Count() > quorum.ToleratedCount {
		p.withheld = slots &^ unresponsive
	}
	slots &^= p.withheld
	p.pending |= slots
	request := c.makePrepare(t.ballot)
	p.displaced = request.Displaced
	for slot := range slots.All() {
		sentAt, reply := c.now, new(wire.PrepareReply)
		c.env.Transport.Call(t.group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
			c.beginEvent()
			defer c.endEvent()
			c.unanswered.recordReply(slot)
			c.receivePrepareReply(t, slot, reply, err, sentAt, c.now)
		})
		c.recordSend(t, slot)
	}
}

func (c *Coordinator) makePrepare(ballot cluster.Ballot) *wire.Prepare {
	request := &wire.Prepare{Allocation: c.allocation, Ballot: ballot, Home: c.options.Home, LogAge: c.getLogAge()}
	request.YieldsToHolder, request.YieldsIfBusy = c.options.YieldsToHolder, c.options.YieldsToHolder
	for s := range c.listPending {
		request.YieldsToHolder = request.YieldsToHolder && s.yieldsToHolder()
		request.YieldsIfBusy = request.YieldsIfBusy && s.YieldsIfBusy
		request.Displaced = cmp.Or(request.Displaced, s.Displaced)
	}
	return request
}

// receivePrepareReply also takes the log and the clock of a reply that arrives after the verdict.
func (c *Coordinator) receivePrepareReply(
	t *term, slot cluster.Slot, reply *wire.PrepareReply, err error, sentAt, receivedAt time.Duration,
) {
	if err == nil {
		t.evidence.reports.addReport(baseReport{slot: slot, runID: reply.RunID, log: new(reply.Log), sentAt: sentAt, receivedAt: receivedAt})
		t.clock.addSample(slot, reply.WallTime, sentAt, receivedAt)
	}
	if c.term == t && !t.isActive() {
		c.handlePrepareReply(t, slot, reply, err)
	}
}

func (c *Coordinator) handlePrepareReply(t *term, slot cluster.Slot, reply *wire.PrepareReply, err error) {
	p := t.prepare
	p.pending.Remove(slot)
	p.held.Remove(slot)
	t.errors[slot] = wire.GetReplyError(reply.Status, err)
	if err != nil {
		return
	}
	t.recordSpace(slot, reply.LowSpace, reply.HasRecordSpace)
	t.isBacklogged = t.isBacklogged || reply.IsBacklogged
	switch reply.Status {
	case wire.StatusOK:
		v, err := parseVote(slot, reply, p.votes)
		t.errors[slot] = err
		if err != nil {
			return
		}
		p.votes = append(p.votes, v)
		p.voting.Add(slot)
	case wire.StatusJoining:
		p.joining.Add(slot)
		if v, err := parseVote(slot, reply, p.votes); err == nil && len(v.tail) > 0 && c.options.WaitForAllMembers {
			p.truncatedVotes = append(p.truncatedVotes, v)
		}
	case wire.StatusHeld:
		p.held.Add(slot)
		p.isBusy = p.isBusy || reply.IsBusy
		c.ObserveVersion(reply.Committed.Version)
		if reply.Holder.Outranks(p.holder) {
			p.holder = reply.Holder
		}
		return
	default:
		c.observeRefusal(t, slot, reply.Status, reply.Promised)
		return
	}
	c.runs.current[slot] = reply.RunID
	t.upgrade.recordOffer(slot, reply.OfferedFormat)
	p.plan, p.planError = planRecovery(p.selectVotes())
	if p.getAnswered().Count() >= cluster.WriteQuorum {
		p.quorumAt = min(p.quorumAt, c.now)
	}
}

// activateTerm starts the chain with the kept batches and one new batch.
func (c *Coordinator) activateTerm(t *term) {
	plan := t.prepare.plan
	t.prepare, t.witnesses = nil, c.runs.current
	t.head, t.decided, t.certifiable = plan.base, plan.base, plan.covered
	t.fastPathLimit = plan.base.Version
	c.ObserveVersion(plan.base.Version)
	for _, kept := range plan.kept {
		t.appendEntry(kept, c.now)
	}
	t.recoveryVersion, t.undone = t.head.Version+1, plan.undone
	for _, kept := range plan.kept {
		// An interrupted recovery has recorded these rollbacks already.
		t.undone = slices.DeleteFunc(t.undone, func(id cluster.UniqueID) bool { return slices.Contains(kept.batch.Undone, id) })
	}
	t.evidence.recovered = plan.describeHistory()
	if !c.completeAheadSubmissions(t) && t.hasPipelineCapacity() && !c.appendBatch(t, getGroupHealth(c.env.Transport, t.group)) {
		c.endTerm()
	}
}
