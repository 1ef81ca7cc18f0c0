package coordinator

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Each term finds the base version of a write anew from its start time, so no version outlives the history that it refers to.
// That is right only while the ballot stands, but no batch that is created after its loss is decided.

const (
	// stallProbeInterval paces the probes of a coordinator whose writes make no progress.
	stallProbeInterval = 50 * time.Millisecond
	// homeLogMargin covers the writes that reach a new home after its Prepare, because they have waited for the previous home.
	homeLogMargin = 2 * time.Second
)

// probeQuery costs a member nothing, because the request asks for no answer.
var probeQuery = history.Query{Kind: history.QueryFile, Path: "/"}

// baseEvidence is what a term knows of past acknowledgements. Prepare supplies it, so a healthy write sends nothing for it.
type baseEvidence struct {
	// reports cover the time until the kept batches are decided, if their members have promised the ballot, and so acknowledge no earlier one.
	reports    baseReports
	recovered  knownHistory
	preparedAt time.Duration
	// isDelayed means that the reports are those of a slow Prepare.
	isDelayed bool
	// decisions has the term's own, as Committed.
	decisions       wire.Timeline
	firstDecisionAt time.Duration
}

func (p *recoveryPlan) describeHistory() knownHistory {
	known := knownHistory{decidedVersion: p.base.Version, lastVersion: p.base.Version, hashes: []history.Hash{p.base.Hash}}
	for _, kept := range p.kept {
		known.lastVersion, known.hashes = kept.batch.Version, append(known.hashes, kept.batch.Hash)
		known.witnesses = append(known.witnesses, kept.batch.Witnesses)
	}
	return known
}

func (e *baseEvidence) recordDecision(now time.Duration, version uint64) {
	if e.decisions.CountEntries() == 0 {
		e.firstDecisionAt = now
	}
	e.decisions.AddEntry(now, wire.Acknowledgements{Committed: version})
	if now-e.firstDecisionAt > wire.TimelineDuration {
		e.reports = nil
	}
}

func (e *baseEvidence) hasDecidedBy(instant time.Duration) bool {
	return e.decisions.CountEntries() > 0 && e.firstDecisionAt <= instant
}

func (e *baseEvidence) findBase(startedAt time.Duration) Base {
	var decidedVersion uint64
	if e.hasDecidedBy(startedAt) {
		decided, isExact := e.decisions.FindEntry(startedAt)
		if !isExact {
			return Base{IsUncertain: true}
		}
		// An earlier ballot may have acknowledged the kept batches that this one had not decided yet.
		if decidedVersion = decided.Committed; decidedVersion >= e.recovered.lastVersion {
			return Base{Version: decidedVersion, isSettled: true}
		}
	}
	base := Base{IsUncertain: true}
	if reports := e.reports.selectValid(startedAt); reports.getReporters().Count() >= cluster.DataCount {
		base = reports.findBase(startedAt, e.recovered)
	}
	base.Version = max(base.Version, decidedVersion)
	return base
}

// resolveBase gives s its base version in the active term t. It returns false if s needs the reports of a later Prepare.
func (t *term) resolveBase(s *Submission) bool {
	if s.BaseVersionFixed || s.isRecovery {
		return true
	}
	base := t.evidence.findBase(s.startedAt)
	if s.baseTerm == t.number {
		// The write has waited for a later batch. Reports that arrived meanwhile may lower its base version.
		if !base.IsUncertain && base.Version < s.Operation.BaseVersion {
			s.Operation.BaseVersion = base.Version
		}
		return true
	}
	mayImprove := (base.IsUncertain || (!base.isSettled && t.evidence.isDelayed)) && s.startedAt < t.evidence.preparedAt
	if (mayImprove || base.isAmbiguous) && s.firstTerm > t.number && s.Operation.MayConflict() {
		return false
	}
	s.baseTerm, s.Operation.BaseVersion, s.Operation.IsBaseUncertain = t.number, base.Version, base.IsUncertain
	return true
}

// getLogAge returns how far back the members' logs must reach for the pending writes.
func (c *Coordinator) getLogAge() (age time.Duration) {
	for s := range c.listPending {
		if !s.BaseVersionFixed {
			age = max(age, c.now-s.startedAt)
		}
	}
	if !c.options.Home.IsZero() {
		return age + homeLogMargin
	}
	return age + maxReportWait
}

