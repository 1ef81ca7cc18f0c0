package checker

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// RefusalLimit is the promised time within which a write returns after it loses its quorum.
	RefusalLimit = 5 * time.Second
	// ReconnectDelay is the time that clients get to notice that a process has recovered.
	ReconnectDelay = 3 * time.Second
	// StallLimit is the time after which an operation that has a quorum counts as failed.
	StallLimit = 15 * time.Second
	// uploadReportDelay is the time for a stalled upload to stage its stripes, plus the second for which the status ignores them.
	uploadReportDelay = 2 * time.Second
	// toleratedCount is the number of members that writes must work without.
	toleratedCount = record.MemberCount - record.WriteQuorum
)

// availabilityChecker checks P6, and the part of P2 that concerns reads during faults.
type availabilityChecker struct {
	*faultIndex
	report *Report
}

func (c *availabilityChecker) checkOperation(operation *record.Operation) {
	if operation.Request.IsFinal {
		return
	}
	if operation.Request.IsWrite() {
		c.checkRefusal(operation)
	}
	if operation.Request.CancelAfter == 0 {
		c.checkProgress(operation)
	}
}

// getActiveInterval returns the part of operation that follows its stall, if it has one.
func getActiveInterval(operation *record.Operation) interval {
	return interval{max(operation.Invoked, operation.Response.Stall.Ended), operation.Returned}
}

// getServicePeriod returns the time in which operation had to be answered, and whether it was.
func getServicePeriod(operation *record.Operation) (period interval, isServed bool) {
	period = interval{operation.Invoked, min(operation.Returned, getActiveInterval(operation).start+int64(StallLimit))}
	return period, operation.Response.Outcome.IsAnswer() && period.end == operation.Returned
}

// mayFailWithAllNodes reports whether something other than the nodes can explain a failure of operation in period.
func (f *faultIndex) mayFailWithAllNodes(operation *record.Operation, period interval) bool {
	request, stall := &operation.Request, operation.Response.Stall
	isGatewayStream := request.Gateway != "" && request.Kind == record.KindPut
	if isGatewayStream && time.Duration(stall.Ended-stall.Begun) > record.MaxGatewayStall {
		return true
	}
	// A process needs the controllers to learn of a change of members. Without them it may fail, but it may not hang.
	hasReturned := operation.Returned <= getActiveInterval(operation).start+int64(StallLimit)
	if hasReturned && f.isMembershipChanging(period) && f.mayLackControllerQuorum(period) {
		return true
	}
	return f.mayHaveFailedCaller(operation, period) || (record.IsTemporary(request.Allocation) && f.mayLackControllers(operation, period))
}

func isDownload(operation *record.Operation) bool {
	return operation.Request.Kind == record.KindGet || operation.Request.Kind == record.KindGetRange
}

func (c *availabilityChecker) checkProgress(operation *record.Operation) {
	period, isServed := getServicePeriod(operation)
	isOnBareQuorum := operation.Request.IsWrite() && slices.ContainsFunc(c.bareQuorums, period.isWithin)
	isCounted := isOnBareQuorum || operation.Request.IsStalled
	if (isServed && !isCounted) || c.mayFailWithAllNodes(operation, period) {
		return
	}
	// A new file may have only 7 fragments, so its data is promised to be readable with one node out.
	// A write that shares this data must be refused if it is unreadable, but the write may not hang.
	// checkRedundancy requires success where the content is known to be readable.
	isRefused := operation.Response.Outcome == record.OutcomeUnavailable && period.end == operation.Returned
	needsFragments := isDownload(operation) || (isRefused && operation.Request.SharesContent())
	rule, limit := RuleUnavailable, toleratedCount
	if needsFragments {
		rule, limit = RuleFailedGet, record.WriteQuorum-record.ReadQuorum
	}
	impairedCount := c.countImpairedNodes(operation, period, needsFragments)
	if operation.Request.IsStalled {
		impairedCount = c.countImpairedHolders(operation, period)
	}
	switch {
	case impairedCount > limit:
	case isServed && operation.Request.IsStalled:
		c.report.countAppliedRule(AppliedStalledUpload)
	case isServed:
		c.report.BareQuorumWriteCount++
	default:
		c.report.addViolation(rule, operation, "no answer after %v, with at most %d nodes impaired",
			time.Duration(period.end-period.start), impairedCount)
	}
}

// countImpairedHolders returns how many members may lack the early stripes of a stalled upload, or be out.
// A healthy status implies that all members have those stripes, so the faults before and after it do not add up.
func (c *availabilityChecker) countImpairedHolders(upload *record.Operation, period interval) int {
	count := c.countImpairedNodes(upload, period, true)
	covered := interval{upload.Response.Stall.Begun + int64(uploadReportDelay), upload.Response.Stall.Ended}
	for _, status := range c.Statuses {
		if status.Health == record.HealthHealthy && makeInterval(status.Period).isWithin(covered) {
			before, after := interval{period.start, status.Ended}, interval{status.Begun, period.end}
			count = min(count, max(c.countImpairedNodes(upload, before, true), c.countImpairedNodes(upload, after, true)))
		}
	}
	return count
}

// getSeparateAbortTime returns the start of an abort that has its own RefusalLimit, or 0. Before a gateway reports a refusal that
// depends on the bucket's state, it cancels the call's other attempts. That is a further write, so the refusal can take the whole limit.
func getSeparateAbortTime(operation *record.Operation) int64 {
	outcome := operation.Response.Outcome
	if operation.Request.Gateway == "" || (outcome != record.OutcomeConditionFailed && outcome != record.OutcomeNotFound) {
		return 0
	}
	return operation.Response.AbortBegun
}

func (c *availabilityChecker) checkRefusal(operation *record.Operation) {
	period := getActiveInterval(operation)
	// The repetition of a deletion with an unknown outcome may have only the name left to remove.
	maySucceed := operation.Request.Kind == record.KindDeleteAllocation || c.mayBypassPartition(getCaller(operation), period)
	for _, loss := range c.quorumLosses {
		if period.isWithin(loss) && !maySucceed {
			c.report.NoQuorumWriteCount++
			if operation.Response.Outcome == record.OutcomeOK {
				c.report.addViolation(RuleNoQuorum, operation, "at least %d nodes were out from %d to %d", toleratedCount+1, loss.start, loss.end)
			}
		}
		overlap := interval{max(period.start, loss.start), min(period.end, loss.end)}
		if overlap.start >= overlap.end || c.mayFailWithAllNodes(operation, interval{period.start, overlap.end}) {
			continue
		}
		abortBegun := min(max(getSeparateAbortTime(operation), overlap.start), overlap.end)
		duration := time.Duration(max(abortBegun-overlap.start, overlap.end-abortBegun))
		c.report.SlowestRefusal = max(c.report.SlowestRefusal, duration)
		if duration > RefusalLimit {
			c.report.addViolation(RuleSlowRefusal, operation, "ran for %v without a quorum", duration)
		}
	}
}

// checkFailedActions requires a recent fault of a controller for each failed action. No guard refuses those, and they need no node.
func (c *availabilityChecker) checkFailedActions() {
	for _, action := range c.FailedActions {
		if len(c.listImpaired(c.Controllers, "", makeInterval(action.Period).extendBack(newLeaderDelay), true)) == 0 {
			c.report.addViolation(RuleFailedAction, nil, "%s at %d: %s", action.Name, action.Begun, action.Error)
		}
	}
}
