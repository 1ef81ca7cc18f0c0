package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member cannot refuse a batch that a recovery keeps, even if storing it blocks the member's store. So while each quorum needs
// a member that is low on space, a refusable batch must not become one that a recovery keeps before enough of those have accepted it.
// It therefore takes no fast path, gets its certificate only after W members have accepted it, and reaches the members with space last.

const (
	// After spaceReportLifetime without a decision, an operation on a prefix or with over maxSmallChangeCount changes takes a new ballot.
	// A smaller one without inline data waits for the next decision, unless it is the first.
	spaceReportLifetime = time.Second
	maxSmallChangeCount = 64
)

// isInEachQuorum reports whether each write quorum without the unresponsive members includes one of full.
func isInEachQuorum(full, unresponsive cluster.SlotSet) bool {
	return full != 0 && (full|unresponsive).Count() > quorum.ToleratedCount
}

// getPossiblyFull returns the members that are low on space and, if there is one, those that have not reported theirs.
func (t *term) getPossiblyFull() cluster.SlotSet {
	if t.lowSpace == 0 {
		return 0
	}
	return t.lowSpace | cluster.AllSlots&^t.knownSpace
}

// isRefusable reports whether a member refuses s if its records do not fit.
func (s *Submission) isRefusable() bool { return !s.Operation.MayUseWholeReserve() }

// needsSpaceReports reports whether s and the operations before it may have large records,
// and the members' disks may have filled since their last replies.
func (t *term) needsSpaceReports(s *Submission) bool {
	if t.decidedAt == 0 || s.submittedAt-t.decidedAt <= spaceReportLifetime {
		return false
	}
	isLarge := len(s.Operation.Changes) > maxSmallChangeCount || estimateCost(&s.Operation) == prefixCost
	mayBeInBurst := t.hasWriteSinceDecision && wire.CountBytes(s.Payloads) == 0
	return (isLarge || mayBeInBurst) && s.isRefusable()
}

// expireSpaceReports precedes the decision of version at now. After a pause, a member that has not accepted it may have filled.
func (t *term) expireSpaceReports(now time.Duration, version uint64) {
	if t.decidedAt != 0 && now-t.decidedAt > spaceReportLifetime {
		t.knownSpace &= t.getAcceptors(version)
	}
}

// updateWithheld sets t.withheld to the members with space, while they and the acceptors of a refusable batch are no write quorum.
func (c *Coordinator) updateWithheld(t *term, health groupHealth) {
	withSpace := cluster.AllSlots &^ (t.getPossiblyFull() | health.getUnresponsive() | t.fenced)
	lacksQuorum := func(entry *chainEntry) bool {
		return entry.mayNotFit && (t.getAcceptors(entry.batch.Version)|withSpace).Count() < cluster.WriteQuorum
	}
	if t.lowSpace != 0 && slices.ContainsFunc(t.getEntriesAbove(t.certifiable), lacksQuorum) {
		t.withheld = withSpace
	} else if t.withheld != 0 {
		t.withheld, c.roundEndedAt = 0, c.now
	}
}
