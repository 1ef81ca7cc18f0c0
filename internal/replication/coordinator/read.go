package coordinator

import (
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// hedgeCount further members are asked each time that a read's timer fires.
	hedgeCount = 2
	// spareCount further members are asked from the start if the transport advises it, so that the slowest two set no latency.
	spareCount       = 2
	maxHedgeInterval = 100 * time.Millisecond
	// maxSpareAllowance is reached if the members report queues, which spares would lengthen.
	maxSpareAllowance = 50 * time.Millisecond
	// maxLoadedInterval keeps the timer precise enough for the timeouts that it also enforces.
	maxLoadedInterval = 500 * time.Millisecond
)

// ParkTimeout bounds the time for which a member delays its reply to a Read, while it waits for a commit.
const ParkTimeout = 100 * time.Millisecond

// ReadOptions describes a linearizable read.
type ReadOptions struct {
	Query history.Query
	// WithData also returns the content of a file that is one inline blob, unless that blob is CachedBlob.
	WithData   bool
	CachedBlob cluster.UniqueID
	// WithFrame makes the members add the fragments of a frame other than CachedBlob, if Frames is set and has space. It needs WithData.
	WithFrame bool
	Frames    *FrameBuffer
	frame     *frameReplies
	// WithCurrentVersion makes Answer.Version include every acknowledged write. Otherwise it includes only those that change the
	// answer. The read then waits for the undecided writes to other paths too, but not for those that follow its first replies.
	WithCurrentVersion bool
	// Deadline is 0 unless a write follows. The read then fails at that elapsed time, as ExtendDeadline moves it.
	Deadline time.Duration
	// writeStartedAt is set by ReadWithBase. asksAllMembers also waits briefly for each responsive one.
	writeStartedAt *time.Duration
	asksAllMembers bool
	// doubtDeadline replaces the end of that wait while the base version is in doubt.
	doubtDeadline time.Duration
}

// ReadResult is a decided answer that is no older than any write acknowledged before the read began.
type ReadResult struct {
	Answer history.Answer
	// Data is nil unless ReadOptions.WithData applied.
	Data []byte
	// HasFrame means that ReadOptions.Frames has the file's fragments for a fetch that begins soon.
	HasFrame bool
	// Base is set by ReadWithBase. It is decided, and holds for the paths whose current state the query reads.
	Base Base
}

// Read calls done once, within a few seconds.
func (c *Coordinator) Read(options ReadOptions, done func(*ReadResult, error)) {
	now := c.env.Clock.GetElapsed()
	if c.hasDeadlinePassed(&options, now) {
		done(nil, errNoContact)
		return
	}
	if options.frame = options.Frames.beginRead(now); options.frame != nil {
		frames, frame, cachedBlob, report := options.Frames, options.frame, options.CachedBlob, done
		done = func(result *ReadResult, err error) {
			frames.endRead(frame, result, cachedBlob, c.env.Clock.GetElapsed())
			report(result, err)
		}
	}
	c.startRead(options, now, now, 0, done)
}

func (c *Coordinator) hasDeadlinePassed(options *ReadOptions, now time.Duration) bool {
	return options.Deadline != 0 && now >= ExtendDeadline(c.env, c.allocation.Group, options.Deadline)
}

func (c *Coordinator) startRead(
	options ReadOptions, startedAt, now time.Duration, minEpoch cluster.Epoch, done func(*ReadResult, error),
) {
	r := &quorumRead{coordinator: c, options: options, startedAt: startedAt, done: done}
	r.minEpoch, r.timerSetAt = max(minEpoch, c.allocation.CreationEpoch), now
	r.group = c.env.Directory.GetGroup(c.allocation.Group)
	r.allowance = c.env.GetGroupLoad(r.group).GetAllowance()
	r.interval = max(c.env.Transport.GetHedgeDelay(), r.getMinInterval())
	if options.asksAllMembers {
		r.spareCount = cluster.MemberCount - cluster.DataCount
	} else if c.env.Transport.ShouldSendSpares() && r.allowance < maxSpareAllowance {
		r.spareCount = spareCount
	}
	if r.hasStaleMap() {
		c.env.Directory.RequestRefresh()
	} else {
		r.rule.leadership = c.getLeadership(r.group)
	}
	r.mutex.Lock()
	r.timer = c.env.Clock.AfterFunc(r.interval, r.handleTimer)
	r.endEvent()
}

