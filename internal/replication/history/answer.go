package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// queryContext is the state of one call of AnswerQuery.
type queryContext struct {
	reader kv.Reader
	keys   keyBuilder
	state  *State
	query  *Query
	answer *Answer
}

// AnswerQuery evaluates a valid query. reader shows the keys of state.
func AnswerQuery(reader kv.Reader, allocation cluster.AllocationID, state *State, query *Query) *Answer {
	answer := &Answer{Version: state.Head.Version}
	if state.Deleted {
		answer.Status, answer.Deleted = StatusDeleted, true
		return answer
	}
	if query.Kind != QueryState && state.HidesHistoryFrom(query.OldestVersion) {
		answer.Status = StatusVersionNotGranted
		return answer
	}
	q := queryContext{reader: reader, keys: keyBuilder{allocation}, state: state, query: query, answer: answer}
	answer.Locations = q.listOpenLocations()
	switch query.Kind {
	case QueryFile:
		answer.Status = q.readFile()
	case QueryList:
		answer.Status = q.listFiles()
	case QueryState:
		answer.State = new(*state)
		answer.State.Horizon = max(state.Horizon, query.OldestVersion)
	case QueryLog:
		q.listBatches()
	case QueryVersionAtTime:
		answer.FoundVersion, answer.Status = FindVersionAtTime(reader, allocation, state, query.Time)
		if answer.FoundVersion < query.OldestVersion {
			answer.FoundVersion, answer.Status = query.OldestVersion, StatusVersionNotGranted
		}
	case QueryLocks:
		q.listLocks()
	case QuerySnapshots:
		q.listSnapshots()
	case QueryUploads:
		q.listUploads()
	case QueryParts:
		answer.Status = q.listParts()
	}
	return answer
}

// resolveVersion returns the version at which to read files.
func (q *queryContext) resolveVersion() (uint64, Status) {
	if !q.query.AtVersion {
		return latestVersion, StatusOK
	}
	if q.query.Version < q.query.OldestVersion {
		return 0, StatusVersionNotGranted
	}
	if q.query.Kind == QueryFile {
		return q.query.Version, q.state.checkPathVersion(q.reader, q.keys, q.query.Path, q.query.Version)
	}
	return q.query.Version, q.state.checkVersion(q.reader, q.keys, q.query.Version)
}

func (q *queryContext) readFile() Status {
	version, status := q.resolveVersion()
	if status != StatusOK {
		return status
	}
	decode := decodeFile
	if q.query.HasRange {
		decode = fileRange{offset: q.query.Offset, length: q.query.Length, keepsInlineBlob: true}.decodeFile
	}
	state := pathState{path: q.query.Path, current: decode(q.reader.Get(q.keys.makeFileKey(q.query.Path)))}
	state.resolvePast(q.reader, q.keys, version, decode)
	q.answer.File = state.past.deriveIdentity(state.path)
	if state.past == nil {
		if q.query.FallbackSuffix != "" {
			q.readFallbacks(version)
		}
		return StatusNotFound
	}
	return StatusOK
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
		record := mustLoadRecord(q.reader, q.keys.allocation, version)
		page.remainingBytes -= len(record.Encoded)
		q.answer.Log = append(q.answer.Log, LogEntry{
			Batch: record.decodeBatch(), Hash: record.GetHash(), Time: record.Time, Results: record.Outcome.Results,
		})
	}
}
