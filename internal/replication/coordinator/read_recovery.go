package coordinator

import (
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// MinRecoveryDelay is how long a reader waits for a Commit before it fences the
// batch's coordinator. It is long enough not to preempt one that is merely busy.
const MinRecoveryDelay = 200 * time.Millisecond

const (
	// minParkedCount members hold a request of a crowded read, because one may miss the Commit.
	minParkedCount = 3
	// writerRoundCount rounds end a batch that a member already holds: its certificate and its Commit.
	writerRoundCount = 2
	// slowRoundCount rounds precede the timeout of a wait for a decision: the read's first, the writer's, and a recovery's three.
	slowRoundCount = 1 + writerRoundCount + 3
)

// recoverySchedule decides when a waiting read runs a recovery. Every reader of a busy
// file waits at once, and their recoveries would preempt each other and the writers. So
// the delay is random, and starts again whenever a new ballot shows that someone else is at work.
type recoverySchedule struct {
	promised cluster.Ballot
	// dueAt counts from the start of the read. It is 0 until the delay starts.
	dueAt     time.Duration
	isRunning bool
}

// claimIfDue reports whether the caller must run a recovery now.
func (s *recoverySchedule) claimIfDue(env *wire.Environment, promised cluster.Ballot, elapsed, roundTime time.Duration) bool {
	if s.dueAt == 0 || s.promised != promised {
		delay := min(MinRecoveryDelay+20*env.Transport.GetHedgeDelay(), stallTimeout/4)
		jitter := time.Duration(env.Random() % uint64(delay))
		s.promised, s.dueAt = promised, elapsed+writerRoundCount*roundTime+delay+jitter
	}
	if s.isRunning || elapsed < s.dueAt {
		return false
	}
	s.isRunning = true
	return true
}

// awaitDecisionAtMembers keeps requests parked at healthy members, which are silent on purpose, so the timer adds no hedges.
func (r *quorumRead) awaitDecisionAtMembers() {
	health := getGroupHealth(r.coordinator.env.Transport, r.group)
	// A first reply may show that a candidate has too few holders.
	r.askFurtherMembers(cluster.MemberCount, r.rule.replied|r.unanswered)
	parked := r.pending & r.rule.replied &^ (health.slow | health.down)
	r.askFurtherMembers(max(r.getAnswerCount(), minParkedCount)-parked.Count(), 0)
}

// recoverForRead ends at the first preemption, and does nothing while other submissions
// are pending or have just ended: in these cases, another batch decides the tail.
func (c *Coordinator) recoverForRead(done func(error)) {
	c.mutex.Lock()
	isBusy := c.pendingCount > 0 || c.env.Clock.GetElapsed() < c.progressAt+MinRecoveryDelay
	c.mutex.Unlock()
	if isBusy {
		done(wire.ErrContended)
		return
	}
	c.Submit(&Submission{isRecovery: true, PreemptionLimit: 1}, func(_ history.Result, err error) { done(err) })
}

// runRecovery gets the candidates decided. A reader without a write grant asks a member to do it.
func (r *quorumRead) runRecovery() {
	c := r.coordinator
	finish := func(error) {
		r.mutex.Lock()
		r.recovery, r.asked = recoverySchedule{}, r.pending
		r.endEvent()
	}
	c.recoverForRead(func(err error) {
		if !errors.Is(err, wire.ErrPermission) {
			finish(err)
			return
		}
		c.env.Transport.Call(r.chooseRecoveringNode(), wire.ClassForeground, &wire.Recover{Allocation: c.allocation},
			new(wire.StatusReply), finish)
	})
}

// chooseRecoveringNode prefers a healthy member with a tentative batch, because a member recovers only its own tail.
func (r *quorumRead) chooseRecoveringNode() cluster.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	env := r.coordinator.env
	health, slot := getGroupHealth(env.Transport, r.group), cluster.Slot(env.Random()%cluster.MemberCount)
	for range cluster.MemberCount {
		if reply := r.rule.replies[slot]; reply == nil || len(reply.Tentative) == 0 || (health.slow | health.down).Has(slot) {
			slot = (slot + 1) % cluster.MemberCount
		}
	}
	return r.group.Members[slot].Node
}
