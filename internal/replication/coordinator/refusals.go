package coordinator

import (
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// failRefusedSubmissions ends the submissions for which members refuse a whole batch: an outdated prune, or a change that does not fit.
// It reports whether there were any. The caller then ends the term, so that the other submissions get new batches.
func (c *Coordinator) failRefusedSubmissions(t *term) (hasFailed bool) {
	const maxRefusalCount = cluster.MemberCount - cluster.WriteQuorum
	t.awaitsRefusals = false
	if t.errors.FindFailed(nil) == 0 {
		return false
	}
	superseded, full := t.errors.FindFailed(wire.GetReplyError(wire.StatusSuperseded, nil)), t.errors.FindFailed(wire.ErrNoSpace)
	for _, entry := range t.getUndecided() {
		acceptors := t.getAcceptors(entry.batch.Version)
		refusers, unreachable := full&^acceptors, cluster.SlotSet(0)
		if entry.mayNotFit && refusers != 0 {
			unreachable = getGroupHealth(c.env.Transport, t.group).getUnresponsive() &^ (acceptors | refusers)
		}
		for index, s := range entry.submissions {
			switch {
			case s == nil || s.isRecovery:
				continue
			case superseded&^acceptors != 0 && s.Operation.IsExpiry():
				c.failSubmission(s, fmt.Errorf("%w: the retention may have changed since the prune was computed", wire.ErrUnavailable))
			case (refusers|unreachable).Count() > maxRefusalCount && s.isRefusable():
				if !c.isRefusalFinal(t, s, entry) {
					t.awaitsRefusals = t.getAcceptors(t.decided.Version+1) == 0
					continue
				}
				c.failSubmission(s, makeNoSpaceError(full.Count(), unreachable.Count()))
			default:
				continue
			}
			entry.submissions[index], hasFailed = nil, true
		}
	}
	return hasFailed
}

func makeNoSpaceError(fullCount, unreachableCount int) error {
	cause := fmt.Sprintf("the change does not fit on %d of the allocation's %d nodes", fullCount, cluster.MemberCount)
	if unreachableCount > 0 {
		cause += fmt.Sprintf(", and it cannot reach %d of the others", unreachableCount)
	}
	return fmt.Errorf("%w: %s; delete fewer files at once, and lower the retention", wire.ErrNoSpace, cause)
}

// refusalTimeout bounds the wait for the other members' refusals, without which the outcome is unknown.
// It does not apply while no member has accepted the batch, and a responsive one is evaluating it.
const refusalTimeout = 500 * time.Millisecond

func (c *Coordinator) isRefusalFinal(t *term, s *Submission, entry *chainEntry) bool {
	busy := cluster.AllSlots &^ (c.getIdleMembers() | getGroupHealth(c.env.Transport, t.group).getUnresponsive())
	expectsRefusal := busy != 0 && t.getAcceptors(t.decided.Version+1) == 0
	return !s.MayBeApplied() || (c.now >= entry.createdAt+refusalTimeout && !expectsRefusal)
}