func (c *Coordinator) getLeadership(group *cluster.Group) *leadership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t := c.term; t != nil && t.isEstablished() && t.ballot.Epoch == group.Epoch {
		return &leadership{ballot: t.ballot, decided: t.decided}
	}
	return nil
}

// readPhase is what a read is waiting for.
type readPhase uint8

const (
	phaseQuorum    readPhase = iota // K voting replies
	phaseDecision                   // the outcome of the tentative batches that affect the answer
	phaseAnswer                     // an answer at the resolved version or above
	phaseFragments                  // K fragments of the answer's blob
)

// quorumRead drives one readRule. A newer map restarts it as a new quorumRead.
type quorumRead struct {
	coordinator *Coordinator
	options     ReadOptions
	startedAt   time.Duration
	spareCount  int
	group       *cluster.Group
	done        func(*ReadResult, error)

	mutex    sync.Mutex
	minEpoch cluster.Epoch
	rule     readRule
	reports  baseReports
	phase    readPhase
	// asked members are not asked again until the phase changes or the timer fires. pending members owe a reply to this phase.
	asked, pending cluster.SlotSet
	// unanswered members owe a reply to any phase.
	unanswered cluster.SlotSet
	// timerCount is the number of times that the timer has fired in this phase.
	timerCount int
	errors     SlotErrors
	// answerers are the members that the quorum phase asked for an answer.
	answerers cluster.SlotSet
	// request is reused, because the transport encodes it during the call.
	request   wire.Read
	result    ReadResult
	fragments erasure.Fragments
	timer     wire.Timer
	interval  time.Duration
	// timerSetAt precedes the start of interval.
	timerSetAt time.Duration
	// allowance is the silence that the load of the members explains, as of the last timer.
	allowance time.Duration
	// lastSentAt follows the start of the last first request to a member in this phase. contacted has those members.
	lastSentAt time.Duration
	contacted  cluster.SlotSet
	recovery   recoverySchedule
	// isCrowded is set once any member has reported it. The members then recover, and the read does not poll them.
	isCrowded bool
	// roundTime is that of the first voting reply, less ParkTimeout. Unlike the quorum's, it omits the wait for a member that was out.
	roundTime time.Duration
	// baseDeadline, unless 0, ends the wait of ReadOptions.asksAllMembers.
	baseDeadline time.Duration
	// conclusion is set once, and runs after the mutex is released.
	conclusion  func()
	isConcluded bool
	// isBallotConfirmed means that a quorum had promised nothing above the ballot of rule.leadership.
	isBallotConfirmed bool
}

func (r *quorumRead) getMinInterval() time.Duration { return min(r.allowance, maxLoadedInterval) }

func (r *quorumRead) hasStaleMap() bool { return r.group == nil || r.group.Epoch < r.minEpoch }

func (r *quorumRead) endEvent() {
	if r.conclusion == nil && !r.hasStaleMap() {
		r.advance()
	}
	mustConclude := r.conclusion != nil && !r.isConcluded
	r.isConcluded = r.conclusion != nil
	r.mutex.Unlock()
	if mustConclude {
		r.timer.Stop()
		if r.isBallotConfirmed {
			r.coordinator.confirmBallot(r.rule.leadership.ballot, r.startedAt)
		}
		r.conclusion()
	}
}

func (r *quorumRead) failRead(err error) { r.conclusion = func() { r.done(nil, err) } }

func (r *quorumRead) enterPhase(phase readPhase) {
	if r.phase != phase {
		r.phase, r.asked, r.pending, r.timerCount = phase, 0, 0, 0
		r.contacted = 0
	}
}

