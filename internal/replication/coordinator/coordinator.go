package coordinator

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// stallTimeout ends a request that makes no progress, within the promised 5 s.
	stallTimeout = 4 * time.Second
	// refusalDelay ends a request early if too many members are certainly unreachable.
	// It outlasts a reconnection, so a node that has just returned is counted.
	refusalDelay = time.Second
	// retryInterval paces requests to a member that failed, and checks for a newer map.
	retryInterval = 20 * time.Millisecond

	maxPendingCount = 16384
	maxPendingBytes = 256 << 20

	maxContentionLevel = 9
	maxBackoff         = 2 * time.Second

	never = time.Duration(math.MaxInt64)
)

// MaxBackgroundIdleTime is Options.MaxIdleTime for the operations of history.CollectorAuthor. Six members cannot decide a batch, which then
// blocks their listings. So a Prepare first shows that a quorum still exists, unless one has just answered.
const MaxBackgroundIdleTime = 250 * time.Millisecond

// Options configures a Coordinator.
type Options struct {
	// WaitForAllMembers makes a recovery wait up to a second for every reachable member, so that
	// its verdict is the plain rule: complete at K holders, roll back below. Members' recoveries set it.
	WaitForAllMembers bool
	// RecoveryPreemptionLimit is the Submission.PreemptionLimit of Recover.
	RecoveryPreemptionLimit int
	// Home is this process, if it takes forwarded writes. Members name it to contenders.
	Home wire.Home
	// YieldsToHolder ends writes with wire.ErrContended while the members name another home. A recovery never yields.
	YieldsToHolder bool
	// MaxIdleTime, unless 0, makes a write take a new ballot if the present one has been idle for longer.
	MaxIdleTime time.Duration
	// ObserveWriters, unless nil, gets the members' report after each read, and if they refuse a Prepare because the allocation is busy.
	// GetKnownVersion is current then. It must not call the coordinator.
	ObserveWriters func(wire.HomeReport)
}

// Coordinator runs the writes and reads of one allocation. It is safe for
// concurrent use. Callbacks run without its lock, possibly before the call returns, and must not block.
//
// Each event updates the state and then runs advance, which derives from the
// state alone what to send and when to wake up.
type Coordinator struct {
	env          *wire.Environment
	allocation   cluster.AllocationID
	options      Options
	id           uint64
	knownVersion atomic.Uint64
	refresh      versionRefresh
	isBusy       atomic.Bool

	mutex sync.Mutex
	// now is the time of the event that is being handled.
	now time.Duration
	// queue holds the submissions that are in no batch of the present term.
	queue []*Submission
	// pendingCount and pendingBytes cover all submissions that have not ended.
	pendingCount, pendingBytes int
	// shortestTimeout is at most the timeout of each pending submission.
	shortestTimeout time.Duration
	// term is nil while the coordinator has no ballot.
	term          *term
	termCount     uint64
	highestBallot cluster.Ballot
	// lastCounter is the highest that a ballot of this coordinator has had, also one of a fallback.
	lastCounter     uint64
	submissionCount uint64
	// hasOtherWriter means that the last idle ballot was lost.
	hasOtherWriter bool
	runs           runTracker
	// relayTargets has the slots with a running historyRelay.
	relayTargets cluster.SlotSet
	// contentionLevel rises with each lost ballot and falls with each decision.
	contentionLevel int
	// prepareLatency scales the backoff to the cost of a takeover.
	prepareLatency time.Duration
	backoffUntil   time.Duration
	// progressAt is the last time at which a quorum was known to be reachable. It dates
	// from requests, not replies, which the network may deliver long after the quorum is lost.
	progressAt time.Duration
	// roundEndedAt is when a write quorum last finished a round. The contact with one counts as progress up to that time.
	roundEndedAt time.Duration
	// preemptedAt is when a write quorum last answered the Prepare of a ballot that was too low.
	preemptedAt time.Duration
	unanswered  unansweredCalls

	timer wire.Timer
	// timerAt is when timer fires. wakeAt is the earliest time that the running advance has asked for.
	timerAt, wakeAt time.Duration
	completions     []completion
}

