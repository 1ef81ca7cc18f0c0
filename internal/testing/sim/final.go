package sim

import (
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// refusalTimeout is the promised time within which a write without a quorum returns.
	refusalTimeout = 5 * time.Second
	// availabilityTimeout outlasts the calls that the fault phase left hanging, and the backoff after them.
	availabilityTimeout = 30 * time.Second
)

// runFinalPhase checks the promises that hold once the faults stop.
func (s *simulation) runFinalPhase() {
	s.stopFaults()
	if s.drawChance(2) {
		s.checkWriteWithSevenMembers()
	}
	s.waitUntilConverged()
	if s.isRouted && !s.getGroup().IsHandingOver() {
		s.checkRoutedAvailability()
		s.stopFaults()
		s.waitUntilConverged()
	}
	s.stopPredecessor()
	if s.getGroup().IsHandingOver() && s.drawChance(2) {
		s.finishHandover()
		s.waitUntilConverged()
	}
	lost := s.drawSlots(toleratedLossCount)
	for slot := range lost.All() {
		s.getMember(slot).process.crashProcess()
	}
	s.markIf(s.getGroup().IsHandingOver() && !lost.Has(s.getGroup().Incoming.Slot), markFourLostDuringHandover)
	s.finishHandover()
	s.checkReads()
	switch s.random.IntN(16) {
	case 0:
		s.checkRefusal()
	case 1:
		s.checkReplacement(lost)
	case 2:
		s.checkFifthLoss(lost)
	case 3, 4:
		if s.isRouted {
			s.checkRoutedRefusal()
		}
	}
}

// runWrite returns the error of one put.
func (s *simulation) runWrite(c *client, timeout time.Duration) (err error) {
	c.submitWrite(c.newInlinePut(s.drawPath()), func(_ history.Result, writeError error) { err = writeError })
	if !s.clock.AdvanceUntil(timeout, func() bool { return c.pendingCount == 0 }) {
		s.failf("liveness: a write has not returned within %v", timeout)
	}
	return err
}

// checkWriteWithSevenMembers cuts off three members, among them all that are joining or have corrupt fragments.
func (s *simulation) checkWriteWithSevenMembers() {
	const absentCount = cluster.MemberCount - cluster.WriteQuorum
	absent := s.getJoiningSlots() | s.corruptSlots
	if absent.Count() > absentCount {
		return
	}
	for slot := range (cluster.AllSlots &^ s.drawSlots(cluster.WriteQuorum)).All() {
		if absent.Count() < absentCount {
			absent.Add(slot)
		}
	}
	s.setIsolation(absent, true)
	c, deadline := s.newClient(s.models[0]), s.clock.GetElapsed()+availabilityTimeout
	for err := s.runWrite(c, availabilityTimeout); err != nil; err = s.runWrite(c, availabilityTimeout) {
		if s.clock.GetElapsed() > deadline {
			s.failf("liveness: no write succeeds with slots %010b absent: %v", absent, err)
		}
		s.clock.Advance(100 * time.Millisecond)
	}
	s.mark(markWriteWithSevenMembers)
	s.setIsolation(absent, false)
}

// checkReads reads every path. Only a file that has lost too many fragments may be unavailable.
func (s *simulation) checkReads() {
	for _, model := range s.models {
		c := s.newClient(model)
		for _, path := range paths {
			query, latest := history.Query{Kind: history.QueryFile, Path: path}, model.getLatest()
			blob, hasBlob := history.AnswerQuery(latest.view, model.id, &latest.state, &query).GetInlineBlob()
			isLost := hasBlob && s.getFragmentSlots(model, blob.ID, 0).Count() < cluster.DataCount
			s.markIf(isLost, markLostFileUnavailable)
			c.startRead(query, func(_ *coordinator.ReadResult, err error) {
				if err != nil && (!isLost || !model.getStripe(blob.ID, 0).isLost) {
					s.failf("read of %q from %d repaired members fails: %v", path, cluster.DataCount, err)
				}
			})
		}
		if !s.clock.AdvanceUntil(availabilityTimeout, func() bool { return c.pendingCount == 0 }) {
			s.failf("liveness: a read has not returned within %v", availabilityTimeout)
		}
	}
}

// checkRefusal writes while four members are down, which the client may not know. Other writers may preempt it.
func (s *simulation) checkRefusal() {
	s.profile.detectsFailures = s.drawChance(2)
	for range s.random.IntN(4) {
		c := s.newClient(s.models[0])
		c.AfterFunc(s.drawLongDelay(), func() { c.submitWrite(c.newInlinePut(s.drawPath()), nil) })
	}
	if err := s.runWrite(s.newClient(s.models[0]), refusalTimeout); !errors.Is(err, wire.ErrUnavailable) {
		s.failf("a write with %d members down returns %v", toleratedLossCount, err)
	}
	s.mark(markRefusalWithoutQuorum)
}

// checkReplacement requires that the group returns to ten complete members after four are lost for good.
func (s *simulation) checkReplacement(lost cluster.SlotSet) {
	for slot := range lost.All() {
		s.admitMember(s.drawSpareMachine(slot))
	}
	s.lossSlots = 0
	s.waitUntilConverged()
	s.mark(markFourMembersReplaced)
}

// checkFifthLoss returns five members with disks that are known to be old. None of them may vote, so nothing is answered.
func (s *simulation) checkFifthLoss(lost cluster.SlotSet) {
	for lost.Count() == toleratedLossCount {
		lost |= s.drawSlots(1)
	}
	for slot := range lost.All() {
		s.restartWithLostState(s.getMember(slot), s.drawImage(s.getMember(slot)))
	}
	c := s.newClient(s.models[0])
	c.startRead(c.drawQuery(), func(_ *coordinator.ReadResult, err error) {
		if err == nil {
			s.failf("a read succeeds with %d joining members", lost.Count())
		}
	})
	// Waiting for the refusal would cost seconds of futile recoveries, so only an early result is checked.
	c.submitWrite(c.newInlinePut(s.drawPath()), func(_ history.Result, err error) {
		if err == nil {
			s.failf("a write succeeds with %d joining members", lost.Count())
		}
	})
	s.clock.Advance(300 * time.Millisecond)
	s.mark(markFifthOldDisk)
}