func (r *quorumRead) advance() {
	switch {
	case r.phase == phaseFragments:
		r.gatherFragments()
	case !r.rule.hasQuorum():
		if r.errors.getDenied().Count() > cluster.MemberCount-cluster.DataCount {
			r.failRead(wire.ErrPermission)
			return
		}
		r.askMembers(cluster.DataCount-r.rule.replied.Count(), r.rule.replied)
	case r.shouldAwaitBaseReports():
		// Every member has been asked. A reply or the timer ends the wait.
	case !r.rule.isResolved():
		r.enterPhase(phaseDecision)
		if r.isCrowded {
			r.awaitDecisionAtMembers()
		} else {
			r.askMembers(r.getAnswerCount(), 0)
		}
	default:
		if reply := r.rule.chooseAnswer(r.options.CachedBlob); reply != nil {
			r.adoptAnswer(reply)
		} else if r.phase != phaseQuorum || r.pending&r.answerers == 0 || r.timerCount > 0 {
			r.enterPhase(phaseAnswer)
			r.askMembers(r.getAnswerCount(), 0)
		}
	}
}

// getAnswerCount returns how many members to ask for a newer answer.
func (r *quorumRead) getAnswerCount() int {
	if r.options.WithData {
		return cluster.DataCount
	}
	return 1
}

// askMembers keeps count requests pending, plus the hedges. It prefers healthy members, then low slots, whose fragments need no decoding.
func (r *quorumRead) askMembers(count int, excluded cluster.SlotSet) {
	r.askFurtherMembers(count+r.spareCount+hedgeCount*r.timerCount-r.pending.Count(), excluded)
}

func (r *quorumRead) askFurtherMembers(count int, excluded cluster.SlotSet) {
	if count <= 0 {
		return
	}
	var firstSlot cluster.Slot
	if r.allowance > 0 || r.isCrowded {
		// Many clients make those six queue, so each takes its own six.
		firstSlot = cluster.Slot(r.coordinator.id % cluster.MemberCount)
	}
	health := getGroupHealth(r.coordinator.env.Transport, r.group)
	if r.options.frame != nil {
		health.slow |= r.options.Frames.Latencies.findSlowSlots(r.group, r.timerSetAt) &^ health.down
	}
	for _, preferred := range [...]cluster.SlotSet{cluster.AllSlots &^ (health.slow | health.down), health.slow, health.down} {
		for offset := range cluster.Slot(cluster.MemberCount) {
			slot := (firstSlot + offset) % cluster.MemberCount
			if !(preferred &^ (excluded | r.asked)).Has(slot) {
				continue
			}
			r.askMember(slot)
			count--
			if count == 0 {
				return
			}
		}
	}
}

func (r *quorumRead) askMember(slot cluster.Slot) {
	request := &r.request
	*request = wire.Read{
		Allocation: r.coordinator.allocation,
		Query:      r.options.Query,
		// A listing is costly, so only one member and the spares compute it.
		WithAnswer:         r.phase != phaseQuorum || r.answerers.Count() <= r.spareCount || r.options.Query.IsSinglePath(),
		WithFragment:       r.options.WithData,
		CachedBlob:         r.options.CachedBlob,
		WithCurrentVersion: r.options.WithCurrentVersion,
		// Progress can extend a read beyond stallTimeout.
		Timeout: max(r.startedAt+stallTimeout-r.coordinator.env.Clock.GetElapsed(), refusalDelay),
	}
	sentAt := r.coordinator.env.Clock.GetElapsed()
	if startedAt := r.options.writeStartedAt; startedAt != nil {
		request.WithLog, request.LogAge = true, sentAt-*startedAt+maxReportDelay
	}
	if r.rule.leadership != nil {
		request.Decided = &r.rule.leadership.decided
	}
	// A member's first reply must not wait for a batch that it lacks: it may show that a candidate has too few holders.
	if r.rule.replied.Has(slot) {
		request.MinVersion, request.AwaitsDecision = r.rule.getAwaitedVersion(), r.isCrowded && r.phase == phaseDecision
	}
	if request.WithAnswer {
		r.answerers.Add(slot)
	}
	r.asked.Add(slot)
	r.pending.Add(slot)
	r.unanswered.Add(slot)
	request.WithFrame = r.phase == phaseQuorum && r.options.frame.addRequest(slot, r.group.Members[slot].Node, sentAt)
	phase, reply, withFrame := r.phase, new(wire.ReadReply), request.WithFrame
	r.coordinator.env.Transport.Call(r.group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
		if withFrame {
			r.options.frame.addReply(slot, reply, err, r.coordinator.env.Clock.GetElapsed())
		}
		r.mutex.Lock()
		defer r.endEvent()
		r.unanswered.Remove(slot)
		if phase == r.phase || r.phase == phaseFragments {
			r.pending.Remove(slot)
		}
		if r.conclusion == nil {
			r.handleReply(slot, sentAt, reply, err)
		}
	})
	if !r.contacted.Has(slot) {
		r.contacted.Add(slot)
		r.lastSentAt = r.coordinator.env.Clock.GetElapsed()
	}
}