type completion struct {
	done   func(history.Result, error)
	result history.Result
	err    error
}

// NewCoordinator returns a coordinator without a ballot. An idle one needs no cleanup.
func NewCoordinator(env *wire.Environment, allocation cluster.AllocationID, options Options) *Coordinator {
	return &Coordinator{env: env, allocation: allocation, options: options, id: env.Random(), timerAt: never, shortestTimeout: stallTimeout}
}

// GetKnownVersion returns the highest version that the coordinator knows to be decided.
func (c *Coordinator) GetKnownVersion() uint64 { return c.knownVersion.Load() }

// ObserveVersion records that version is decided.
func (c *Coordinator) ObserveVersion(version uint64) { cluster.RaiseAtomic(&c.knownVersion, version) }

// IsBusy returns wire.HomeReport.IsBusy as of the members' last reply to Accept, or their last refusal of Prepare.
func (c *Coordinator) IsBusy() bool { return c.isBusy.Load() }

func (c *Coordinator) reportWriters(report wire.HomeReport) {
	if c.options.ObserveWriters != nil {
		c.options.ObserveWriters(report)
	}
}

// GetPendingBytes returns the size of the submissions that have not ended.
func (c *Coordinator) GetPendingBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pendingBytes
}

// IsIdle reports whether the coordinator has no write to finish, and no fragment to deliver.
func (c *Coordinator) IsIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pendingCount == 0 && (c.term == nil || len(c.term.chain) == 0)
}

// Submit starts a write, and calls done once with its decided result or an error.
func (c *Coordinator) Submit(s *Submission, done func(history.Result, error)) {
	s.byteCount = s.Operation.GetEncodedSize()
	for _, payload := range s.Payloads {
		s.byteCount += len(payload)
	}
	c.beginEvent()
	defer c.endEvent()
	s.done, s.submittedAt, s.firstTerm, s.preemptionCount = done, c.now, c.termCount+1, 0
	c.submissionCount++
	s.index = c.submissionCount
	if t := c.term; c.pendingCount == 0 && t != nil && t.isActive() {
		if t.wasIdle = t.head == t.decided; s.isAhead || c.isTermOutdated(s) {
			c.endTerm()
		}
	}
	s.Holder, s.hasOwnKnownVersion = wire.Home{}, false
	c.shortestTimeout = min(c.shortestTimeout, s.getTimeout())
	c.pendingCount++
	c.pendingBytes += s.byteCount
	if c.pendingCount > maxPendingCount || (c.pendingCount > 1 && c.pendingBytes > maxPendingBytes) {
		c.failSubmission(s, wire.ErrOverloaded)
		return
	}
	s.InitStartTime(c.now)
	s.baseTerm = 0
	if t := c.term; t != nil && t.isActive() {
		// The write may wait in the queue for longer than the evidence lasts.
		t.resolveBase(s)
	}
	if s.HasShortBackoff && c.term == nil {
		c.backoffUntil = min(c.backoffUntil, c.now+c.getShortBackoff())
	}
	c.queue = append(c.queue, s)
}

// Recover completes or rolls back every tentative batch, and admits joining members, under a new ballot.
func (c *Coordinator) Recover(done func(error)) {
	c.Submit(&Submission{isRecovery: true, PreemptionLimit: c.options.RecoveryPreemptionLimit}, func(_ history.Result, err error) {
		done(err)
	})
}

