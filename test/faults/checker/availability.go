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
	// toleratedCount is the number of members that writes must work without.
	toleratedCount = record.MemberCount - record.WriteQuorum
)

// interval is a closed range of times.
type interval struct{ start, end int64 }

// availabilityChecker checks P6, and the part of P2 that concerns reads during faults.
type availabilityChecker struct {
	report *Report
	nodes  []string
	// outages is indexed by process.
	outages map[string][]*record.Outage
	// quorumLosses and bareQuorums are the times at which more than 3, and at least 3, nodes were certainly out.
	quorumLosses, bareQuorums []interval
}

func newAvailabilityChecker(timeline *record.Timeline, report *Report) *availabilityChecker {
	c := &availabilityChecker{report: report, nodes: timeline.Nodes, outages: map[string][]*record.Outage{}}
	for _, outage := range timeline.Outages {
		c.outages[outage.Process] = append(c.outages[outage.Process], outage)
	}
	c.quorumLosses, c.bareQuorums = c.findCertainOutages(toleratedCount+1), c.findCertainOutages(toleratedCount)
	return c
}

// findCertainOutages returns the maximal intervals in which at least nodeCount nodes were out for every process.
// A partial partition does not count, because a write may be forwarded to a gateway that has a quorum.
func (c *availabilityChecker) findCertainOutages(nodeCount int) (intervals []interval) {
	var outages []*record.Outage
	var times []int64
	for _, node := range c.nodes {
		for _, outage := range c.outages[node] {
			if len(outage.Peers) == 0 && !isDataLoss(outage) {
				outages, times = append(outages, outage), append(times, outage.Injected, outage.Healing)
			}
		}
	}
	slices.Sort(times)
	isOpen := false
	for _, now := range times {
		isOut := map[string]bool{}
		for _, outage := range outages {
			if outage.Injected <= now && now < outage.Healing {
				isOut[outage.Process] = true
			}
		}
		if isOpen {
			intervals[len(intervals)-1].end = now
		} else if len(isOut) >= nodeCount {
			intervals = append(intervals, interval{now, now})
		}
		isOpen = len(isOut) >= nodeCount
	}
	return intervals
}

func isDataLoss(outage *record.Outage) bool {
	return outage.Kind == record.OutageWipe || outage.Kind == record.OutageOldDisk
}

// GetReconnectTime returns the time from which clients must be able to use the process of outage again.
func GetReconnectTime(outage *record.Outage) int64 {
	end := outage.Recovered + int64(ReconnectDelay)
	if outage.Kind == record.OutagePartition {
		// TCP doubles its retransmission timeout, so a connection can stay silent for as long again as it was cut.
		end += outage.Recovered - outage.Begun
	}
	return end
}

// mayBeImpaired reports whether caller may have been unable to use process at some time in period.
func (c *availabilityChecker) mayBeImpaired(process, caller string, period interval, needsFragments bool) bool {
	return slices.ContainsFunc(c.outages[process], func(outage *record.Outage) bool {
		return outage.Begun <= period.end && period.start <= GetReconnectTime(outage) &&
			(needsFragments || !isDataLoss(outage)) && (len(outage.Peers) == 0 || slices.Contains(outage.Peers, caller))
	})
}

// mayHaveFailedCaller reports whether a fault of the client, of its gateway or between them can explain a failure in period.
func (c *availabilityChecker) mayHaveFailedCaller(operation *record.Operation, period interval) bool {
	return c.mayBeImpaired(operation.Client, operation.Client, period, false) || c.mayBeImpaired(operation.Request.Gateway, operation.Client, period, false)
}

func (c *availabilityChecker) countImpairedNodes(operation *record.Operation, period interval, needsFragments bool) (count int) {
	caller := operation.Client
	if operation.Request.Gateway != "" {
		caller = operation.Request.Gateway
	}
	for _, node := range c.nodes {
		if c.mayBeImpaired(node, caller, period, needsFragments) {
			count++
		}
	}
	return count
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

func (c *availabilityChecker) checkProgress(operation *record.Operation) {
	period := interval{operation.Invoked, min(operation.Returned, operation.Invoked+int64(StallLimit))}
	isServed := operation.Response.Outcome.IsAnswer() && period.end == operation.Returned
	isOnBareQuorum := operation.Request.IsWrite() && slices.ContainsFunc(c.bareQuorums, period.isWithin)
	if isServed && !isOnBareQuorum || c.mayHaveFailedCaller(operation, period) {
		return
	}
	// A new file may have only 7 fragments, so its data is promised to be readable with one node out.
	// A write that shares this data must be refused if it is unreadable, but the write may not hang.
	isRefused := operation.Response.Outcome == record.OutcomeUnavailable && period.end == operation.Returned
	isDownload := operation.Request.Kind == record.KindGet || operation.Request.Kind == record.KindGetRange
	needsFragments := isDownload || (isRefused && operation.Request.SharesContent())
	rule, limit := RuleUnavailable, toleratedCount
	if needsFragments {
		rule, limit = RuleFailedGet, record.WriteQuorum-record.ReadQuorum
	}
	switch impairedCount := c.countImpairedNodes(operation, period, needsFragments); {
	case impairedCount > limit:
	case isServed:
		c.report.BareQuorumWriteCount++
	default:
		c.report.addViolation(rule, operation, "no answer after %v, with at most %d nodes impaired", time.Duration(period.end-period.start), impairedCount)
	}
}

func (i interval) isWithin(other interval) bool { return other.start <= i.start && i.end <= other.end }

func (c *availabilityChecker) checkRefusal(operation *record.Operation) {
	period := interval{operation.Invoked, operation.Returned}
	for _, loss := range c.quorumLosses {
		if period.isWithin(loss) {
			c.report.NoQuorumWriteCount++
			if operation.Response.Outcome == record.OutcomeOK {
				c.report.addViolation(RuleNoQuorum, operation, "at least %d nodes were out from %d to %d", toleratedCount+1, loss.start, loss.end)
			}
		}
		overlap := interval{max(period.start, loss.start), min(period.end, loss.end)}
		if overlap.start >= overlap.end || c.mayHaveFailedCaller(operation, interval{period.start, overlap.end}) {
			continue
		}
		duration := time.Duration(overlap.end - overlap.start)
		c.report.SlowestRefusal = max(c.report.SlowestRefusal, duration)
		if duration > RefusalLimit {
			c.report.addViolation(RuleSlowRefusal, operation, "ran for %v without a quorum", duration)
		}
	}
}