func (r *quorumRead) handleReply(slot cluster.Slot, sentAt time.Duration, reply *wire.ReadReply, err error) {
	// A Read has no epoch, so the node cannot tell that its map is old.
	if err == nil && reply.Status == wire.StatusOK && isEarlierMembership(r.group, slot, reply.Promised) {
		reply.Status = wire.StatusNotReady
	}
	r.errors[slot] = wire.GetReplyError(reply.Status, err)
	if err != nil {
		return
	}
	if reply.Status == wire.StatusNotMember {
		r.coordinator.env.Directory.RequestRefresh()
	}
	if reply.Promised.Epoch > r.group.Epoch && r.phase != phaseFragments {
		r.minEpoch = max(r.minEpoch, reply.Promised.Epoch)
		r.coordinator.env.Directory.RequestRefresh()
		r.restartOnNewerMap()
		return
	}
	if reply.Status == wire.StatusOK {
		if r.rule.replied == 0 {
			r.roundTime = max(r.coordinator.env.Clock.GetElapsed()-sentAt-ParkTimeout, 0)
		}
		r.rule.addReply(slot, reply)
		r.isCrowded = r.isCrowded || reply.IsCrowded
		if reply.Log != nil {
			r.reports.addReport(baseReport{slot: slot, log: reply.Log, sentAt: sentAt, receivedAt: r.coordinator.env.Clock.GetElapsed()})
		}
	}
}

// isEarlierMembership reports whether promised comes from a superseded process, or from a node that lacks the map
// which gave it slot. Either may lack acknowledged writes.
func isEarlierMembership(group *cluster.Group, slot cluster.Slot, promised cluster.Ballot) bool {
	return promised.Epoch != 0 && promised.Epoch < group.Members[slot].GetStartEpoch()
}

func (r *quorumRead) restartOnNewerMap() {
	c := r.coordinator
	if group := c.env.Directory.GetGroup(c.allocation.Group); group != nil && group.Epoch >= r.minEpoch &&
		(r.group == nil || group.Epoch > r.group.Epoch) {
		minEpoch := r.minEpoch
		r.conclusion = func() { c.startRead(r.options, r.startedAt, c.env.Clock.GetElapsed(), minEpoch, r.done) }
	}
}

func (r *quorumRead) adoptAnswer(reply *wire.ReadReply) {
	if err := codec.Decode(reply.Answer, &r.result.Answer); err != nil {
		r.failRead(fmt.Errorf("%w: answer at version %d: %w", wire.ErrUnavailable, reply.AnswerVersion, err))
		return
	}
	r.coordinator.ObserveVersion(reply.AnswerVersion)
	r.coordinator.reportWriters(r.rule.findWriters())
	r.isBallotConfirmed = r.rule.leadership != nil && !r.rule.leadership.ballot.IsBelow(r.rule.getHighestPromise())
	if r.options.writeStartedAt != nil {
		r.result.Base = r.findBase(reply.AnswerVersion)
	}
	if blob, inline := r.result.Answer.GetInlineBlob(); !inline || !r.options.WithData || blob.ID == r.options.CachedBlob {
		r.conclusion = func() { r.done(&r.result, nil) }
		return
	}
	if r.phase == phaseDecision {
		// The other parked requests end with the same commit, so their fragments are not late yet.
		r.timerCount = 0
		r.timer.Reset(r.interval)
	}
	r.phase = phaseFragments
	r.gatherFragments()
}

