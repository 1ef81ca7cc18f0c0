package coordinator

import (
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxCallsPerMember stops the pipeline to a member that does not answer.
	maxCallsPerMember = 64
	// A failed member is retried after a delay that doubles between these bounds. The first
	// is short because a member that is behind catches up within a round trip.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	// The fast path gets half as long again as the first W members took, within these bounds.
	minCertifyDelay = 500 * time.Microsecond
	maxCertifyDelay = 5 * time.Millisecond
)

// sendAccepts brings each member that can receive up to the head of the chain.
func (c *Coordinator) sendAccepts(t *term, health groupHealth) {
	c.updateWithheld(t, health)
	for slot := range (cluster.AllSlots &^ (t.fenced | t.withheld)).All() {
		m := &t.members[slot]
		if health.down.Has(slot) {
			m.failed = true
			continue
		}
		if m.failed {
			// The first repetition may omit the fragments that the member has refused.
			isRefusedAgain := t.awaitsRefusals && m.retryDelay > minRetryDelay
			if m.callCount > 0 || len(t.chain) == 0 || isRefusedAgain || !c.waitUntil(m.retryAt) {
				continue
			}
			m.failed, m.sent, m.certificateSent = false, m.accepted, m.certified
		}
		if entries := t.getEntriesAbove(m.sent); len(entries) > 0 && m.callCount < maxCallsPerMember {
			c.sendAccept(t, slot, entries)
			c.recordSend(t, slot)
		}
	}
}

func (c *Coordinator) sendAccept(t *term, slot cluster.Slot, entries []*chainEntry) {
	m := &t.members[slot]
	request := &wire.Accept{
		Allocation:    c.allocation,
		Ballot:        t.ballot,
		Home:          c.options.Home,
		Decided:       t.decided,
		DecisionLag:   m.decisionLag,
		Certified:     t.certifiable,
		FastPathLimit: t.fastPathLimit,
		Recovery:      t.certifiable+1 < t.recoveryVersion,
		Batches:       make([]wire.BatchPayload, len(entries)),
	}
	for i, entry := range entries {
		request.Batches[i] = entry.makePayload(slot, m.refusesFragments && entry.batch.Version <= t.certifiable)
		entry.delivery.acceptCount++
	}
	fallback := t.takeFallback(slot)
	if fallback != nil {
		request.Fallback = fallback.request
	}
	m.sent, m.certificateSent, m.commitSent = t.head.Version, t.certifiable, t.decided.Version
	m.callCount++
	// The callback holds versions and counters, not entries, so a hung member does not retain fragments.
	first, last, certified := t.head.Version+1-uint64(len(request.Batches)), t.head.Version, t.certifiable
	lastDelivery := entries[len(entries)-1].delivery
	sentAt, reply := c.now, new(wire.AcceptReply)
	c.env.Transport.Call(t.group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
		c.beginEvent()
		defer c.endEvent()
		if err == nil {
			t.clock.addSample(slot, reply.WallTime, sentAt, c.now)
		}
		if isPermanentlyRejected(reply.Status, err) {
			lastDelivery.acceptCount--
		}
		if err != nil {
			// A reply that has failed to decode may have any fields.
			*reply = wire.AcceptReply{}
		}
		if fallback != nil {
			lastDelivery.isReplaced = lastDelivery.isReplaced || reply.IsReplaced
			c.handleFallbackReply(fallback, slot, reply.Fallback)
		}
		if !c.handleAcceptReply(t, slot, certified, reply, err) {
			return
		}
		c.isBusy.Store(reply.IsBusy)
		m.memberTime, m.repliedAt = reply.Elapsed, c.now
		m.accepted = max(m.accepted, last)
		t.recordVotes(slot, c.now)
		t.upgrade.recordOffer(slot, reply.OfferedFormat)
		for _, entry := range t.getUndecided() {
			if index := entry.batch.Version - first; entry.batch.Version >= first && index < uint64(len(reply.Outcomes)) {
				entry.recordOutcome(reply.Outcomes[index])
			}
		}
	})
}

