package coordinator

import (
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A write waits for further reports in two cases. If its requests were delayed, a brief wait may lower its base version.
// If that version is in doubt, it waits for each responsive member, and for the Commit or the abandonment of the batch in question.
// journal/base-version-in-doubt.md shows that no finite wait resolves each doubt.

const (
	// A report dates a write too late by the travel time of its request. After maxReportDelay, new reports may be much better.
	maxReportDelay = 25 * time.Millisecond
	// maxReportWait bounds the wait for those.
	maxReportWait = 250 * time.Millisecond
	// The members' queueing delay extends the wait in doubt from minDoubtWait to maxDoubtWait, which is below stallTimeout.
	minDoubtWait    = time.Second
	maxDoubtWait    = 3 * time.Second
	maxPollInterval = 100 * time.Millisecond
	// Two operations with more pairs of changes than maxPathComparisons count as overlapping.
	maxPathComparisons = 64
)

// getReportWait returns how long a write of age waits for reports with less delay.
func getReportWait(age time.Duration) time.Duration {
	return min(max(age/2, briefVoteWait), maxReportWait)
}

func getDoubtWait(env *wire.Environment, group *cluster.Group) time.Duration {
	return min(minDoubtWait+env.GetGroupLoad(group).GetAllowance(), maxDoubtWait)
}

// getPollInterval returns the time until a write that has waited for waitTime asks again for a commit.
func getPollInterval(waitTime time.Duration) time.Duration {
	return min(max(waitTime/2, time.Millisecond), maxPollInterval)
}

// mayGainReport reports whether to wait for a pending member. Only all four that lacked a batch show that it waited
// for its seventh member. A slow member is awaited too, because it may have just resumed.
func mayGainReport(transport wire.Transport, group *cluster.Group, pending cluster.SlotSet) bool {
	return pending&^getGroupHealth(transport, group).getUnresponsive() != 0
}

// reportWait has the elapsed times of a term's wait between its verdict and its first batch.
type reportWait struct{ startedAt, delayDeadline, pollAt time.Duration }

// reportNeed summarizes the base versions of the queued writes.
type reportNeed struct {
	// delayWait is the highest getReportWait of those that a report with less delay may lower.
	delayWait time.Duration
	isInDoubt bool
	// uncommitted is the union of Base.uncommitted.
	uncommitted cluster.SlotSet
}

func (c *Coordinator) findReportNeed(t *term) (need reportNeed) {
	recovered := t.prepare.plan.describeHistory()
	for _, s := range c.queue {
		if s.BaseVersionFixed || !s.Operation.MayConflict() {
			continue
		}
		base := t.evidence.reports.selectValid(s.startedAt).findBase(s.startedAt, recovered)
		if age := c.now - s.startedAt; !base.isSettled && age > maxReportDelay {
			need.delayWait = max(need.delayWait, getReportWait(age))
		}
		if base.isInDoubt() && t.prepare.plan.mayOverlap(base, &s.Operation) {
			need.isInDoubt, need.uncommitted = true, need.uncommitted|base.uncommitted
		}
	}
	return need
}

// mayOverlap reports whether a batch that base leaves in doubt may change a path of operation. The plan lacks the committed batches.
func (p *recoveryPlan) mayOverlap(base Base, operation *history.Operation) bool {
	if base.Version < p.base.Version {
		return true
	}
	for _, kept := range p.kept[base.Version-p.base.Version : base.maxVersion-p.base.Version] {
		for index := range kept.batch.Operations {
			if other := &kept.batch.Operations[index]; other.ID != operation.ID && mayWriteSamePath(operation, other) {
				return true
			}
		}
	}
	return false
}

// mayWriteSamePath takes each path for a prefix.
func mayWriteSamePath(first, second *history.Operation) bool {
	if len(first.Changes)*len(second.Changes) > maxPathComparisons {
		return true
	}
	for path := range first.ListWrittenPaths {
		for other := range second.ListWrittenPaths {
			if strings.HasPrefix(path, other) || strings.HasPrefix(other, path) {
				return true
			}
		}
	}
	return false
}

// shouldAwaitReports reports whether a term that has its verdict should wait for logs which may correct a base version.
func (c *Coordinator) shouldAwaitReports(t *term) bool {
	p, need := t.prepare, c.findReportNeed(t)
	if p.reportWait == nil && !c.startReportWait(t, need) {
		return false
	}
	wait := p.reportWait
	if !need.isInDoubt || c.waitUntil(wait.startedAt+getDoubtWait(c.env, t.group)) {
		return mayGainReport(c.env.Transport, t.group, t.probed) && !c.waitUntil(wait.delayDeadline)
	}
	if c.waitUntil(wait.pollAt) {
		// The timer also notices that a member has become silent.
		wait.pollAt = c.now + getPollInterval(c.now-wait.startedAt)
		c.waitUntil(wait.pollAt)
		c.requestLogs(t, need.uncommitted)
	}
	return mayGainReport(c.env.Transport, t.group, t.probed|need.uncommitted)
}

// startReportWait reports whether need requires a wait.
// It asks all members again after a slow Prepare, which may have waited in their sockets, or have preceded an abandonment.
func (c *Coordinator) startReportWait(t *term, need reportNeed) bool {
	p := t.prepare
	wasSlow, isNeeded := p.quorumAt-p.startedAt > maxReportDelay, need.isInDoubt || need.delayWait > 0
	if t.evidence.isDelayed = wasSlow && !isNeeded; !isNeeded {
		return false
	}
	p.reportWait = &reportWait{
		startedAt: c.now, delayDeadline: min(c.now, p.quorumAt+briefVoteWait) + need.delayWait, pollAt: c.now + getPollInterval(0),
	}
	// The quorum is progress, so that the wait does not end in a timeout.
	c.progressAt, c.roundEndedAt = c.getPrepareProgress(p), c.now
	slots := cluster.AllSlots
	if !wasSlow {
		slots &^= p.getAnswered()
	}
	c.requestLogs(t, slots)
	return true
}

func (c *Coordinator) requestLogs(t *term, slots cluster.SlotSet) {
	if slots&^t.probed != 0 {
		c.sendProbes(t, slots, &wire.Read{Allocation: c.allocation, Query: probeQuery, WithLog: true, LogAge: c.getLogAge()})
	}
}