// gatherFragments uses only fragments whose checksum binds them to the answer's blob, whatever their member's version.
func (r *quorumRead) gatherFragments() {
	blob, _ := r.result.Answer.GetInlineBlob()
	var present cluster.SlotSet
	for slot := range r.rule.replied.All() {
		if fragment := r.rule.replies[slot].Fragment; r.fragments[slot] == nil && erasure.Verify(blob.ID, 0, slot, fragment) {
			r.fragments[slot] = fragment
		}
		if r.fragments[slot] != nil {
			present.Add(slot)
		}
	}
	decode := func(fragments *erasure.Fragments, err error) {
		if err == nil {
			r.result.Data, err = erasure.Decode(make([]byte, 0, blob.Size), new(erasure.OrderByShard(blob.ID, fragments)), int(blob.Size))
		}
		if err != nil {
			r.done(nil, err)
			return
		}
		r.done(&r.result, nil)
	}
	switch {
	case present.Count() >= cluster.DataCount:
		r.conclusion = func() { decode(&r.fragments, nil) }
	case (present|r.pending).Count() < cluster.DataCount || r.timerCount > 0:
		request := StripeRequest{Allocation: r.coordinator.allocation, Blob: blob.ID, Class: wire.ClassForeground, Present: r.fragments}
		r.conclusion = func() { FetchFileStripe(r.coordinator.env, request.Allocation, request, decode) }
	}
}

func (r *quorumRead) handleTimer() {
	r.mutex.Lock()
	r.discountPause(r.coordinator.env.Clock.GetElapsed())
	if r.conclusion == nil && r.phase != phaseFragments {
		r.restartOnNewerMap()
	}
	mustRecover := false
	if r.conclusion == nil {
		env := r.coordinator.env
		elapsed := env.Clock.GetElapsed() - r.startedAt
		r.expireRead(elapsed)
		// Replies may have raised the allowance since the timer was set.
		if r.allowance = env.GetGroupLoad(r.group).GetAllowance(); elapsed >= min(r.allowance, stallTimeout/2) {
			r.timerCount++
			r.asked = r.pending
		}
		r.interval = max(min(2*r.interval, maxHedgeInterval), r.getMinInterval())
		r.timer.Reset(r.interval)
		mustRecover = r.phase == phaseDecision && !r.isCrowded &&
			r.recovery.claimIfDue(env, r.rule.getHighestPromise(), elapsed, max(r.roundTime, r.allowance/2))
	}
	r.endEvent()
	if mustRecover {
		r.runRecovery()
	}
}

func (r *quorumRead) expireRead(elapsed time.Duration) {
	isQuorumUnreachable := !r.rule.hasQuorum() && r.errors.getUnreachable().Count() > cluster.MemberCount-cluster.DataCount
	now := r.startedAt + elapsed
	isExpired := r.coordinator.hasDeadlinePassed(&r.options, now) || (isQuorumUnreachable && elapsed >= refusalDelay) ||
		(elapsed >= ContactDelay && now >= max(r.startedAt, r.findProgress())+stallTimeout)
	switch {
	case r.phase == phaseFragments, !isExpired:
	case r.hasStaleMap():
		r.failRead(makeStaleMapError(r.coordinator.allocation))
	case r.phase == phaseDecision:
		r.failRead(fmt.Errorf("%w: a write at version %d is undecided, and deciding it needs %d nodes",
			wire.ErrUnavailable, r.rule.getAwaitedVersion(), cluster.WriteQuorum))
	default:
		r.failRead(r.errors.MakeQuorumError(r.group, "a read", cluster.DataCount, r.rule.replied))
	}
}

// findProgress returns the last progress of the phase. A decision needs a write quorum, so the replies of fewer members are none.
func (r *quorumRead) findProgress() time.Duration {
	if r.hasStaleMap() {
		return 0
	}
	env := r.coordinator.env
	progressAt := findTransferProgress(env.Transport, r.group, cluster.DataCount, r.rule.replied, r.lastSentAt)
	if r.phase == phaseDecision {
		progressAt = max(progressAt, r.startedAt+min(slowRoundCount*r.roundTime, maxWorkTime))
		return min(progressAt, FindQuorumContact(env, r.group.ID))
	}
	return progressAt
}
