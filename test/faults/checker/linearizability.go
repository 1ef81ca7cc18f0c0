package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/picoleta/ostraka/test/faults/record"
)

// modelFile is the state of one path. valueID is 0 for no file. version is 0 until a response reveals it.
type modelFile struct{ valueID, version uint64 }

// modelState is the sequential specification of a directory.
type modelState struct {
	files [record.PathCount]modelFile
}

// applyOperation reports whether operation can take effect in s.
func (s *modelState) applyOperation(operation *record.Operation) bool {
	if !operation.Request.IsWrite() {
		return s.applyRead(operation)
	}
	request := &operation.Request
	switch operation.Response.Outcome {
	case record.OutcomeConditionFailed:
		return slices.ContainsFunc(request.Conditions, s.mayFail)
	case record.OutcomeNotFound:
		// S3 answers 404 to If-Match on an absent key.
		return slices.ContainsFunc(request.Changes, s.lacksSource) ||
			slices.ContainsFunc(request.Conditions, func(condition record.Condition) bool {
				return condition.Kind != record.IfAbsent && s.files[condition.Path].valueID == 0
			})
	default:
		return s.applyWrite(operation)
	}
}

func (s *modelState) applyRead(operation *record.Operation) bool {
	if operation.Response.Outcome == record.OutcomeInvalidRange {
		return s.files[operation.Request.Path].valueID != 0
	}
	isObserved, files := getObservations(operation)
	for path, file := range files {
		if isObserved[path] && !s.files[path].observeFile(file.ID, file.Version) {
			return false
		}
	}
	return true
}

// observeFile reports whether f can have valueID and version, and learns the version. A version of 0 matches any.
func (f *modelFile) observeFile(valueID, version uint64) bool {
	if f.version == 0 {
		f.version = version
	}
	return f.valueID == valueID && (version == 0 || f.version == version)
}

func (s *modelState) mayHold(condition record.Condition) bool {
	file := s.files[condition.Path]
	switch condition.Kind {
	case record.IfAbsent:
		return file.valueID == 0
	case record.IfExists:
		return file.valueID != 0
	default:
		return file.observeFile(condition.ValueID, condition.Version)
	}
}

func (s *modelState) mayFail(condition record.Condition) bool {
	return !s.mayHold(condition) || (condition.Kind == record.IfVersion && s.files[condition.Path].version == 0)
}

func (s *modelState) lacksSource(change record.Change) bool {
	return (change.HasSource() && s.files[change.Source].valueID == 0) ||
		(change.Kind == record.KindDelete && !change.IgnoreMissing && s.files[change.Path].valueID == 0)
}

func (s *modelState) applyWrite(operation *record.Operation) bool {
	for _, condition := range operation.Request.Conditions {
		if !s.mayHold(condition) {
			return false
		}
	}
	if slices.ContainsFunc(operation.Request.Changes, s.lacksSource) {
		return false
	}
	version := operation.Response.Version
	for _, change := range operation.Request.Changes {
		switch change.Kind {
		case record.KindPut, record.KindRestore:
			s.files[change.Path] = modelFile{change.Value.ID, version}
		case record.KindCopy:
			s.files[change.Path] = modelFile{s.files[change.Source].valueID, version}
		case record.KindRename:
			s.files[change.Path] = modelFile{s.files[change.Source].valueID, version}
			s.files[change.Source] = modelFile{}
		default:
			s.files[change.Path] = modelFile{}
		}
	}
	return true
}

// isConstraining reports whether operation reveals or may change the directory's state.
func isConstraining(operation *record.Operation) bool {
	kind, outcome := operation.Request.Kind, operation.Response.Outcome
	switch outcome {
	case record.OutcomeConflict, record.OutcomePruned, record.OutcomeNoAllocation:
		return false
	default:
		concernsFiles := kind != record.KindGetVersion && kind != record.KindCreateAllocation
		return mayBeApplied(operation) || (outcome.IsAnswer() && concernsFiles)
	}
}

func (c *directoryChecker) makeHistory() (history []timedOperation) {
	// A value with a single put shows that this put took effect before the value was first returned.
	effectTimes := map[*record.Operation]int64{}
	for _, operation := range c.operations {
		for _, file := range operation.Response.Files {
			if puts := c.puts[file.ID]; len(puts) == 1 {
				if known, found := effectTimes[puts[0].operation]; !found || operation.Returned < known {
					effectTimes[puts[0].operation] = operation.Returned
				}
			}
		}
	}
	for _, operation := range c.operations {
		if !isConstraining(operation) {
			continue
		}
		returned := getLatestEffectTime(operation)
		if effectTime, found := effectTimes[operation]; found {
			returned = min(returned, effectTime)
		}
		history = append(history, timedOperation{operation, returned})
	}
	return history
}

const noOrderMessage = "no order of the directory's operations explains this response"

// checkLinearizability takes Porcupine's verdict.
// Only if there is none after porcupineTimeout does the fallback search run, for up to searchTimeout.
func (c *directoryChecker) checkLinearizability(searchTimeout time.Duration) {
	history := c.makeHistory()
	operations := makePorcupineHistory(history)
	switch porcupine.CheckOperationsTimeout(porcupineModel, operations, porcupineTimeout) {
	case porcupine.Ok:
	case porcupine.Illegal:
		c.addViolation(RuleLinearizability, findFirstUnordered(operations), noOrderMessage)
	default:
		c.runFallbackSearch(history, searchTimeout)
	}
}

func (c *directoryChecker) runFallbackSearch(history []timedOperation, timeout time.Duration) {
	c.report.countFallbackSearch()
	directory := c.operations[0].Request.Directory
	switch order, unordered, isDecided := findOrder(history, timeout); {
	case !isDecided:
		c.addViolation(RuleSearchTimeout, nil, "%v has %d operations, and no verdict after %v", directory, len(history), timeout)
	case unordered != nil:
		c.addViolation(RuleLinearizability, unordered, noOrderMessage)
	default:
		if err := verifyOrder(history, order); err != nil {
			c.addViolation(RuleInvalidOrder, nil, "%v: %v", directory, err)
		}
	}
}

// verifyOrder returns an error unless order is a linearization of history. It relies on none of the search's reductions.
func verifyOrder(history []timedOperation, order []*record.Operation) error {
	latestTimes := map[*record.Operation]int64{}
	for _, entry := range history {
		latestTimes[entry.Operation] = entry.latestTime
	}
	var state modelState
	var latestInvocation int64
	for index, operation := range order {
		latestTime, found := latestTimes[operation]
		delete(latestTimes, operation)
		latestInvocation = max(latestInvocation, operation.Invoked)
		switch {
		case !found:
			return fmt.Errorf("order[%d] is a duplicate or not in the history: %s", index, formatOperation(operation))
		case latestTime < latestInvocation:
			return fmt.Errorf("order[%d] took effect by %d, but follows an invocation at %d: %s",
				index, latestTime, latestInvocation, formatOperation(operation))
		case !state.applyOperation(operation):
			return fmt.Errorf("order[%d] is illegal in the model: %s", index, formatOperation(operation))
		}
	}
	for operation, latestTime := range latestTimes {
		if latestTime != record.Never {
			return fmt.Errorf("order omits a required operation: %s", formatOperation(operation))
		}
	}
	return nil
}
