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

// runFinalPhase checks the promises that hold once the faults stop. Every group converges, and then g loses members.
func (g *placementGroup) runFinalPhase() {
	g.stopFaults()
	if g.drawChance(2) {
		g.checkWriteWithSevenMembers()
	}
	for _, other := range g.groups {
		other.waitUntilConverged()
	}
	if owner := g.allocations[0]; len(owner.locations) > 0 {
		owner.waitUntilCollected()
		owner.checkReadsAcrossRelocation()
	}
	if g.isRouted && !g.getGroup().IsHandingOver() {
		g.checkRoutedAvailability()
		g.stopFaults()
		g.waitUntilConverged()
	}
	g.stopPredecessor()
	if g.getGroup().IsHandingOver() && g.drawChance(2) {
		g.finishHandover()
		g.waitUntilConverged()
	}
	lost := g.drawSlots(toleratedLossCount)
	for slot := range lost.All() {
		g.getMember(slot).process.crashProcess()
	}
	g.markIf(g.getGroup().IsHandingOver() && !lost.Has(g.getGroup().Incoming.Slot), markFourLostDuringHandover)
	g.finishHandover()
	g.checkReads()
	switch g.random.IntN(16) {
	case 0:
		g.checkRefusal()
	case 1:
		g.checkReplacement(lost)
	case 2:
		g.checkFifthLoss(lost)
	case 3, 4:
		if g.isRouted {
			g.checkRoutedRefusal()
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
func (g *placementGroup) checkWriteWithSevenMembers() {
	const absentCount = cluster.MemberCount - cluster.WriteQuorum
	absent := g.getJoiningSlots() | g.corruptSlots
	if absent.Count() > absentCount {
		return
	}
	for slot := range (cluster.AllSlots &^ g.drawSlots(cluster.WriteQuorum)).All() {
		if absent.Count() < absentCount {
			absent.Add(slot)
		}
	}
	g.setIsolation(absent, true)
	// A handover may give an absent slot to another machine meanwhile.
	defer func() {
		for _, m := range g.machines[1:] {
			m.isIsolated = false
		}
	}()
	c, deadline := g.newClient(g.models[0]), g.clock.GetElapsed()+availabilityTimeout
	for err := g.runWrite(c, availabilityTimeout); err != nil; err = g.runWrite(c, availabilityTimeout) {
		if g.clock.GetElapsed() > deadline {
			g.failf("liveness: no write succeeds with slots %010b absent: %v", absent, err)
		}
		g.clock.Advance(100 * time.Millisecond)
	}
	g.mark(markWriteWithSevenMembers)
}

// checkReads reads every path. Only a file that has lost too many fragments may be unavailable.
func (g *placementGroup) checkReads() {
	for _, model := range g.models {
		c := g.newClient(model)
		for _, path := range paths {
			query, latest := history.Query{Kind: history.QueryFile, Path: path}, model.getLatest()
			blob, hasBlob := history.AnswerQuery(latest.view, model.id, &latest.state, &query).GetInlineBlob()
			isLost := hasBlob && g.getFragmentSlots(model, blob.ID, 0).Count() < cluster.DataCount
			g.markIf(isLost, markLostFileUnavailable)
			c.startRead(query, func(_ *coordinator.ReadResult, err error) {
				if err != nil && (!isLost || !model.getStripe(blob.ID, 0).isLost) {
					g.failf("read of %q from %d repaired members fails: %v", path, cluster.DataCount, err)
				}
			})
		}
		if !g.clock.AdvanceUntil(availabilityTimeout, func() bool { return c.pendingCount == 0 }) {
			g.failf("liveness: a read has not returned within %v", availabilityTimeout)
		}
	}
}

// checkRefusal writes while four members are down, which the client may not know. Other writers may preempt it.
func (g *placementGroup) checkRefusal() {
	g.profile.detectsFailures = g.drawChance(2)
	for range g.random.IntN(4) {
		c := g.newClient(g.models[0])
		c.AfterFunc(g.drawLongDelay(), func() { c.submitWrite(c.newInlinePut(g.drawPath()), nil) })
	}
	if err := g.runWrite(g.newClient(g.models[0]), refusalTimeout); !errors.Is(err, wire.ErrUnavailable) {
		g.failf("a write with %d members down returns %v", toleratedLossCount, err)
	}
	g.mark(markRefusalWithoutQuorum)
}

// checkReplacement requires that the group returns to ten complete members after four are lost for good.
func (g *placementGroup) checkReplacement(lost cluster.SlotSet) {
	for slot := range lost.All() {
		g.admitMember(g.drawSpareMachine(slot))
	}
	g.lossSlots = 0
	g.waitUntilConverged()
	g.mark(markFourMembersReplaced)
}

// checkFifthLoss returns five members with disks that are known to be old. None of them may vote, so nothing is answered.
func (g *placementGroup) checkFifthLoss(lost cluster.SlotSet) {
	for lost.Count() == toleratedLossCount {
		lost |= g.drawSlots(1)
	}
	for slot := range lost.All() {
		g.restartWithLostState(g.getMember(slot), g.drawImage(g.getMember(slot)))
	}
	c := g.newClient(g.models[0])
	c.startRead(c.drawQuery(), func(_ *coordinator.ReadResult, err error) {
		if err == nil {
			g.failf("a read succeeds with %d joining members", lost.Count())
		}
	})
	// Waiting for the refusal would cost seconds of futile recoveries, so only an early result is checked.
	c.submitWrite(c.newInlinePut(g.drawPath()), func(_ history.Result, err error) {
		if err == nil {
			g.failf("a write succeeds with %d joining members", lost.Count())
		}
	})
	g.clock.Advance(300 * time.Millisecond)
	g.mark(markFifthOldDisk)
}