// probeIfStalled lets an active term without progress learn that it is fenced. It then abandons its undecided batches.
func (c *Coordinator) probeIfStalled() {
	t, oldest := c.term, c.findOldestSubmission()
	if t == nil || !t.isActive() || oldest == nil || oldest.isRecovery {
		return
	}
	if c.waitUntil(max(oldest.submittedAt, c.progressAt, t.lastProbeAt) + stallProbeInterval + c.env.GetGroupLoad(t.group).GetAllowance()) {
		t.lastProbeAt = c.now
		c.wakeAt = min(c.wakeAt, c.now+stallProbeInterval)
		c.sendProbes(t, c.getIdleMembers(), &wire.Read{Allocation: c.allocation, Query: probeQuery})
	}
}

// getIdleMembers returns the members that owe the term no reply. An overloaded member is not among them.
func (c *Coordinator) getIdleMembers() cluster.SlotSet {
	t, idle := c.term, cluster.AllSlots
	if t == nil {
		return idle
	}
	if !t.isActive() {
		return idle &^ t.prepare.pending
	}
	for slot := range cluster.AllSlots.All() {
		if t.members[slot].callCount > 0 {
			idle.Remove(slot)
		}
	}
	return idle
}

func (c *Coordinator) sendProbes(t *term, slots cluster.SlotSet, request *wire.Read) {
	for slot := range (slots &^ (t.probed | getGroupHealth(c.env.Transport, t.group).down)).All() {
		t.probed.Add(slot)
		sentAt, reply := c.now, new(wire.ReadReply)
		c.env.Transport.Call(t.group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
			c.beginEvent()
			defer c.endEvent()
			t.probed.Remove(slot)
			switch {
			case c.term != t || wire.GetReplyError(reply.Status, err) != nil:
			case t.ballot.IsBelow(reply.Promised):
				c.observeRefusal(t, slot, wire.StatusPreempted, reply.Promised)
			default:
				t.evidence.reports.addReport(baseReport{
					slot: slot, runID: reply.RunID, log: reply.Log, sentAt: sentAt, receivedAt: c.now, isUnfenced: reply.Promised != t.ballot,
				})
			}
		})
	}
}

// announceAbandonment tells the members that the term's undecided batches were not acknowledged, whoever holds them.
func (c *Coordinator) announceAbandonment(t *term) {
	if !t.isActive() || t.head.Version <= t.getAcknowledgedVersion() {
		return
	}
	if t.fallback != nil && t.getUndecided()[0].delivery.isReplaced {
		// The hashes show that such a batch is not in the history.
		return
	}
	abandonment := &wire.Abandonment{Ballot: t.ballot, Version: t.getAcknowledgedVersion()}
	request := &wire.Commit{Allocation: c.allocation, Decided: t.decided, Abandoned: abandonment}
	for slot := range (cluster.AllSlots &^ getGroupHealth(c.env.Transport, t.group).down).All() {
		c.env.Transport.Send(t.group.Members[slot].Node, wire.ClassForeground, request)
	}
}

// recordVotes follows each positive reply to Accept or Certify. A kept batch gets no date, because a member may have voted for it long ago.
func (t *term) recordVotes(slot cluster.Slot, now time.Duration) {
	m := &t.members[slot]
	for _, entry := range t.getUndecided() {
		batch := entry.batch
		isVote := m.certified >= batch.Version || (m.accepted >= batch.Version && batch.IsDecidedByWriteQuorum())
		if isVote && batch.Format >= 5 && batch.Ballot == t.ballot && !entry.voters.Has(slot) {
			entry.voters.Add(slot)
			entry.votedAt[slot] = now
		}
	}
}

// recordDecisionLags lets the voters of entry date its decision. Each of them can then prove that it
// preceded a write, although other voters have failed and the Commit arrives only after the write's start.
func (t *term) recordDecisionLags(entry *chainEntry, now time.Duration) {
	for slot := range cluster.AllSlots.All() {
		m := &t.members[slot]
		if m.decisionLag = 0; entry.voters.Has(slot) {
			m.decisionLag = max(wire.GetAge(now, entry.votedAt[slot]), time.Nanosecond)
		}
	}
}

// announceLateDecision tells the members when a stalled term has decided their batches.
// By their replies alone, those might have been acknowledged before the writes that began meanwhile.
func (c *Coordinator) announceLateDecision(t *term, decided history.Head) {
	for slot := range t.getAcceptors(decided.Version).All() {
		m := &t.members[slot]
		late := &wire.LateDecision{
			Ballot: t.ballot, Version: t.getAcknowledgedVersion(), RunID: t.witnesses[slot], Time: m.memberTime + wire.GetAge(c.now, m.repliedAt),
		}
		request := &wire.Commit{Allocation: c.allocation, Decided: decided, DecisionLag: m.decisionLag, Late: late}
		c.env.Transport.Send(t.group.Members[slot].Node, wire.ClassForeground, request)
	}
}
