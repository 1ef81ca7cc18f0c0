package staging

import (
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// minStallTimeout remains after a stalled read, because the write quorum may have returned with that of the read.
	minStallTimeout = 600 * time.Millisecond
	// refusalDelay ends a stripe whose quorum keeps failing. It outlasts a reconnection.
	refusalDelay = time.Second
	// retryInterval paces requests to a member that failed, and checks for a newer map.
	retryInterval = 50 * time.Millisecond

	toleratedFailures = cluster.MemberCount - cluster.WriteQuorum
)

// Stripe sends the fragments of one stripe until a write quorum of one epoch has synced them.
// Each has its own queue of events, so that the transport copies the fragments of several stripes in parallel.
type Stripe struct {
	Blob cluster.UniqueID
	// Index and endOffset are relative to Blob.
	Index      uint32
	allocation cluster.AllocationID
	endOffset  int64
	stager     *Stager
	upload     *Upload
	receipts   *blobReceipts
	// hasEnded belongs to the events of upload, and the fields below it to those of the stripe.
	hasEnded bool

	events taskqueue.Serial
	// done, fragments and round are nil before Send, and after the end.
	done                 func()
	fragments            *erasure.Fragments
	round                *stripeRound
	startedAt, expiresAt time.Duration
	timer                wire.Timer
	cancelCause          error
}

// stripeRound is the state of a stripe under one epoch. A newer map replaces it.
type stripeRound struct {
	group                 *cluster.Group
	acknowledged, pending cluster.SlotSet
	failures              coordinator.SlotErrors
	// lastSentAt follows the start of the last call that repeated no failed one.
	lastSentAt time.Duration
}

// Send calls done once, after which the caller may reuse the memory of fragments: the transport has copied those that are
// still pending. The upload reports any failure.
func (s *Stripe) Send(fragments *erasure.Fragments, done func()) {
	s.events.Run(func() {
		s.stager.stripeCount.Add(1)
		s.fragments, s.done = fragments, done
		s.startedAt = s.stager.env.Clock.GetElapsed()
		s.expiresAt = max(s.upload.deadline.GetTime(s.startedAt), s.startedAt+minStallTimeout)
		s.timer = s.stager.env.Clock.AfterFunc(retryInterval, func() { s.events.Run(s.handleTimer) })
		s.advanceWrite()
	})
}

func (s *Stripe) cancelWrite(cause error) {
	s.events.Run(func() {
		s.cancelCause = cause
		if s.done != nil {
			s.endWrite(cause)
		}
	})
}

func (s *Stripe) handleTimer() {
	if s.done != nil {
		s.timer.Reset(retryInterval)
		s.advanceWrite()
	}
}

func (s *Stripe) endWrite(err error) {
	s.timer.Stop()
	s.stager.stripeCount.Add(-1)
	s.done()
	s.done, s.fragments, s.round = nil, nil, nil
	s.upload.endStripe(s, err)
}

// advanceWrite begins a round if the map has a newer epoch, and then sends the fragments that are due, or fails.
func (s *Stripe) advanceWrite() {
	group := s.stager.env.Directory.GetGroup(s.allocation.Group)
	err := s.cancelCause
	switch {
	case err != nil:
	case s.round == nil && group == nil:
		err = fmt.Errorf("%w: the cluster map lacks group %d", wire.ErrUnavailable, s.allocation.Group)
	case s.round == nil, group != nil && group.Epoch > s.round.group.Epoch:
		s.round = &stripeRound{group: group}
	default:
		if err = s.checkProgress(s.round); err != nil {
			// The body may start again in another group, within the same deadline.
			s.upload.deadline.RecordRead(s.startedAt, s.stager.env.Clock.GetElapsed())
		}
	}
	if err != nil {
		s.endWrite(err)
		return
	}
	for slot := range s.findDueSlots(s.round).All() {
		s.sendFragment(s.round, slot)
	}
}

// findDueSlots returns the slots that are neither acknowledged nor pending. It omits backlogged nodes unless the quorum needs them.
func (s *Stripe) findDueSlots(r *stripeRound) cluster.SlotSet {
	unsent := cluster.AllSlots &^ (r.acknowledged | r.pending)
	var backlogged cluster.SlotSet
	for slot := range unsent.All() {
		if s.stager.isBacklogged(r.group.Members[slot].Node) {
			backlogged.Add(slot)
		}
	}
	if (backlogged | r.failures.FindFailed(nil)).Count() > toleratedFailures {
		return unsent
	}
	return unsent &^ backlogged
}

