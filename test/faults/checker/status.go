package checker

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// newLeaderDelay covers the timeout of a gateway's heartbeats, and the time for which a new leader waits for the gateways to connect.
	newLeaderDelay = 17 * time.Second
	// reportTimeout is the documented time after which a silent node counts as down.
	reportTimeout = 500 * time.Millisecond
	// maxStatusDuration separates an ordinary call from one that may have waited through an outage.
	maxStatusDuration = time.Second
)

// statusChecker compares the recorded statuses with the faults and with the clients' operations, in both directions.
type statusChecker struct {
	*faultIndex
	report *Report
	// healthyPeriods are the sorted intervals that only healthy statuses cover.
	healthyPeriods []interval
	// unexplained has the unavailable statuses that no fault explains, and so far no operation.
	unexplained []record.Status
}

// newStatusChecker applies the rules that need no operation. faults may be nil.
func newStatusChecker(faults *faultIndex, report *Report) *statusChecker {
	c := &statusChecker{faultIndex: faults, report: report}
	if faults == nil {
		return c
	}
	isPreviousHealthy := false
	for _, status := range faults.Statuses {
		report.Statuses[cmp.Or(status.Health, "failed")]++
		if status.Health != "" {
			c.checkStatus(status)
		}
		isHealthy := status.Health == record.HealthHealthy
		if isHealthy && isPreviousHealthy && time.Duration(status.Ended-status.Begun) <= maxStatusDuration {
			c.healthyPeriods[len(c.healthyPeriods)-1].end = status.Begun
		} else if isHealthy {
			c.healthyPeriods = append(c.healthyPeriods, interval{status.Ended, status.Ended})
		}
		isPreviousHealthy = isHealthy
	}
	return c
}

func formatStatus(status record.Status) string {
	text, _ := json.Marshal(status) // Every field has an encoding.
	return string(text)
}

func (c *statusChecker) checkStatus(status record.Status) {
	period := makeInterval(status.Period)
	c.checkOutagesShown(status, c.Nodes, period, AppliedNodeOutage)
	c.checkOutagesShown(status, c.Controllers, period, AppliedControllerOutage)
	c.checkOutagesShown(status, c.Gateways, period, AppliedGatewayOutage)
	if slices.ContainsFunc(c.quorumLosses, period.isWithin) {
		c.report.countAppliedRule(AppliedQuorumLoss)
		if status.Health != record.HealthUnavailable {
			c.report.addViolation(RuleMissedUnavailable, nil, "at least %d nodes were out\n      %s", toleratedCount+1, formatStatus(status))
		}
	}
	if status.Health == record.HealthUnavailable && !c.mayBeUnavailable(period) {
		c.unexplained = append(c.unexplained, status)
	}
	// The injector stays within the losses that P2 covers, and the final reads verify that.
	if len(status.LostFiles) > 0 {
		c.report.addViolation(RuleFalseLoss, nil, "%s", formatStatus(status))
	}
}

// checkOutagesShown requires that status is not healthy if one of processes was out throughout period.
func (c *statusChecker) checkOutagesShown(status record.Status, processes []string, period interval, ruleName string) {
	index := slices.IndexFunc(processes, func(process string) bool { return c.isCertainlyOut(process, "", period) })
	if index < 0 {
		return
	}
	c.report.countAppliedRule(ruleName)
	if status.Health == record.HealthHealthy {
		c.report.addViolation(RuleFalseHealthy, nil, "%s was out since %d or earlier\n      %s",
			processes[index], period.start, formatStatus(status))
	}
}

// mayBeUnavailable reports whether faults may have left some user without service in period, as seen from any process.
func (c *statusChecker) mayBeUnavailable(period interval) bool {
	countImpaired := func(processes []string) (count int) {
		for _, process := range processes {
			if c.mayHaveOutage(process, period) {
				count++
			}
		}
		return count
	}
	nodeCount := countImpaired(c.Nodes)
	// A member that is handing over its slot counts as down.
	if c.isMembershipChanging(period) {
		nodeCount++
	}
	return nodeCount > toleratedCount || countImpaired(c.Gateways) == len(c.Gateways) || 2*countImpaired(c.Controllers) > len(c.Controllers)
}

// mayHaveOutage reports whether process may have been stopped, or cut off from any other, in period.
func (f *faultIndex) mayHaveOutage(process string, period interval) bool {
	return slices.ContainsFunc(f.outages[process], func(outage *record.Outage) bool {
		return !isDataLoss(outage) && period.overlaps(interval{outage.Begun, GetReconnectTime(outage)})
	})
}

func (c *statusChecker) checkOperation(operation *record.Operation) {
	if operation.Request.CancelAfter != 0 || operation.Request.IsFinal {
		return
	}
	period, isServed := getServicePeriod(operation)
	active := getActiveInterval(operation)
	isSlow := time.Duration(active.end-active.start) >= reportTimeout
	isHealthy := c.isHealthyThroughout(period)
	if isServed && !isSlow && !isHealthy {
		return
	}
	// The status describes the servers. It cannot know of a fault of one client, or of its links.
	if c.mayFailWithAllNodes(operation, period) || c.mayHaveOutage(getCaller(operation), period) {
		return
	}
	if isSlow || !isServed {
		c.unexplained = slices.DeleteFunc(c.unexplained, func(status record.Status) bool { return active.overlaps(makeInterval(status.Period)) })
	}
	if !isHealthy {
		return
	}
	c.report.countAppliedRule(AppliedHealthyPeriod)
	if !isServed {
		c.report.addViolation(RuleFalseHealthy, operation, "every status from before this operation to after it was healthy")
	}
}

func (c *statusChecker) isHealthyThroughout(period interval) bool {
	compareEnd := func(healthy interval, end int64) int { return cmp.Compare(healthy.end, end) }
	index, _ := slices.BinarySearchFunc(c.healthyPeriods, period.end, compareEnd)
	return index < len(c.healthyPeriods) && period.isWithin(c.healthyPeriods[index])
}

// checkUnavailability follows the last operation. A failed or slow one shows that the nodes were really stalled, as by a lack of CPU.
func (c *statusChecker) checkUnavailability() {
	for _, status := range c.unexplained {
		c.report.addViolation(RuleFalseUnavailable, nil, "at most %d nodes were impaired, and no operation failed or took %v\n      %s",
			toleratedCount, reportTimeout, formatStatus(status))
	}
}

// checkRecovery requires a healthy status after the faults.
func (c *statusChecker) checkRecovery() {
	if c.faultIndex == nil {
		return
	}
	var last record.Status
	for _, last = range c.Statuses {
		if last.Begun >= c.FaultsEnded && last.Health == record.HealthHealthy {
			return
		}
	}
	c.report.addViolation(RuleNeverHealthy, nil, "the last status is %s", formatStatus(last))
}
