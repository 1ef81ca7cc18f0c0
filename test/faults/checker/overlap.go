package checker

import (
	"slices"
	"strings"

	"github.com/picoleta/ostraka/test/faults/record"
)

// checkLongOverlap forbids an acknowledged put of any size to replace a put that began more than streamStartDelay after it (P5).
func (c *directoryChecker) checkLongOverlap(slow *record.Operation) {
	request, start := &slow.Request, interval{slow.Invoked, slow.Invoked + int64(streamStartDelay)}
	if c.faults == nil || slow.Returned <= start.end || !isAcknowledgedPut(slow) || len(request.Conditions) > 0 ||
		strings.HasSuffix(request.Allocation, record.LastWriterWinsSuffix) {
		return
	}
	// No server can date a request that it has not seen, or find a base version without a quorum.
	if c.faults.mayHaveFailedCaller(slow, start) || c.faults.countImpairedNodes(slow, start, false) > toleratedCount {
		return
	}
	change := request.Changes[0]
	for _, write := range c.writes[change.Path] {
		other := write.operation
		beginsDuringPut := other.Invoked > start.end && other.Invoked < slow.Returned
		if beginsDuringPut && isAcknowledgedPut(other) && write.valueID != change.Value.ID && c.isAppliedAfter(slow, other) {
			c.addViolation(RuleMissedConflict, slow, "it follows this write, which began over %v later\n      %s",
				streamStartDelay, formatOperation(other))
		}
	}
}

func isAcknowledgedPut(operation *record.Operation) bool {
	return operation.Request.Kind == record.KindPut && operation.Response.Outcome == record.OutcomeOK
}

// isAppliedAfter reports whether the versions of two puts, or a read after the second, prove that order.
func (c *directoryChecker) isAppliedAfter(slow, other *record.Operation) bool {
	if slow.Response.Version != 0 && other.Response.Version != 0 {
		return slow.Response.Version > other.Response.Version
	}
	change := slow.Request.Changes[0]
	isValueAmbiguous := slices.ContainsFunc(c.writes[change.Path], func(write pathWrite) bool {
		return write.operation != slow && (write.hasSource || write.valueID == change.Value.ID)
	})
	return !isValueAmbiguous && slices.ContainsFunc(c.operations, func(read *record.Operation) bool {
		_, files := getObservations(read)
		return read.Invoked > other.Returned && files[change.Path].ID == change.Value.ID
	})
}
