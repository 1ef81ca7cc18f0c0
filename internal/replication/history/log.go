package history

import (
	"strings"
	"weak"
)

// minCachedRecordBytes is the size from which decoding a record costs more than the rest of a read.
const minCachedRecordBytes = 64 << 10

// LogCache shares the decoding of one replica's last large batch, for which all watchers ask at once.
// It holds no memory beyond the next collection. The zero value is valid, and its user serializes the queries.
type LogCache struct{ last weak.Pointer[decodedRecord] }

// decodedRecord is immutable.
type decodedRecord struct {
	entry     LogEntry
	byteCount int
}

func (q *queryContext) loadDecodedRecord(version uint64) *decodedRecord {
	if q.logCache != nil {
		if cached := q.logCache.last.Value(); cached != nil && cached.entry.Batch.Version == version {
			return cached
		}
	}
	record := mustLoadRecord(q.reader, q.keys.allocation, version)
	decoded := &decodedRecord{
		entry:     LogEntry{Batch: record.decodeBatch(), Hash: record.GetHash(), Time: record.Time, Results: record.Outcome.Results},
		byteCount: len(record.Encoded),
	}
	if q.logCache != nil && decoded.byteCount >= minCachedRecordBytes {
		q.logCache.last = weak.Make(decoded)
	}
	return decoded
}

func (q *queryContext) listBatches() {
	prunedVersion := q.state.PrunedVersion
	if q.query.WithSummaries {
		prunedVersion -= q.state.SummaryCount
	}
	lowest, highest := max(prunedVersion, q.query.OldestVersion)+1, q.state.Head.Version
	switch {
	case q.query.AtVersion && q.query.Descending:
		highest = min(highest, q.query.Version)
	case q.query.AtVersion:
		lowest = max(lowest, q.query.Version)
	}
	page := q.newPage()
	for lowest <= highest && page.reserveEntry() {
		version := lowest
		if q.query.Descending {
			version = highest
			highest--
		} else {
			lowest++
		}
		if version <= q.state.PrunedVersion {
			summary, size := mustLoadSummary(q.reader, q.keys, q.state, version)
			page.remainingBytes -= size
			q.answer.Log = append(q.answer.Log, summary.makeLogEntry(version))
			continue
		}
		record := q.loadDecodedRecord(version)
		page.remainingBytes -= record.byteCount
		entry := record.entry
		if q.query.WithoutAttributes {
			entry.Batch.Operations = selectWrittenPaths(entry.Batch.Operations, q.query.Path)
		}
		q.answer.Log = append(q.answer.Log, entry)
	}
}

// selectWrittenPaths reduces each operation to its author and the kinds and paths of the changes that may write prefix.
func selectWrittenPaths(operations []Operation, prefix string) []Operation {
	selected := make([]Operation, len(operations))
	for index := range operations {
		operation := &operations[index]
		selected[index] = Operation{ID: operation.ID, Author: operation.Author}
		for changeIndex := range operation.Changes {
			if change := &operation.Changes[changeIndex]; change.MayWritePrefix(prefix) {
				selected[index].Changes = append(selected[index].Changes, Change{Kind: change.Kind, Path: change.Path, Source: change.Source})
			}
		}
	}
	return selected
}

// MayWritePrefix reports whether the change may store or remove a file whose path has prefix.
func (h *Change) MayWritePrefix(prefix string) bool {
	for path := range h.ListWrittenPaths {
		if strings.HasPrefix(path, prefix) || (h.Kind.IsPrefix() && strings.HasPrefix(prefix, path)) {
			return true
		}
	}
	return false
}