// Withdraw ends a submission without calling its done, after which Submission.MayBeApplied
// is valid. It returns false if the submission has already ended: done is then called, if it has not been.
func (c *Coordinator) Withdraw(s *Submission) bool {
	c.beginEvent()
	defer c.endEvent()
	if s.done == nil {
		return false
	}
	c.queue = slices.DeleteFunc(c.queue, func(queued *Submission) bool { return queued == s })
	if c.term != nil {
		for _, entry := range c.term.chain {
			if i := slices.Index(entry.submissions, s); i >= 0 {
				// The batch stays in the chain, so it may still be sent even if it has not been.
				entry.submissions[i] = nil
				entry.delivery.acceptCount++
			}
		}
	}
	c.endSubmission(s)
	return true
}

func (c *Coordinator) beginEvent() {
	c.mutex.Lock()
	c.now = c.env.Clock.GetElapsed()
}

func (c *Coordinator) endEvent() {
	c.wakeAt = never
	c.advance()
	c.probeIfStalled()
	c.updateTimer()
	completions := c.completions
	c.completions = nil
	c.mutex.Unlock()
	for i := range completions {
		completions[i].done(completions[i].result, completions[i].err)
	}
}

// updateTimer never postpones the timer, because firing too early is harmless.
func (c *Coordinator) updateTimer() {
	switch {
	case c.wakeAt == never && c.timerAt != never:
		c.timer.Stop()
	case c.wakeAt >= c.timerAt:
		return
	case c.timer == nil:
		c.timer = c.env.Clock.AfterFunc(c.wakeAt-c.now, c.handleTimer)
	default:
		c.timer.Reset(c.wakeAt - c.now)
	}
	c.timerAt = c.wakeAt
}

func (c *Coordinator) handleTimer() {
	c.beginEvent()
	c.timerAt = never
	c.endEvent()
}

// waitUntil schedules an advance for deadline, unless it has passed. It never blocks.
func (c *Coordinator) waitUntil(deadline time.Duration) (hasPassed bool) {
	if deadline > c.now {
		c.wakeAt = min(c.wakeAt, deadline)
	}
	return deadline <= c.now
}

func (c *Coordinator) scheduleRetry() { c.waitUntil(c.now + retryInterval) }

func (c *Coordinator) advance() {
	for {
		c.expireSubmissions()
		if c.term == nil && !c.startTerm() {
			return
		}
		t := c.term
		if c.pendingCount > 0 && c.isMapNewer(t) {
			c.endTerm()
			continue
		}
		if !t.isActive() {
			c.advancePrepare(t)
		}
		if c.term == t && t.isActive() {
			c.advanceChain(t)
		}
		if c.term == t {
			return
		}
	}
}

func (c *Coordinator) isMapNewer(t *term) bool {
	group := c.env.Directory.GetGroup(c.allocation.Group)
	// A group that members have supplied lacks nodes, which the controllers' record of that epoch has.
	hasOtherNodes := group != nil && group != t.group && group.Epoch == t.ballot.Epoch && group.Members != t.group.Members
	return hasOtherNodes || (group != nil && group.Epoch > t.ballot.Epoch)
}

// expireSubmissions ends the submissions that have seen no progress for their timeout, and with them the term.
func (c *Coordinator) expireSubmissions() {
	oldest := c.findOldestSubmission()
	if oldest == nil || !c.waitUntil(max(oldest.submittedAt, c.progressAt)+c.shortestTimeout) {
		return
	}
	if c.term != nil {
		c.progressAt = max(c.progressAt, c.findProgress(c.term))
	}
	c.progressAt = max(c.progressAt, min(c.roundEndedAt, FindQuorumContact(c.env, c.allocation.Group)))
	isPreparing := c.term != nil && !c.term.isActive()
	getExpiry := func(s *Submission) time.Duration {
		// A member whose disk hangs still answers the reads that preceded Prepare, so early progress alone lengthens no timeout.
		awaitsFirstQuorum := isPreparing && max(c.roundEndedAt, c.preemptedAt) <= s.submittedAt
		if c.progressAt <= s.submittedAt || (awaitsFirstQuorum && c.progressAt < s.submittedAt+s.getTimeout()) {
			return max(s.submittedAt, c.progressAt) + s.getTimeout()
		}
		return c.progressAt + stallTimeout
	}
	earliestExpiry := never
	c.shortestTimeout = stallTimeout
	for s := range c.listPending {
		earliestExpiry, c.shortestTimeout = min(earliestExpiry, getExpiry(s)), min(c.shortestTimeout, s.getTimeout())
	}
	if !c.waitUntil(earliestExpiry) {
		return
	}
	cause := makeStaleMapError(c.allocation)
	if c.term != nil {
		cause = c.term.describeStall()
		c.endTerm()
	} else if group := c.env.Directory.GetGroup(c.allocation.Group); group != nil && group.Epoch >= c.getRequiredEpoch() {
		cause = errNoBallot
	}
	c.failQueued(func(s *Submission) error {
		if c.waitUntil(getExpiry(s)) {
			return cause
		}
		return nil
	})
}

