package sim

import (
	"bytes"
	"crypto/md5"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// operation is one write of the workload, across all attempts at it.
type operation struct {
	// submission is the template of each attempt.
	submission coordinator.Submission
	// evidence is nil without staged or shared content.
	evidence *contentEvidence
	// writtenPaths has bit i set if the operation may change paths[i]. targetPaths omits the sources.
	writtenPaths, targetPaths uint
	// startedAt and acknowledgedAt are values of simulation.eventCount. acknowledgedAt is 0 until then.
	startedAt, acknowledgedAt int
	startTime                 time.Duration
	// declaredAtStart is allocationModel.declared at startedAt.
	declaredAtStart uint64
	// widelyStoredAtStart is allocationModel.widelyStored at startedAt.
	widelyStoredAtStart uint64
	// unambiguousAtStart is allocationModel.unambiguousVersion at startedAt.
	unambiguousAtStart uint64
	// statesAtStart is the result of captureMemberStates at startedAt.
	statesAtStart map[*machine]memberState
	// ambiguousCount versions up to declaredAtStart lacked positive evidence in the reports for some copy, which may conflict with them.
	ambiguousCount uint64
	// creation is the operation that created the upload which this one completes, or nil.
	creation *operation
	// unresolvedCount counts the attempts that have not been reported as certainly not applied.
	unresolvedCount int
	// result is that of the one evaluation, or nil. hasStaleCopy means that a decided copy was too old to be evaluated.
	result       *history.Result
	hasStaleCopy bool
}

// findOperation returns nil for a copy that no client has submitted.
func (m *allocationModel) findOperation(copied *history.Operation) *operation {
	if w := m.routedWrites[copied.Author]; w != nil {
		return w.operation
	}
	return m.operations[copied.ID]
}

// recordResult checks one decided copy of an operation.
func (m *allocationModel) recordResult(decided *history.Operation, result history.Result) {
	s, o := m.sim, m.findOperation(decided)
	s.markResult(&decided.Changes[0], &result)
	if strings.HasPrefix(decided.Author, gc.Author) {
		m.checkCollection(decided, &result)
	}
	switch {
	case decided.Author == gc.Author:
	case o == nil:
		s.failf("operation %v is decided at version %d, but no client has submitted it", decided.ID, result.Version)
	case result.Duplicate:
	case result.Status == history.StatusStale:
		o.hasStaleCopy = true
	case o.result != nil && result.Status != history.StatusDeleted:
		s.failf("at most once: operation %v is evaluated at versions %d and %d", decided.ID, o.result.Version, result.Version)
	case o.unresolvedCount == 0:
		s.failf("operation %v was reported as not applied, and is decided at version %d", decided.ID, result.Version)
	case o.result == nil:
		o.result = &result
		m.checkBaseVersion(o, decided)
		if result.Status == history.StatusOK {
			m.checkCompletion(o)
			m.applied = append(m.applied, o)
		} else if result.Status == history.StatusConflict && o.writtenPaths != 0 {
			m.checkConflict(o, decided.BaseVersion)
		}
	}
}

func (m *allocationModel) getFile(path string, version uint64) *history.File {
	return history.AnswerQuery(m.versions[version].view, m.id, &m.versions[version].state,
		&history.Query{Kind: history.QueryFile, Path: path}).File
}

// checkConflict requires an earlier write of the same path that was not acknowledged before o began.
func (m *allocationModel) checkConflict(o *operation, baseVersion uint64) {
	first := o
	if o.creation != nil {
		first, baseVersion = o.creation, o.creation.declaredAtStart
	}
	overlaps := func(other *operation) bool {
		return other.writtenPaths&o.writtenPaths != 0 && other.result.Version > baseVersion &&
			(other.acknowledgedAt == 0 || other.acknowledgedAt > first.startedAt)
	}
	if !slices.ContainsFunc(m.applied, overlaps) && m.getRequiredBase(first) == first.declaredAtStart {
		m.sim.failf("operation %v with base version %d conflicts, but overlaps no write of its paths", o.submission.Operation.ID, baseVersion)
	}
}

// recordRefusal handles an attempt that is reported as certainly not applied.
func (m *allocationModel) recordRefusal(o *operation) {
	o.unresolvedCount--
	if o.unresolvedCount == 0 && o.result != nil {
		m.sim.failf("operation %v is reported as not applied, but was decided at version %d", o.submission.Operation.ID, o.result.Version)
	}
}

func (m *allocationModel) checkWriteResult(o *operation, submission *coordinator.Submission, result history.Result, err error) {
	s := m.sim
	s.markWriteError(err)
	switch {
	case err == nil:
		m.checkAcknowledgement(o, submission, result)
	case errors.Is(err, wire.ErrOutcomeUnknown):
	case errors.Is(err, wire.ErrContended), errors.Is(err, wire.ErrUnconfirmed):
		if !submission.MayBeApplied() {
			m.recordRefusal(o)
		}
	default:
		m.recordRefusal(o)
	}
}

func (m *allocationModel) checkAcknowledgement(o *operation, submission *coordinator.Submission, result history.Result) {
	s, id := m.sim, submission.Operation.ID
	result.Duplicate = false
	switch {
	case result.Status == history.StatusStale && o.hasStaleCopy:
		if !submission.IsRepeated() {
			m.recordRefusal(o)
		}
	case result.Status == history.StatusDeleted && m.getLatest().state.Deleted:
	case o.result == nil || *o.result != result:
		s.failf("operation %v is acknowledged with %+v, but its decided result is %+v", id, result, o.result)
	case o.acknowledgedAt == 0:
		o.acknowledgedAt = s.eventCount
	}
	m.declared = max(m.declared, result.Version)
	s.mark(markAcknowledgedWrites)
}

// checkReadResult checks linearizability. minVersion had been declared decided when the read began.
func (m *allocationModel) checkReadResult(
	options *coordinator.ReadOptions, minVersion uint64, isOldClient bool, result *coordinator.ReadResult, err error,
) {
	s, query := m.sim, &options.Query
	if err != nil {
		if !errors.Is(err, wire.ErrUnavailable) {
			s.failf("read of %q fails with an unexpected error: %v", query.Path, err)
		}
		return
	}
	answer := result.Answer
	if answer.Version > m.declared {
		s.failf("read of %q returns version %d, which is not decided", query.Path, answer.Version)
	}
	if options.WithCurrentVersion && answer.Version < minVersion {
		s.failf("read of %q reports version %d, but began after version %d was declared decided",
			query.Path, answer.Version, minVersion)
	}
	// An answer may have a lower version if no later batch changes it.
	version := &m.versions[max(answer.Version, minVersion)]
	expected := history.AnswerQuery(version.view, m.id, &version.state, query)
	expected.Version, answer.File = answer.Version, m.followRelocations(version, answer.File)
	// An earlier client gets no later field.
	actual := codec.Encode(&answer)
	isEarlierAnswer := isOldClient && bytes.Equal(actual, codec.EncodeVersion(expected, wire.MinVersion))
	if !bytes.Equal(actual, codec.Encode(expected)) && !isEarlierAnswer {
		s.failf("stale read: answer to %+v at version %d is not the decided one at version %d",
			*query, answer.Version, version.state.Head.Version)
	}
	if _, hasData := answer.GetInlineBlob(); hasData && md5.Sum(result.Data) != getContentDigest(answer.File) {
		s.failf("read of %q at version %d returns wrong bytes", query.Path, answer.Version)
	}
	s.mark(markAnsweredReads)
	s.markIf(answer.Deleted, markDeletedAnswer)
	s.markIf(query.Kind == history.QueryList && len(answer.Entries) > 0, markListing)
}

// getContentDigest returns the MD5 that the workload stores in the first attribute of each file that has content.
func getContentDigest(file *history.File) (digest [md5.Size]byte) {
	copy(digest[:], file.Attributes[0].Value)
	return digest
}
