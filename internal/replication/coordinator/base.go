package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A write's base version is the highest one that may have been acknowledged when the write arrived. It has two sources:
//
//   - The term knows what it has decided. That is exact, but right only while the ballot stands. A batch of a lost ballot
//     is never decided, so this value goes into the term's batches, and is discarded with the term.
//   - The members' replies give a baseBound, which holds under any ballot and at any later coordinator.
//
// Replies to Prepare and Accept carry the bound's input, so an uncontended write sends nothing for it.

// stallProbeInterval paces the probes of a coordinator whose writes make no progress.
const stallProbeInterval = 50 * time.Millisecond

// probeQuery costs a member nothing, because the request asks for no answer.
var probeQuery = history.Query{Kind: history.QueryFile, Path: "/"}

// arrivalGroup holds the bound of the submissions that arrived between two requests to members.
type arrivalGroup struct {
	baseBound
	serial          uint64
	submissionCount int
	// asked members have been sent a request since the group's last submission arrived.
	asked cluster.SlotSet
	// boundAt is when the group first had a bound, or never.
	boundAt time.Duration
}

// baseTracker has the arrival groups of a coordinator's pending submissions.
type baseTracker struct {
	// groups ascends by serial. A group has every report of the later ones.
	groups     []*arrivalGroup
	lastSerial uint64
	// probed members owe the reply to a probe.
	probed         cluster.SlotSet
	lastStallProbe time.Duration
}

// getLastGroup returns nil if there is no group.
func (b *baseTracker) getLastGroup() *arrivalGroup {
	if len(b.groups) == 0 {
		return nil
	}
	return b.groups[len(b.groups)-1]
}

// addSubmission starts to find the base version of s.
func (b *baseTracker) addSubmission(s *Submission) {
	s.confirmedBase, s.termBase, s.arrival = history.NoBaseVersion, history.NoBaseVersion, nil
	if s.BaseVersionFixed {
		s.confirmedBase = s.Operation.BaseVersion
	}
	isCheckDisabled := s.BaseVersionFixed && s.Operation.BaseVersion == history.NoBaseVersion
	if s.isRecovery || isCheckDisabled {
		return
	}
	if last := b.getLastGroup(); last == nil || last.asked != 0 {
		b.lastSerial++
		b.groups = append(b.groups, &arrivalGroup{serial: b.lastSerial, boundAt: never})
	}
	s.arrival = b.getLastGroup()
	s.arrival.submissionCount++
}

// removeSubmission leaves in s the base version that a later attempt may keep.
func (b *baseTracker) removeSubmission(s *Submission) {
	group := s.arrival
	if group == nil {
		return
	}
	if version := min(s.confirmedBase, group.getVersion()); version != history.NoBaseVersion {
		s.Operation.BaseVersion, s.BaseVersionFixed = version, true
	}
	s.arrival, s.HasTimelyBase = nil, group.boundAt <= s.BaseDeadline
	group.submissionCount--
	if group.submissionCount == 0 {
		b.groups = slices.DeleteFunc(b.groups, func(other *arrivalGroup) bool { return other == group })
	}
}

// recordRequest returns the serial of the last group that the reply of slot will inform.
func (b *baseTracker) recordRequest(slot cluster.Slot) uint64 {
	if last := b.getLastGroup(); last != nil {
		last.asked.Add(slot)
	}
	return b.lastSerial
}

func (b *baseTracker) addReport(
	serial uint64, members *cluster.Group, slot cluster.Slot, promised cluster.Ballot, report wire.Acknowledgements,
) {
	for _, group := range slices.Backward(b.groups) {
		if group.serial > serial {
			continue
		}
		isNew := group.addReport(members, slot, promised, report)
		if !isNew {
			// The earlier groups already have this report, or a lower one.
			return
		}
	}
}

// recordBoundTimes follows each event that may have added a report.
func (b *baseTracker) recordBoundTimes(now time.Duration) {
	for _, group := range slices.Backward(b.groups) {
		if group.boundAt != never {
			return
		}
		if group.hasQuorum() {
			group.boundAt = now
		}
	}
}

