package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A timeout counts from the last progress of the slowest member that the quorum needs. Counting any member
// would delay the refusal without a quorum, and a fixed timeout would fail, and repeat, every step on a slow link.

// maxWorkTime is how long a busy member may need for an operation at the work limit of package history.
const maxWorkTime = 10 * time.Second

// ContactDelay is the time that a call waits before it asks for its contact with a quorum, which may send pings.
const ContactDelay = 250 * time.Millisecond

// RefusalTimeout is the time after a call's last contact with a write quorum from which no further step begins.
const RefusalTimeout = 4400 * time.Millisecond

// FindQuorumContact returns the last time at which a write quorum of the group was known to be reachable, or 0.
func FindQuorumContact(env *wire.Environment, id cluster.GroupID) time.Duration {
	group := env.Directory.GetGroup(id)
	if group == nil {
		return 0
	}
	return findQuorumProgress(cluster.WriteQuorum, 0, func(slot cluster.Slot) time.Duration {
		return env.Transport.GetContactTime(group.Members[slot].Node)
	})
}

// ExtendDeadline returns the later of deadline, and RefusalTimeout after the last contact with a write quorum of the group.
func ExtendDeadline(env *wire.Environment, id cluster.GroupID, deadline time.Duration) time.Duration {
	if deadline-env.Clock.GetElapsed() > RefusalTimeout-ContactDelay {
		return deadline
	}
	if contactAt := FindQuorumContact(env, id); contactAt != 0 {
		return max(deadline, contactAt+RefusalTimeout)
	}
	return deadline
}

// findQuorumProgress returns the latest time since which requiredCount members have each answered or advanced.
func findQuorumProgress(requiredCount int, answered cluster.SlotSet, getProgressTime func(cluster.Slot) time.Duration) time.Duration {
	if answered.Count() >= requiredCount {
		// The request waits for more than a quorum, so the answers count only from their own times.
		answered = 0
	}
	times := make([]time.Duration, 0, cluster.MemberCount)
	for slot := range (cluster.AllSlots &^ answered).All() {
		times = append(times, getProgressTime(slot))
	}
	slices.Sort(times)
	return times[cluster.MemberCount-requiredCount]
}

// findTransferProgress is findQuorumProgress for the calls that began by sentAt.
func findTransferProgress(
	transport wire.Transport, group *cluster.Group, requiredCount int, answered cluster.SlotSet, sentAt time.Duration,
) time.Duration {
	return findQuorumProgress(requiredCount, answered, func(slot cluster.Slot) time.Duration {
		return transport.GetProgressTime(group.Members[slot].Node, sentAt)
	})
}

// unansweredCalls has the start of the first call to each member since its last reply, in any term.
// Later calls show no progress of that member: one whose disk hangs keeps answering reads.
type unansweredCalls struct {
	slots  cluster.SlotSet
	sentAt [cluster.MemberCount]time.Duration
}

func (u *unansweredCalls) recordSend(slot cluster.Slot, now time.Duration) {
	if !u.slots.Has(slot) {
		u.slots.Add(slot)
		u.sentAt[slot] = now
	}
}

// recordReply also takes a failed call.
func (u *unansweredCalls) recordReply(slot cluster.Slot) { u.slots.Remove(slot) }

func (u *unansweredCalls) limitSendTime(slot cluster.Slot, sentAt time.Duration) time.Duration {
	if u.slots.Has(slot) {
		return min(sentAt, u.sentAt[slot])
	}
	return sentAt
}

// findProgress returns the last progress of the step that t waits for.
func (c *Coordinator) findProgress(t *term) time.Duration {
	transport, workEnd := c.env.Transport, min(t.findWorkEnd(), c.now)
	return findQuorumProgress(cluster.WriteQuorum, t.getAnswered(), func(slot cluster.Slot) time.Duration {
		m, node := &t.members[slot], t.group.Members[slot].Node
		progressAt := max(m.caughtUpAt, transport.GetProgressTime(node, c.unanswered.limitSendTime(slot, t.lastSentAt)))
		if workEnd > progressAt && m.callCount > 0 && transport.GetHealth(node) < wire.HealthSilent {
			return workEnd
		}
		return progressAt
	})
}

// findWorkEnd returns the time until which a responsive member may be applying an undecided operation on a prefix, or 0.
func (t *term) findWorkEnd() time.Duration {
	for _, entry := range t.getUndecided() {
		if operations := entry.batch.Operations; len(operations) == 1 && estimateCost(&operations[0]) == prefixCost {
			return max(entry.createdAt, t.decidedAt) + maxWorkTime
		}
	}
	return 0
}

// getAnswered returns the members that have finished the step that the term waits for.
func (t *term) getAnswered() cluster.SlotSet {
	if !t.isActive() {
		return t.prepare.getAnswered()
	}
	version := t.decided.Version + 1
	if acceptors := t.getAcceptors(version); acceptors.Count() < cluster.WriteQuorum {
		return acceptors | t.withheld
	}
	return t.getCertifiers(version)
}

// recordSend follows a call to slot. The repetition of a failed call is no progress, or it could extend the timeout forever.
func (c *Coordinator) recordSend(t *term, slot cluster.Slot) {
	now := c.env.Clock.GetElapsed()
	c.unanswered.recordSend(slot, now)
	if t.errors[slot] == nil {
		t.lastSentAt = now
	}
}

// recordCatchUp takes the version in a reply with StatusBehind.
func (m *memberProgress) recordCatchUp(version uint64, now time.Duration) {
	if m.isBehind && version > m.catchUpVersion {
		m.caughtUpAt = now
	}
	if !m.isBehind || version > m.catchUpVersion {
		m.relayAt = now + relayDelay
	}
	m.isBehind, m.catchUpVersion = true, max(m.catchUpVersion, version)
}