func (s *Stripe) sendFragment(r *stripeRound, slot cluster.Slot) {
	env, node := s.stager.env, r.group.Members[slot].Node
	load, reply := s.stager.getNodeLoad(node), new(wire.StatusReply)
	address := wire.FragmentAddress{Blob: s.Blob, Stripe: s.Index, Slot: slot}
	request := &wire.Stage{Allocation: s.allocation, Epoch: r.group.Epoch, Address: address, Fragment: s.fragments[slot]}
	r.pending.Add(slot)
	load.callCount.Add(1)
	env.Transport.Call(node, wire.ClassBulk, request, reply, func(err error) {
		load.callCount.Add(-1)
		if err = wire.GetReplyError(reply.Status, err); err == nil {
			load.acknowledgedAt.Store(int64(env.Clock.GetElapsed()))
		} else if reply.Status == wire.StatusNotMember {
			env.Directory.RequestRefresh()
		}
		s.events.Run(func() { s.recordReply(r, slot, err) })
	})
	if r.failures[slot] == nil {
		r.lastSentAt = env.Clock.GetElapsed()
	}
}

func (s *Stripe) recordReply(r *stripeRound, slot cluster.Slot, err error) {
	r.pending.Remove(slot)
	r.failures[slot] = err
	if err == nil {
		r.acknowledged.Add(slot)
		s.receipts.addReceipt(r.group.Epoch, slot)
	}
	missed := cluster.AllSlots &^ (r.acknowledged | r.pending)
	if missed != 0 && r.acknowledged.Count() >= cluster.WriteQuorum {
		s.stager.ReportMissedStripe(s.allocation, s.Blob, s.Index, missed)
	}
	if r == s.round && r.acknowledged.Count() == cluster.WriteQuorum {
		s.upload.deadline.RecordWriteQuorum()
		s.endWrite(nil)
	}
}

// checkProgress returns an error if the stripe cannot reach its quorum. On a
// slow link it may wait beyond expiresAt, while its fragments or earlier ones are transferred.
func (s *Stripe) checkProgress(r *stripeRound) error {
	now, progressing := s.stager.env.Clock.GetElapsed(), r.acknowledged
	var lastTransferAt time.Duration
	for slot := range (cluster.AllSlots &^ (r.acknowledged | r.failures.FindFailed(nil))).All() {
		node := r.group.Members[slot].Node
		acknowledgedAt := time.Duration(s.stager.getNodeLoad(node).acknowledgedAt.Load())
		transferredAt := s.stager.env.Transport.GetProgressTime(node, r.lastSentAt)
		if lastTransferAt = max(lastTransferAt, transferredAt); now-max(acknowledgedAt, transferredAt) < deadline.Timeout {
			progressing.Add(slot)
		}
	}
	// TCP shares a saturated link unevenly, so one transfer stands for all. That ends, because only the calls up to lastSentAt count.
	isLinkBusy := lastTransferAt > s.startedAt && now-lastTransferAt < deadline.Timeout
	if now+minStallTimeout >= s.expiresAt {
		// Earlier waits of the call do not count against a group whose write quorum is reachable.
		s.expiresAt = min(coordinator.ExtendDeadline(s.stager.env, r.group.ID, s.expiresAt), s.startedAt+deadline.Timeout)
	}
	isRefused := now-s.startedAt >= refusalDelay && r.isQuorumBlockedBy(wire.ErrNotSent)
	if isRefused && isLinkBusy {
		// A connection that the link has starved is closed like that of a dead node, but its node answers pings.
		isRefused = now-coordinator.FindQuorumContact(s.stager.env, r.group.ID) >= deadline.Timeout
	}
	isStalled := now >= s.expiresAt && progressing.Count() < cluster.WriteQuorum && !isLinkBusy
	switch {
	case r.isQuorumBlockedBy(wire.ErrPermission):
		return wire.ErrPermission
	case r.isQuorumBlockedBy(wire.ErrNoSpace), (isRefused || isStalled) && r.failures.FindFailed(wire.ErrNoSpace) != 0:
		// The text alone is kept, because the error must have one class.
		return fmt.Errorf("%w: %s", wire.ErrNoSpace, s.makeQuorumError(r).Error())
	case isRefused, isStalled:
		return s.makeQuorumError(r)
	default:
		return nil
	}
}

func (r *stripeRound) isQuorumBlockedBy(class error) bool {
	return r.failures.FindFailed(class).Count() > toleratedFailures
}

func (s *Stripe) makeQuorumError(r *stripeRound) error {
	return r.failures.MakeQuorumError(r.group, fmt.Sprintf("stripe %d", s.Index), cluster.WriteQuorum, r.acknowledged)
}
