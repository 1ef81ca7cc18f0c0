package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// The encoded size of some operations says nothing about their work, during which a member serves no other request of the connection.
const (
	maxBatchCost = 4
	// sharingCost is that of an operation which may reference tens of thousands of extents.
	sharingCost = 1
	// prefixCost gives an operation on a prefix a batch of its own, because its paths are unknown too.
	prefixCost = maxBatchCost + 1
)

// maxDeferredWrites may wait for one path. Further ones are refused, so that they leave capacity for the other paths.
const maxDeferredWrites = 1024

// batchPacking selects the operations that may share a batch.
type batchPacking struct {
	term       *term
	operations []*history.Operation
	cost       int
	// writesByPath covers operations[:indexedCount], so a batch of one operation needs no map.
	writesByPath map[string]*pathWrites
	indexedCount int
}

func estimateCost(operation *history.Operation) (cost int) {
	for i := range operation.Changes {
		switch kind := operation.Changes[i].Kind; {
		case kind.IsPrefix():
			return prefixCost
		case slices.Contains(history.SharingKinds, kind):
			cost = sharingCost
		}
	}
	return cost
}

// tryAddOperation returns false if the operation of s must wait for a later batch. It always takes the first.
func (p *batchPacking) tryAddOperation(s *Submission) bool {
	operation := &s.Operation
	cost := estimateCost(operation)
	if len(p.operations) > 0 && (p.cost+cost > maxBatchCost || p.maySupersedeWrite(s)) {
		return false
	}
	p.operations, p.cost = append(p.operations, operation), p.cost+cost
	if slices.ContainsFunc(operation.Changes, func(change history.Change) bool { return change.Kind == history.ChangeSettings }) {
		p.term.settingsVersion = p.term.head.Version + 1
	}
	return true
}

// maySupersedeWrite reports whether s may replace a file of the same batch, which would be acknowledged but visible at no version.
func (p *batchPacking) maySupersedeWrite(s *Submission) bool {
	p.indexOperations()
	for path := range s.Operation.ListWrittenPaths {
		if writes := p.writesByPath[path]; writes != nil && !p.isExcludedByWrites(s, writes) {
			writes.deferredCount++
			return true
		}
	}
	return false
}

// isPathOverloaded reports whether too many writes wait for a path of s.
func (p *batchPacking) isPathOverloaded(s *Submission) bool {
	for path := range s.Operation.ListWrittenPaths {
		if writes := p.writesByPath[path]; writes != nil && writes.deferredCount > maxDeferredWrites {
			return true
		}
	}
	return false
}

func (p *batchPacking) indexOperations() {
	if p.writesByPath == nil {
		p.writesByPath = map[string]*pathWrites{}
	}
	for ; p.indexedCount < len(p.operations); p.indexedCount++ {
		operation := p.operations[p.indexedCount]
		for path := range operation.ListWrittenPaths {
			writes := p.writesByPath[path]
			if writes == nil {
				writes = new(pathWrites)
				p.writesByPath[path] = writes
			}
			if isSingleChange(operation, history.ChangePut) {
				writes.addETag(operation.Changes[0].Content.ETag)
			} else if !isSingleChange(operation, history.ChangeDelete) {
				writes.hasUnknownETag = true
			}
		}
	}
}

func isSingleChange(operation *history.Operation, kind history.ChangeKind) bool {
	return len(operation.Changes) == 1 && operation.Changes[0].Kind == kind
}

// isExcludedByWrites reports whether s certainly fails if one of writes has left a file at its path.
func (p *batchPacking) isExcludedByWrites(s *Submission, writes *pathWrites) bool {
	operation, change := &s.Operation, &s.Operation.Changes[0]
	if !isSingleChange(operation, history.ChangePut) && !isSingleChange(operation, history.ChangeDelete) {
		return false
	}
	if len(operation.Conditions) == 0 {
		isChecked := operation.BaseVersion != history.NoBaseVersion && p.term.conflictVersion > p.term.settingsVersion
		return isChecked && (change.Kind == history.ChangeDelete || !writes.mayHaveETag(change.Content.ETag))
	}
	return slices.ContainsFunc(operation.Conditions, func(condition history.Condition) bool {
		isExclusive := condition.Kind == history.ConditionAbsent || condition.Kind == history.ConditionVersion ||
			(condition.Kind == history.ConditionETag && !writes.mayHaveETag(condition.ETag))
		return isExclusive && condition.Path == change.Path
	})
}

// recordConflict learns from a decided result that the allocation checks conflicts.
// An unattended operation proves nothing, because members check it in every allocation.
func (t *term) recordConflict(operation *history.Operation, result *history.Result) {
	isPlainPut := !operation.IsUnattended && isSingleChange(operation, history.ChangePut)
	if result.Status == history.StatusConflict && !result.Duplicate && isPlainPut {
		t.conflictVersion = result.Version
	}
}

// pathWrites describes the operations of a batch that write one path.
type pathWrites struct {
	etags          []history.ETag
	hasUnknownETag bool
	deferredCount  int
}

func (w *pathWrites) mayHaveETag(etag history.ETag) bool {
	return w.hasUnknownETag || slices.Contains(w.etags, etag)
}

func (w *pathWrites) addETag(etag history.ETag) {
	if !w.mayHaveETag(etag) {
		w.etags = append(w.etags, etag)
	}
}
