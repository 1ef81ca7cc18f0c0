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
	// logCache may be nil.
	logCache *LogCache
}

// AnswerQuery evaluates a valid query. reader shows the keys of state.
func AnswerQuery(reader kv.Reader, allocation cluster.AllocationID, state *State, query *Query) *Answer {
	return AnswerQueryWithCache(reader, allocation, state, query, nil)
}

// AnswerQueryWithCache is AnswerQuery for a committed state. logCache has served only that allocation.
func AnswerQueryWithCache(reader kv.Reader, allocation cluster.AllocationID, state *State, query *Query, logCache *LogCache) *Answer {
	answer := &Answer{Version: state.Head.Version}
	if state.Deleted {
		answer.Status, answer.Deleted = StatusDeleted, true
		return answer
	}
	if query.Kind != QueryState && state.HidesHistoryFrom(query.OldestVersion) {
		answer.Status = StatusVersionNotGranted
		return answer
	}
	q := queryContext{reader: reader, keys: keyBuilder{allocation}, state: state, query: query, answer: answer, logCache: logCache}
	answer.Locations = q.listOpenLocations()
	answer.IsShortOfSpace = len(answer.Locations) > 0 && state.Relocation.IsShortOfSpace
	switch query.Kind {
	case QueryFile:
		answer.Status = q.readFile()
	case QueryList:
		answer.Status = q.listFiles()
	case QueryState:
		answer.State = new(*state)
		answer.State.Horizon = max(state.Horizon, query.OldestVersion)
		answer.State.Usage.StoredBytes += int64(state.ExtentListBytes)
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
	case QueryCopy:
		answer.Status = q.readCopy()
	case QueryUsage:
		answer.Status = q.sumFiles()
	case QueryDiff:
		answer.Status = q.listDifferences()
	case QueryPathVersions:
		q.listPathVersions()
	}
	q.resolveAnswer()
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
