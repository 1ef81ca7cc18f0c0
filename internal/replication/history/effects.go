package history

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Effects is everything that follows from one batch. Discarding it undoes the batch.
type Effects struct {
	State   State
	Outcome Outcome
	// Writes is over the reader given to Apply, and includes Record.
	Writes *kv.Overlay
	// Record sets the batch record.
	Record kv.Mutation
	// Named lists the blobs that became referenced, and still are at the end of the batch.
	Named []Blob
	// Released lists the blobs whose fragments may be deleted once the batch is committed,
	// including the inline blobs of failed and duplicate operations. Size is 0 for an aborted blob.
	Released []Blob

	keys          keyBuilder
	parentHorizon uint64
	parentDeleted bool
}

// Affects reports whether the batch may change the answer to query, apart from Answer.Version.
// A relocation counts only for QueryCopy, which a reader sends when it misses the fragments. So no read of a file waits for one.
func (e *Effects) Affects(query *Query) bool {
	if e.State.Deleted {
		return !e.parentDeleted
	}
	if query.AtVersion && (query.Kind == QueryFile || query.Kind == QueryList || query.Kind == QueryUsage) {
		if query.Version < e.parentHorizon {
			changesKeptFile := query.Kind == QueryFile && e.hasPrefix(e.keys.makeKeptPathPrefix(query.Path))
			return changesKeptFile || e.hasPrefix(e.keys.makePinPrefix(query.Version))
		}
		return query.Version >= e.State.Head.Version || query.Version < e.State.Horizon
	}
	switch query.Kind {
	case QueryFile:
		return e.hasKey(e.keys.makeFileKey(query.Path)) || e.affectsFallbacks(query)
	case QueryList, QueryUsage:
		return e.hasPrefix(e.keys.makeFileKey(query.Path))
	case QueryCopy:
		return e.State.Relocation.LastVersion == e.State.Head.Version
	case QueryLocks:
		return e.Writes.HasMutation(e.keys.getLockBounds(query))
	case QuerySnapshots:
		return e.hasPrefix(e.keys.makeSnapshotKey(query.Path))
	case QueryUploads:
		return e.hasPrefix(e.keys.makeUploadPrefix(query.Path))
	case QueryParts:
		// Each change of a part also writes its upload's record.
		return e.hasKey(e.keys.makeUploadKey(query.Path, query.Upload))
	default:
		return true
	}
}

func (e *Effects) hasKey(key []byte) bool { return e.Writes.HasMutation(key, getNextKey(key)) }

func (e *Effects) hasPrefix(prefix []byte) bool {
	return e.Writes.HasMutation(prefix, kv.GetPrefixEnd(prefix))
}

// buildEffects ends the batch: it advances the head and the digest, and writes the record.
func (a *applier) buildEffects(batch *SealedBatch) *Effects {
	effects := a.effects
	record := &a.record
	record.Encoded, record.Time = batch.Encoded, a.state.Time
	a.indexSupersededPaths(record)
	a.updateSpans()

	effects.State, effects.Outcome.Results = a.state, a.results
	effects.State.Head = Head{Version: a.version, Hash: batch.Hash}
	digest := a.computeDigest()
	effects.State.Digest, effects.Outcome.Digest = digest, digest

	record.Outcome = effects.Outcome
	effects.Record = kv.Mutation{Key: MakeRecordKey(a.keys.allocation, a.version), Value: record.encode()}
	effects.Writes.Set(effects.Record.Key, effects.Record.Value)
	effects.Named, effects.Released = removeReleased(a.named, a.released), a.released
	return effects
}

// computeDigest hashes the state, which still has the parent's digest, the results and the writes.
func (a *applier) computeDigest() uint64 {
	e := a.effects
	digest := xxh3.Hash(codec.Append(codec.Append(a.digestBuffer[:0], &e.State), &e.Outcome))
	for mutation := range e.Writes.ScanMutations {
		digest = xxh3.HashSeed(mutation.Value, xxh3.HashSeed(mutation.Key, digest))
	}
	return digest
}

// removeReleased drops the blobs that were named and released within one batch.
func removeReleased(named, released []Blob) []Blob {
	if len(named) == 0 || len(released) == 0 {
		return named
	}
	isReleased := make(map[cluster.UniqueID]bool, len(released))
	for _, blob := range released {
		isReleased[blob.ID] = true
	}
	return slices.DeleteFunc(named, func(blob Blob) bool { return isReleased[blob.ID] })
}