// isPermanentlyRejected reports whether a member has not stored an Accept, and cannot store that message later.
func isPermanentlyRejected(status wire.Status, err error) bool {
	return errors.Is(err, wire.ErrNotSent) || errors.Is(wire.GetReplyError(status, err), wire.ErrPermission) ||
		(err == nil && (status == wire.StatusPreempted || status == wire.StatusNoSpace))
}

// handleAcceptReply handles a reply to Accept or Certify, and reports whether the member stored the request.
func (c *Coordinator) handleAcceptReply(t *term, slot cluster.Slot, certified uint64, reply *wire.AcceptReply, err error) bool {
	c.unanswered.recordReply(slot)
	if c.term != t {
		return false
	}
	m := &t.members[slot]
	m.callCount--
	t.errors[slot] = wire.GetReplyError(reply.Status, err)
	if err == nil {
		t.recordSpace(slot, reply.LowSpace, reply.HasRecordSpace)
		m.refusesFragments = reply.Status == wire.StatusNoSpace || reply.Status == wire.StatusBacklogged || (m.refusesFragments && reply.LowSpace)
	}
	if t.errors[slot] == nil && t.witnesses.HasOther(slot, reply.RunID) {
		// The witness may have promised a higher ballot, and have told it that it lacks these batches.
		t.fenced.Add(slot)
		t.restarted.Add(slot)
		c.runs.current[slot] = reply.RunID
		return false
	}
	if t.errors[slot] == nil {
		m.certified, m.retryDelay = max(m.certified, certified), 0
		return true
	}
	if err == nil {
		c.observeRefusal(t, slot, reply.Status, reply.Promised)
	}
	if err == nil && reply.Status == wire.StatusBehind {
		m.recordCatchUp(reply.Committed, c.now)
		c.startRelayIfStuck(t, slot)
	}
	if !m.failed {
		m.retryDelay = min(max(2*m.retryDelay, minRetryDelay), maxRetryDelay)
		m.failed, m.retryAt = true, c.now+m.retryDelay
	}
	return false
}

// sendCertificates starts the certified path: at once if the fast path is excluded or needs a member
// that is known to be down or slow, and otherwise after a delay that adapts to the round trip.
func (c *Coordinator) sendCertificates(t *term, health groupHealth) {
	if t.certifiable == t.decided.Version {
		return
	}
	undecided := t.getUndecided()
	oldest, failed := undecided[0], t.getFailed()
	absent := (health.slow | failed | t.fenced) &^ t.getAcceptors(oldest.batch.Version)
	if absent == 0 && !oldest.batch.NeedsCertificate {
		delay := min(max((oldest.certifiableAt-oldest.createdAt)/2, minCertifyDelay), maxCertifyDelay)
		if !c.waitUntil(oldest.certifiableAt + delay) {
			return
		}
	}
	head := undecided[t.certifiable-t.decided.Version-1].batch.GetHead()
	for slot := range (cluster.AllSlots &^ (failed | t.fenced)).All() {
		m := &t.members[slot]
		if m.certificateSent >= head.Version || m.sent < head.Version || m.callCount >= maxCallsPerMember {
			continue
		}
		m.certificateSent = head.Version
		m.callCount++
		reply := new(wire.AcceptReply)
		request := &wire.Certify{Allocation: c.allocation, Ballot: t.ballot, Head: head}
		c.env.Transport.Call(t.group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
			c.beginEvent()
			defer c.endEvent()
			if c.handleAcceptReply(t, slot, head.Version, reply, err) {
				t.recordVotes(slot, c.now)
			}
		})
		c.recordSend(t, slot)
	}
}

// sendCommits announces the last decision to the members that no Accept has carried it to.
func (c *Coordinator) sendCommits(t *term, health groupHealth) {
	var request *wire.Commit
	for slot := range (cluster.AllSlots &^ health.down).All() {
		m := &t.members[slot]
		if m.commitSent >= t.decided.Version {
			continue
		}
		if request == nil {
			missed := (health.down | health.slow | t.fenced | t.getFailed()) &^ t.getAcceptors(t.decided.Version)
			request = &wire.Commit{Allocation: c.allocation, Decided: t.decided, Missed: missed}
		}
		m.commitSent, request.DecisionLag = t.decided.Version, m.decisionLag
		c.env.Transport.Send(t.group.Members[slot].Node, wire.ClassForeground, request)
	}
}
