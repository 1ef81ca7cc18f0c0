package checker

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/test/faults/record"
)

// maxHistoryFiles bounds the histories that are written out for diagnosis.
const maxHistoryFiles = 20

// pathWrite is the effect on one path of a write that was, or may have been, applied.
type pathWrite struct {
	operation *record.Operation
	// valueID is 0 if the write removes the file.
	valueID uint64
	// hasSource means that the request does not determine the value.
	hasSource bool
}

// directoryChecker checks the history of one directory.
type directoryChecker struct {
	report *Report
	// faults is nil if the record has no timeline.
	faults     *faultIndex
	operations []*record.Operation
	writes     [record.PathCount][]pathWrite
	// puts has every write of each value ID, also the refused ones.
	puts         map[uint64][]put
	hasViolation bool
}

type put struct {
	operation *record.Operation
	value     record.Value
}

func checkDirectory(operations []*record.Operation, options Options, faults *faultIndex, report *Report) error {
	slices.SortStableFunc(operations, func(a, b *record.Operation) int { return cmp.Compare(a.Invoked, b.Invoked) })
	c := &directoryChecker{report: report, faults: faults, operations: operations, puts: map[uint64][]put{}}
	for _, operation := range operations {
		c.indexWrite(operation)
	}
	for _, operation := range operations {
		c.checkConflict(operation)
		c.checkValues(operation)
		c.checkFreshness(operation)
		c.checkRetention(operation)
		c.checkMissedConflict(operation)
		c.checkLongOverlap(operation)
		c.checkRedundancy(operation)
	}
	// The search is exponential on an illegal history, and would add nothing to a violation of the rules above.
	if !c.hasViolation {
		c.checkLinearizability(options.SearchTimeout)
	}
	if !options.SkipFinal {
		c.checkReadBack()
	}
	return c.finishDirectory()
}

func (c *directoryChecker) addViolation(rule Rule, operation *record.Operation, format string, arguments ...any) {
	c.hasViolation = true
	c.report.addViolation(rule, operation, format, arguments...)
}

func mayBeApplied(operation *record.Operation) bool {
	return operation.Request.IsWrite() && (operation.Response.Outcome == record.OutcomeOK ||
		operation.Response.Outcome == record.OutcomeUnknown)
}

// getLatestEffectTime returns the time by which a write that may be applied has taken effect.
func getLatestEffectTime(operation *record.Operation) int64 {
	if operation.Response.Outcome == record.OutcomeUnknown {
		return record.Never
	}
	return operation.Returned
}

func (c *directoryChecker) indexWrite(operation *record.Operation) {
	for _, change := range operation.Request.Changes {
		if change.Kind == record.KindPut {
			c.puts[change.Value.ID] = append(c.puts[change.Value.ID], put{operation, change.Value})
		}
		if !mayBeApplied(operation) {
			continue
		}
		c.writes[change.Path] = append(c.writes[change.Path], pathWrite{operation, change.Value.ID, change.HasSource()})
		if change.Kind == record.KindRename {
			c.writes[change.Source] = append(c.writes[change.Source], pathWrite{operation: operation})
		}
	}
}

// checkConflict requires a conflict error to have a cause: another write to one of its paths that was not acknowledged before it began.
func (c *directoryChecker) checkConflict(operation *record.Operation) {
	if operation.Response.Outcome != record.OutcomeConflict {
		return
	}
	if strings.HasSuffix(operation.Request.Allocation, record.LastWriterWinsSuffix) {
		c.addViolation(RuleSpuriousConflict, operation, "last-writer-wins replaces the check for concurrent writes")
		return
	}
	isConcurrent := func(write pathWrite) bool {
		return write.operation.Invoked <= operation.Returned &&
			(getLatestEffectTime(write.operation) >= operation.Invoked || c.mayBeAmbiguous(write.operation, operation))
	}
	// A condition replaces the check for concurrent writes, but only for its own path.
	mayConflict := func(path int) bool {
		hasCondition := slices.ContainsFunc(operation.Request.Conditions, func(condition record.Condition) bool { return condition.Path == path })
		return !hasCondition && slices.ContainsFunc(c.writes[path], isConcurrent)
	}
	for _, change := range operation.Request.Changes {
		if mayConflict(change.Path) || (change.Kind == record.KindRename && mayConflict(change.Source)) {
			return
		}
	}
	c.addViolation(RuleSpuriousConflict, operation, "no other write overlaps it on a path without a condition")
}