// listPending iterates over the submissions that have not ended, oldest first.
func (c *Coordinator) listPending(yield func(*Submission) bool) {
	if c.pendingCount > len(c.queue) {
		for _, entry := range c.term.getUndecided() {
			for _, s := range entry.submissions {
				if s != nil && !yield(s) {
					return
				}
			}
		}
	}
	slices.Values(c.queue)(yield)
}

func (c *Coordinator) findOldestSubmission() *Submission {
	for s := range c.listPending {
		return s
	}
	return nil
}

// endTerm gives up the ballot. Undecided operations return to the queue: the next
// recovery keeps or undoes their batches, and members answer a repeat with the recorded result.
func (c *Coordinator) endTerm() {
	c.queue = slices.Collect(c.listPending)
	c.announceAbandonment(c.term)
	c.term = nil
}

// yieldTerm ends a term that a higher ballot has fenced, and backs off at random.
// The first loss has no backoff, because the other coordinator has usually finished.
func (c *Coordinator) yieldTerm() {
	lost := c.term
	c.endTerm()
	if c.contentionLevel > 0 {
		window := min(max(c.prepareLatency, time.Millisecond)<<c.contentionLevel, maxBackoff)
		if slices.ContainsFunc(c.queue, func(s *Submission) bool { return s.HasShortBackoff }) {
			window = c.getShortBackoff()
		}
		// A preemption is no progress, since one member suffices for it. So the backoff must leave time for a further ballot.
		c.backoffUntil = min(c.now+time.Duration(c.env.Random()%uint64(window)), c.progressAt+maxBackoff)
	}
	c.contentionLevel = min(c.contentionLevel+1, maxContentionLevel)
	c.queue = slices.DeleteFunc(c.queue, func(s *Submission) bool {
		s.preemptionCount++
		if lost.isActive() && s.firstTerm <= lost.number {
			// The displacement has succeeded once. Two homes that kept displacing each other would decide nothing.
			s.Displaced = wire.Home{}
		}
		if s.preemptionCount != s.PreemptionLimit {
			return false
		}
		c.completeSubmission(s, history.Result{}, wire.ErrContended)
		return true
	})
}

// getShortBackoff leaves a competitor time for one batch. Its second bound keeps a pause during Prepare from counting as latency.
func (c *Coordinator) getShortBackoff() time.Duration {
	return 4 * min(max(c.prepareLatency, time.Millisecond), time.Millisecond<<c.contentionLevel)
}

// observeRefusal learns from a member's status other than StatusOK.
func (c *Coordinator) observeRefusal(t *term, slot cluster.Slot, status wire.Status, promised cluster.Ballot) {
	if status == wire.StatusPreempted || status == wire.StatusSuperseded {
		t.fenced.Add(slot)
		if c.highestBallot.IsBelow(promised) {
			c.highestBallot = promised
		}
	}
	if status == wire.StatusNotMember || promised.Epoch > t.ballot.Epoch {
		c.env.Directory.RequestRefresh()
	}
}
