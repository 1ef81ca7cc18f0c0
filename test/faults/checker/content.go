package checker

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

// streamStartDelay is the time that a stalled streaming put gets to read the version on which it is based.
const streamStartDelay = time.Second

// checkRetention requires the version of a restore to be retained for record.Retention. No version with a value precedes its first put.
func (c *directoryChecker) checkRetention(operation *record.Operation) {
	if operation.Response.Outcome != record.OutcomePruned {
		return
	}
	if operation.Request.Kind != record.KindRestore {
		c.addViolation(RuleUnexpectedError, operation, "the request names no version")
		return
	}
	isExpired := func(candidate put) bool {
		return time.Duration(operation.Returned-candidate.operation.Invoked) >= record.Retention
	}
	if !slices.ContainsFunc(c.puts[operation.Request.Changes[0].Value.ID], isExpired) {
		c.addViolation(RuleEarlyPruning, operation, "its value was first written less than %v earlier", record.Retention)
	}
}

// checkMissedConflict requires a stalled upload to fail if another write to its path began and was acknowledged during the stall (P5).
func (c *directoryChecker) checkMissedConflict(upload *record.Operation) {
	if !upload.Request.IsStalled || upload.Response.Stall.Ended == 0 || c.faults == nil {
		return
	}
	stall := makeInterval(upload.Response.Stall)
	// A multipart upload has an answer before it stalls. The bytes of a put may still be in a buffer.
	if upload.Request.Kind == record.KindPut {
		stall.start += int64(streamStartDelay)
		start := interval{upload.Invoked, stall.start}
		if c.faults.mayHaveFailedCaller(upload, start) || c.faults.countImpairedNodes(upload, start, false) > toleratedCount {
			return
		}
	}
	for _, write := range c.writes[upload.Request.Changes[0].Path] {
		isAcknowledged := write.operation.Response.Outcome == record.OutcomeOK
		if write.operation == upload || !isAcknowledged || !getActiveInterval(write.operation).isWithin(stall) {
			continue
		}
		c.report.countAppliedRule(AppliedOverlap)
		if upload.Response.Outcome == record.OutcomeOK {
			c.addViolation(RuleMissedConflict, upload, "this write was acknowledged during the stall\n      %s", formatOperation(write.operation))
		}
	}
}

// checkRedundancy requires that an acknowledgement means 7 holders at that time (P2). Nodes that were out during the write are
// no holders, so a get, a copy or a restore of its content must succeed while they and one further node are out.
func (c *directoryChecker) checkRedundancy(operation *record.Operation) {
	request := &operation.Request
	needsFragments := isDownload(operation) || request.SharesContent()
	if c.faults == nil || !needsFragments || request.IsFinal || request.CancelAfter != 0 {
		return
	}
	period, isServed := getServicePeriod(operation)
	impaired := c.faults.listImpaired(c.faults.Nodes, getCaller(operation), period, true)
	// With fewer impaired nodes, availabilityChecker requires success.
	if len(impaired) <= 1 || len(impaired) > toleratedCount || c.faults.mayFailWithAllNodes(operation, period) {
		return
	}
	if c.faults.countImpairedNodes(operation, period, true) > len(impaired) {
		return
	}
	sources := c.findContentWrites(operation)
	mayBeUnreadable := func(write *record.Operation) bool { return c.countLostHolders(write, impaired) > 1 }
	if len(sources) == 0 || slices.ContainsFunc(sources, mayBeUnreadable) {
		return
	}
	if request.SharesContent() {
		c.report.countAppliedRule(AppliedSharedContent)
	} else {
		c.report.countAppliedRule(AppliedFurtherLoss)
	}
	if !isServed {
		c.addViolation(RuleLowRedundancy, operation, "at most 1 of the impaired nodes %v was up during the write\n      %s",
			impaired, formatOperation(sources[0]))
	}
}

// findContentWrites returns the writes whose content a download, a copy or a restore may need.
func (c *directoryChecker) findContentWrites(operation *record.Operation) (sources []*record.Operation) {
	addCurrentWrites := func(path int) {
		_, candidates := c.findCurrentWrites(operation, path)
		for _, write := range candidates {
			sources = append(sources, write.operation)
		}
	}
	if isDownload(operation) {
		addCurrentWrites(operation.Request.Path)
	}
	for _, change := range operation.Request.Changes {
		if change.Kind == record.KindCopy {
			addCurrentWrites(change.Source)
		}
		if change.Kind == record.KindRestore {
			for _, original := range c.puts[change.Value.ID] {
				sources = append(sources, original.operation)
			}
		}
	}
	return sources
}

// countLostHolders returns how many of impairedNodes may be among the 7 members that confirmed the content of write.
func (c *directoryChecker) countLostHolders(write *record.Operation, impairedNodes []string) (count int) {
	// A rename confirms no content, and a write with an unknown outcome has no time by which it did.
	hasRename := slices.ContainsFunc(write.Request.Changes, func(change record.Change) bool { return change.Kind == record.KindRename })
	if hasRename || write.Response.Outcome != record.OutcomeOK {
		return len(impairedNodes)
	}
	for _, node := range impairedNodes {
		if !c.faults.isCertainlyOut(node, getCaller(write), getActiveInterval(write)) {
			count++
		}
	}
	return count
}