// checkValues requires each returned file to be the size, ETag and bytes of one put that may have been applied.
func (c *directoryChecker) checkValues(operation *record.Operation) {
	for _, file := range operation.Response.Files {
		var isWritten, isApplied bool
		for _, candidate := range c.puts[file.ID] {
			if candidate.operation.Invoked <= operation.Returned && candidate.value.Size == file.Size &&
				(file.Seed == 0 || file.Seed == candidate.value.Seed) {
				isWritten, isApplied = true, isApplied || mayBeApplied(candidate.operation)
			}
		}
		if !isWritten {
			c.addViolation(RuleMixedBytes, operation, "no earlier put has the ETag, size and bytes of path %d", file.Path)
		} else if !isApplied {
			c.addViolation(RuleRefusedApplied, operation, "path %d has the value of the refused write\n      %s",
				file.Path, formatOperation(c.puts[file.ID][0].operation))
		}
	}
}

// getObservations returns which paths a read revealed, and their files. An absent file has the ID 0.
func getObservations(operation *record.Operation) (isObserved [record.PathCount]bool, files [record.PathCount]record.File) {
	request, outcome := &operation.Request, operation.Response.Outcome
	isFileRead := !request.IsWrite() && request.Kind != record.KindGetVersion && request.Kind != record.KindCreateAllocation
	if !isFileRead || (outcome != record.OutcomeOK && outcome != record.OutcomeNotFound) {
		return isObserved, files
	}
	for path := range isObserved {
		isObserved[path] = request.Kind == record.KindList || path == request.Path
	}
	for _, file := range operation.Response.Files {
		files[file.Path] = file
	}
	return isObserved, files
}

// findCurrentWrites returns the last write to path that was acknowledged before read, if any, and the writes whose result read may return.
func (c *directoryChecker) findCurrentWrites(read *record.Operation, path int) (latest *record.Operation, candidates []pathWrite) {
	for _, write := range c.writes[path] {
		if getLatestEffectTime(write.operation) < read.Invoked {
			latest = write.operation
		}
	}
	for _, write := range c.writes[path] {
		isReplaced := latest != nil && getLatestEffectTime(write.operation) < latest.Invoked
		if write.operation.Invoked <= read.Returned && !isReplaced {
			candidates = append(candidates, write)
		}
	}
	return latest, candidates
}

// checkFreshness requires a read to return the result of a write that no write acknowledged before the read has certainly replaced.
func (c *directoryChecker) checkFreshness(read *record.Operation) {
	isObserved, files := getObservations(read)
	for path := range c.writes {
		if !isObserved[path] {
			continue
		}
		latest, candidates := c.findCurrentWrites(read, path)
		valueID := files[path].ID
		if latest == nil || slices.ContainsFunc(candidates, func(write pathWrite) bool {
			return (write.hasSource && valueID != 0) || (!write.hasSource && write.valueID == valueID)
		}) {
			continue
		}
		rule := RuleStaleRead
		if read.Request.IsFinal {
			rule = RuleLostWrite
		}
		c.addViolation(rule, read, "path %d lacks the effect of the acknowledged write\n      %s", path, formatOperation(latest))
	}
}

// checkReadBack requires a successful final read of every path that a write may have changed.
func (c *directoryChecker) checkReadBack() {
	var finalReads [record.PathCount]*record.Operation
	for _, operation := range c.operations {
		if operation.Request.IsFinal && operation.Request.Kind == record.KindGet {
			finalReads[operation.Request.Path] = operation
		}
	}
	for path, writes := range c.writes {
		switch read := finalReads[path]; {
		case len(writes) == 0:
		case read == nil || read.Invoked < writes[len(writes)-1].operation.Invoked:
			c.report.unreadPathCount.Add(1)
		case !read.Response.Outcome.IsAnswer():
			c.addViolation(RuleUnreadable, read, "the final read failed")
		}
	}
}

// finishDirectory counts the directory, and writes its history to a file if it has a violation.
func (c *directoryChecker) finishDirectory() error {
	c.report.mutex.Lock()
	defer c.report.mutex.Unlock()
	c.report.DirectoryCount++
	if !c.hasViolation || c.report.historyFileCount == maxHistoryFiles {
		return nil
	}
	c.report.historyFileCount++
	var text strings.Builder
	for _, operation := range c.operations {
		fmt.Fprintln(&text, formatOperation(operation))
	}
	name := fmt.Sprintf("history-%d.txt", c.report.historyFileCount)
	return os.WriteFile(filepath.Join(c.report.recordDirectory, name), []byte(text.String()), 0o600)
}
