package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

// commitDelay bounds the time from an acknowledgement until the members have its Commit, unless a fault begins meanwhile.
const commitDelay = 250 * time.Millisecond

// mayBeAmbiguous reports whether the members that answer later may show neither 7 holders nor the Commit of the acknowledged write.
// That is the one false conflict which docs/guarantees.md permits.
func (c *directoryChecker) mayBeAmbiguous(acknowledged, later *record.Operation) bool {
	if c.faults == nil || !c.mayLackCommit(acknowledged) {
		return false
	}
	nonHolders := c.faults.listImpaired(c.faults.Nodes, getCaller(acknowledged), getCommitInterval(acknowledged), true)
	nonReporters := c.faults.listImpaired(c.faults.Nodes, getCaller(later), interval{later.Invoked, later.Returned}, true)
	impaired := slices.Compact(slices.Sorted(slices.Values(slices.Concat(nonHolders, nonReporters))))
	// The Commit of a write in between also covers the acknowledged one.
	return len(impaired) > toleratedCount && !slices.ContainsFunc(c.operations, func(other *record.Operation) bool {
		return other.Invoked > acknowledged.Returned && other.Returned < later.Invoked && other.Request.Kind == record.KindPut &&
			other.Response.Outcome == record.OutcomeOK && !c.mayLackCommit(other)
	})
}

func getCommitInterval(write *record.Operation) interval {
	return interval{write.Invoked, write.Returned + int64(commitDelay)}
}

// mayLackCommit reports whether a process that may have sent or received the Commit of write has failed at that time.
func (c *directoryChecker) mayLackCommit(write *record.Operation) bool {
	return slices.ContainsFunc(c.faults.Outages, func(outage *record.Outage) bool {
		return !slices.Contains(c.faults.Controllers, outage.Process) &&
			getCommitInterval(write).overlaps(interval{outage.Begun, outage.Injected})
	})
}

// checkLongOverlap forbids an acknowledged write to replace one that began more than streamStartDelay after it (P5).
// A multipart upload consists of several calls, and has checkMissedConflict.
func (c *directoryChecker) checkLongOverlap(slow *record.Operation) {
	request, start := &slow.Request, interval{slow.Invoked, slow.Invoked + int64(streamStartDelay)}
	if c.faults == nil || slow.Returned <= start.end || slow.Response.Outcome != record.OutcomeOK || !request.IsWrite() ||
		request.Kind == record.KindMultipart || request.Kind == record.KindDeleteAllocation ||
		strings.HasSuffix(request.Allocation, record.LastWriterWinsSuffix) {
		return
	}
	// No server can date a request that it has not seen, or find a base version without a quorum.
	if c.faults.mayHaveFailedCaller(slow, start) || c.faults.countImpairedNodes(slow, start, false) > toleratedCount {
		return
	}
	for path, writes := range c.writes {
		index := slices.IndexFunc(writes, func(write pathWrite) bool { return write.operation == slow })
		if index < 0 || slices.ContainsFunc(request.Conditions, func(condition record.Condition) bool { return condition.Path == path }) {
			continue
		}
		for _, other := range writes {
			beginsDuringWrite := other.operation.Invoked > start.end && other.operation.Invoked < slow.Returned
			if beginsDuringWrite && isCertainChange(other, slow.Returned) &&
				(c.isReplacedByVersions(path, writes[index], other) || c.isReplacedInRead(path, writes[index], other)) {
				c.addViolation(RuleMissedConflict, slow, "on path %d it follows this write, which began over %v later\n      %s",
					path, streamStartDelay, formatOperation(other.operation))
			}
		}
	}
}

func (w pathWrite) isRemoval() bool { return !w.hasSource && w.valueID == 0 }

// mayStoreValue reports whether the path can have valueID, which is 0 for no file, directly after w.
func (w pathWrite) mayStoreValue(valueID uint64) bool {
	return (w.hasSource && valueID != 0) || (!w.hasSource && w.valueID == valueID)
}

// isCertainChange reports whether write has changed its path, and the allocation still shows that at checkTime.
func isCertainChange(write pathWrite, checkTime int64) bool {
	if write.operation.Response.Outcome != record.OutcomeOK || write.operation.Request.Kind == record.KindRestore {
		return false // A restore skips a file that has not changed.
	}
	mayFindNoFile := slices.ContainsFunc(write.operation.Request.Changes, func(change record.Change) bool { return change.IgnoreMissing })
	mayBePruned := time.Duration(checkTime-write.operation.Invoked) >= record.Retention
	return !write.isRemoval() || (!mayFindNoFile && !mayBePruned)
}

// hasEarlierVersion allows for a write that is replaced within its own version, which then reports the preceding one.
func hasEarlierVersion(first, second *record.Operation) bool {
	return first.Response.Version != 0 && first.Response.Version+1 < second.Response.Version
}

// mayBeAppliedBetween reports whether write can be first itself, or can take effect after first and before last.
func mayBeAppliedBetween(write, first, last *record.Operation) bool {
	return getLatestEffectTime(write) >= first.Invoked && !hasEarlierVersion(write, first) && write.Invoked <= last.Returned
}

// isReplacedByVersions reports whether the versions prove that slow follows other, and that it changed the content of path.
func (c *directoryChecker) isReplacedByVersions(path int, slow, other pathWrite) bool {
	if slow.operation.Request.Kind == record.KindPut && other.operation.Request.Kind == record.KindPut {
		// If other follows slow within one version, slow reports the preceding version.
		version := other.operation.Response.Version
		return version != 0 && slow.operation.Response.Version > version && slow.valueID != other.valueID
	}
	return hasEarlierVersion(other.operation, slow.operation) && !slices.ContainsFunc(c.writes[path], func(previous pathWrite) bool {
		return previous.operation != slow.operation && mayBeAppliedBetween(previous.operation, other.operation, slow.operation) &&
			!hasEarlierVersion(slow.operation, previous.operation) && c.mayHaveEqualResult(path, slow, previous)
	})
}

// mayHaveEqualResult reports whether slow can leave path as previous has left it. That is no conflict.
func (c *directoryChecker) mayHaveEqualResult(path int, slow, previous pathWrite) bool {
	// Only one put has such a value, so no path has it before that put.
	hasNewValue := func(write pathWrite) bool {
		puts := c.puts[write.valueID]
		return len(puts) == 1 && puts[0].operation == write.operation
	}
	switch {
	case !slow.hasSource:
		return !hasNewValue(slow) && previous.mayStoreValue(slow.valueID)
	case !hasNewValue(previous):
		return !previous.isRemoval()
	}
	changes := slow.operation.Request.Changes
	source := changes[slices.IndexFunc(changes, func(change record.Change) bool { return change.Path == path })].Source
	return slices.ContainsFunc(c.writes[source], func(write pathWrite) bool {
		return write.mayStoreValue(previous.valueID) && mayBeAppliedBetween(write.operation, previous.operation, slow.operation)
	})
}

// isReplacedInRead reports whether a read after other shows a state of path that only slow can have given it since.
func (c *directoryChecker) isReplacedInRead(path int, slow, other pathWrite) bool {
	return slices.ContainsFunc(c.operations, func(read *record.Operation) bool {
		isObserved, files := getObservations(read)
		valueID := files[path].ID
		return isObserved[path] && read.Invoked > other.operation.Returned && slow.mayStoreValue(valueID) &&
			!slices.ContainsFunc(c.writes[path], func(write pathWrite) bool {
				return write.operation != slow.operation && write.mayStoreValue(valueID) && mayBeAppliedBetween(write.operation, other.operation, read)
			})
	})
}