// isBaseLate reports whether neither the members nor t had given s a base version by its BaseDeadline.
func (s *Submission) isBaseLate(t *term) bool {
	return s.BaseDeadline != 0 && s.arrival != nil && min(s.arrival.boundAt, max(s.submittedAt, t.firstBatchAt)) > s.BaseDeadline
}

// assignBaseVersion sets the base version of a copy of the operation that enters a batch of the present term.
func (s *Submission) assignBaseVersion() {
	if s.arrival != nil {
		s.confirmedBase = min(s.confirmedBase, s.arrival.getVersion())
		s.Operation.BaseVersion = min(s.confirmedBase, s.termBase)
	}
}

// sendProbes asks members for their Acknowledgements when no Prepare or Accept does so in time.
func (c *Coordinator) sendProbes() {
	last := c.bases.getLastGroup()
	if last == nil {
		return
	}
	var slots cluster.SlotSet
	if c.term == nil || !c.term.isEstablished() {
		slots = cluster.AllSlots &^ last.asked
	}
	// A stalled term learns from a probe that it is fenced, and a stalled Prepare that the holder has abandoned its batches.
	if c.waitUntil(max(c.findOldestSubmission().submittedAt, c.progressAt, c.bases.lastStallProbe) + stallProbeInterval) {
		c.bases.lastStallProbe = c.now
		c.wakeAt = min(c.wakeAt, c.now+stallProbeInterval)
		slots |= c.getIdleMembers()
	}
	slots &^= c.bases.probed
	if slots == 0 {
		return
	}
	group := c.env.Directory.GetGroup(c.allocation.Group)
	if group == nil || group.Epoch < c.getRequiredEpoch() {
		return
	}
	for slot := range (slots &^ getGroupHealth(c.env.Transport, group).down).All() {
		c.sendProbe(group, slot)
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

func (c *Coordinator) sendProbe(group *cluster.Group, slot cluster.Slot) {
	c.bases.probed.Add(slot)
	serial, reply := c.bases.recordRequest(slot), new(wire.ReadReply)
	request := &wire.Read{Allocation: c.allocation, Query: probeQuery}
	c.env.Transport.Call(group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
		c.beginEvent()
		defer c.endEvent()
		c.bases.probed.Remove(slot)
		if wire.GetReplyError(reply.Status, err) != nil {
			return
		}
		c.bases.addReport(serial, group, slot, reply.Promised, reply.Acknowledged)
		if t := c.term; t != nil && t.isActive() && t.ballot.Epoch == group.Epoch && t.ballot.IsBelow(reply.Promised) {
			c.observeRefusal(t, slot, wire.StatusPreempted, reply.Promised)
		}
	})
}

// yieldWithBaseVersions is yieldTerm after a brief wait for the bound of the submissions that are pending now.
// One that leaves for another coordinator without it would get a base version that includes the winner's write.
func (c *Coordinator) yieldWithBaseVersions(t *term) {
	if t.yieldAt == 0 {
		t.yieldAt, t.awaitedGroup = c.now+briefVoteWait, c.bases.getLastGroup()
	}
	if t.awaitedGroup == nil || c.isBoundFinal(t, t.awaitedGroup) || c.waitUntil(t.yieldAt) {
		c.yieldTerm()
	}
}

// isBoundFinal reports whether no prompt reply can lower the bound of group further.
func (c *Coordinator) isBoundFinal(t *term, group *arrivalGroup) bool {
	return group.getVersion() <= c.GetKnownVersion() || selectHealthy(c.env.Transport, t.group, cluster.AllSlots&^group.reporters) == 0
}

// announceAbandonment tells the members that the term's undecided batches were not acknowledged, whoever holds them.
func (c *Coordinator) announceAbandonment(t *term) {
	if !t.isActive() || t.head.Version <= t.getAcknowledgedVersion() {
		return
	}
	abandonment := &wire.Abandonment{Ballot: t.ballot, Version: t.getAcknowledgedVersion()}
	request := &wire.Commit{Allocation: c.allocation, Decided: t.decided, Abandoned: abandonment}
	for slot := range (cluster.AllSlots &^ getGroupHealth(c.env.Transport, t.group).down).All() {
		c.env.Transport.Send(t.group.Members[slot].Node, wire.ClassForeground, request)
	}
}
