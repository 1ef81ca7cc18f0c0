package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A repeated write needs the result of its earlier attempt, however short the retention is. So a prune replaces a recent record
// by a summary. The summaries are those of the last State.SummaryCount versions up to State.PrunedVersion.
const (
	// ResultLifetime is the age up to which a pruned batch keeps its summary.
	ResultLifetime = time.Hour
	// MaxSummarizedResults bounds the space of an allocation's summaries to about 2 MiB.
	MaxSummarizedResults = 16 << 10
)

type batchSummary struct {
	time       int64
	operations []operationSummary
}

// Code implements codec.Value.
func (s *batchSummary) Code(c *codec.Codec) {
	codec.Int(c, &s.time)
	codec.Slice(c, &s.operations, (*operationSummary).Code)
}

// countResults counts an empty batch too, because its summary takes space.
func (s *batchSummary) countResults() uint64 { return uint64(max(len(s.operations), 1)) }

// makeLogEntry returns an entry whose operations have only their IDs.
func (s *batchSummary) makeLogEntry(version uint64) LogEntry {
	entry := LogEntry{Batch: Batch{Version: version}, Time: s.time}
	for index := range s.operations {
		entry.Batch.Operations = append(entry.Batch.Operations, Operation{ID: s.operations[index].id})
		entry.Results = append(entry.Results, s.operations[index].result)
	}
	return entry
}

type operationSummary struct {
	id, requestID cluster.UniqueID
	result        Result
}

// Code implements codec.Value.
func (s *operationSummary) Code(c *codec.Codec) {
	s.id.Code(c)
	s.requestID.Code(c)
	s.result.Code(c)
}

// summarizeOperation adds the content of a request's put to its result, because a repetition may have other content.
func summarizeOperation(operation *Operation, result Result) operationSummary {
	change := &operation.Changes[len(operation.Changes)-1]
	if !operation.Request.ID.IsZero() && change.Kind.hasField(fieldContent) && result.Status == StatusOK && !result.Duplicate {
		result.ETag, result.Size = change.Content.ETag, change.Content.Size
	}
	return operationSummary{id: operation.ID, requestID: operation.Request.ID, result: result}
}

func (k keyBuilder) makeSummaryPrefix() []byte {
	return append(kv.MakeKey(kv.SpaceOld, k.allocation, 1+versionKeyLength), tagSummary)
}

func (k keyBuilder) makeSummaryKey(version uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makeSummaryPrefix(), version)
}

// mustLoadSummary requires a version that has a record or a summary. It also returns the stored size of that.
func mustLoadSummary(reader kv.Reader, keys keyBuilder, state *State, version uint64) (summary batchSummary, size int) {
	if version <= state.PrunedVersion {
		value := reader.Get(keys.makeSummaryKey(version))
		if value == nil {
			panic(fmt.Errorf("%w: allocation %s lacks the summary of version %d", errKeyAbsent, keys.allocation, version))
		}
		decodeStored(value, &summary)
		return summary, len(value)
	}
	record := mustLoadRecord(reader, keys.allocation, version)
	operations := record.decodeBatch().Operations
	summary = batchSummary{time: record.Time, operations: make([]operationSummary, len(operations))}
	for index := range operations {
		summary.operations[index] = summarizeOperation(&operations[index], record.Outcome.Results[index])
	}
	return summary, len(record.Encoded)
}

// summarizeRecord precedes the prune of the oldest record.
func (a *applier) summarizeRecord() {
	if a.isLegacy() {
		return
	}
	version := a.state.PrunedVersion + 1
	summary, size := mustLoadSummary(a.effects.Writes, a.keys, &a.state, version)
	a.work += keyWork + size
	if a.hasFormat(4) {
		a.state.IdleRecordCount++
		if slices.ContainsFunc(summary.operations, func(operation operationSummary) bool { return operation.result.HasChangedFiles() }) {
			a.state.IdleRecordCount = 0
		}
	}
	if a.state.SummaryCount == 0 && a.hasExpired(&summary) {
		a.deleteRequests(version, &summary)
		return
	}
	a.setValue(a.keys.makeSummaryKey(version), codec.Encode(&summary))
	a.state.SummaryCount++
	a.state.SummarizedResultCount += summary.countResults()
}

func (a *applier) hasExpired(summary *batchSummary) bool {
	return a.state.Time-summary.time > int64(ResultLifetime) || a.state.SummarizedResultCount > MaxSummarizedResults
}

// expireSummaries ends a prune. Its work limit is separate, so that old summaries never delay the release of space.
func (a *applier) expireSummaries() {
	state := &a.state
	for workLimit := a.work + maxPruneWork; state.SummaryCount > 0 && a.work < workLimit; {
		version := state.PrunedVersion - state.SummaryCount + 1
		summary, size := mustLoadSummary(a.effects.Writes, a.keys, state, version)
		if !a.hasExpired(&summary) {
			return
		}
		a.work += keyWork + size
		a.deleteRequests(version, &summary)
		a.setValue(a.keys.makeSummaryKey(version), nil)
		state.SummaryCount--
		state.SummarizedResultCount -= summary.countResults()
	}
}

// deleteRequests follows the expiry of the summary of version.
func (a *applier) deleteRequests(version uint64, summary *batchSummary) {
	for index := range summary.operations {
		operation := &summary.operations[index]
		status := operation.result.Status
		mayBeRecorded := status == StatusOK || status == StatusConflict || status == StatusCanceled
		if !mayBeRecorded || operation.requestID.IsZero() || operation.result.Duplicate {
			continue
		}
		// No attempt is applied after a successful one, which saves the random read of an old key in the common case.
		key := a.keys.makeRequestKey(operation.requestID)
		if status == StatusOK || !a.hasFormat(4) || !a.hasLaterAttempt(key, version) {
			a.setValue(key, nil)
		}
	}
}

// hasLaterAttempt reports whether the key of a request names a batch above version.
func (a *applier) hasLaterAttempt(key []byte, version uint64) bool {
	var record requestRecord
	if value := a.getValue(key); value != nil {
		decodeStored(value, &record)
	}
	return record.version > version
}
