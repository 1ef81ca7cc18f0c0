package history

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// maxChunkWork ends a pathChunk. A prune stops only between chunks.
const maxChunkWork = 16 << 10

// pathChunk lists paths whose files one batch superseded. It is the index of kv.SpaceOld by version.
type pathChunk []string

// Code implements codec.Value.
func (p *pathChunk) Code(c *codec.Codec) {
	codec.Slice(c, (*[]string)(p), func(path *string, c *codec.Codec) { c.String(path) })
}

// indexSupersededPaths stores the batch's chunks: the first in record, and the others in their own keys.
func (a *applier) indexSupersededPaths(record *Record) {
	for writes := a.pathWrites; len(writes) > 0; {
		var paths []string
		for work := 0; len(writes) > 0 && work < maxChunkWork; writes = writes[1:] {
			if writes[0].pruneWork > 0 {
				paths, work = append(paths, writes[0].path), work+writes[0].pruneWork
			}
		}
		if len(paths) == 0 {
			return
		}
		chunk := pathChunk(paths)
		if encoded := codec.Encode(&chunk); record.firstChunk == nil {
			record.firstChunk = encoded
		} else {
			a.setValue(a.keys.makeChunkKey(a.version, record.extraChunkCount), encoded)
			record.extraChunkCount++
		}
	}
}

// applyPrune advances the horizon one version at a time. A file that version V
// superseded is visible only below V, so it is released when the horizon reaches V.
func (a *applier) applyPrune(change *Change) Status {
	closeIterators := a.shareIterators()
	defer closeIterators()
	a.successors = nil
	state := &a.state
	if !a.isLegacy() && state.LastDeleteVersion > 0 {
		defer a.sweepTombstones()
	}
	defer a.expireSummaries()
	options := cmp.Or(change.Prune, &PruneOptions{RecordLimit: math.MaxUint64})
	workLimit := a.work + min(int(cmp.Or(change.WorkLimit, maxPruneWork)), maxPruneWork)
	if ranges := options.listReleasedRanges(change.Version); len(ranges) > 0 {
		a.releaseKeptFiles(ranges, workLimit)
		return StatusOK
	}
	for a.work < workLimit {
		switch {
		case state.PendingChunks > 0:
			state.PendingChunks--
			key := a.keys.makeChunkKey(state.Horizon, state.PendingChunks)
			a.pruneChunk(a.getValue(key), options)
			a.setValue(key, nil)
		case state.hasExpiredPin():
			a.endExpiredPin()
		case state.PrunedVersion < min(state.Horizon, getPrunableVersion(a.version), options.RecordLimit):
			a.summarizeRecord()
			state.PrunedVersion++
			a.extendLineage(state.PrunedVersion)
			a.setValue(MakeRecordKey(a.keys.allocation, state.PrunedVersion), nil)
		case state.Horizon < min(change.Version, state.Head.Version):
			state.Horizon++
			record := mustLoadRecord(a.effects.Writes, a.keys.allocation, state.Horizon)
			a.work += keyWork + len(record.Encoded)
			state.HorizonTime, state.PendingChunks = record.Time, record.extraChunkCount
			a.pruneChunk(record.firstChunk, options)
		case state.Snapshots.EndedCount > 0:
			a.pruneEndedPin(options)
		case state.Renames.QueuedCount > 0:
			a.trimQueuedPath()
		default:
			return StatusOK
		}
	}
	return StatusOK
}

// pruneChunk releases or keeps the files that the version at the horizon superseded at the paths of an encoded pathChunk.
func (a *applier) pruneChunk(encoded []byte, options *PruneOptions) {
	if encoded == nil {
		return
	}
	var chunk pathChunk
	decodeStored(encoded, &chunk)
	for _, path := range chunk {
		a.expireOldFile(path, a.state.Horizon, options)
	}
}

// expireOldFile releases or keeps the file that version superseded at path.
func (a *applier) expireOldFile(path string, version uint64, options *PruneOptions) {
	switch {
	case !options.KeepsReplaced:
		a.releaseOldFile(path, version)
	case a.getValue(a.keys.makeFileKey(path)) != nil:
		a.keepFile(path, version)
	case a.hasFormat4Rule(version) && a.keepAtAbsentPath(path, version):
	case a.hasRenamedSuccessor(path, version):
		a.keepFile(path, version)
	default:
		a.releaseOldFile(path, version)
	}
}

func (a *applier) mustGetOldFile(path string, version uint64) *File {
	file := decodeFile(a.getValue(a.keys.makeOldFileKey(path, version)))
	if file == nil {
		a.failForAbsentKey("a file that version %d superseded", version)
	}
	return file
}

// failForAbsentKey panics. subjectFormat has a verb for version.
func (a *applier) failForAbsentKey(subjectFormat string, version uint64) {
	panic(fmt.Errorf("%w: allocation %s lacks %s", errKeyAbsent, a.keys.allocation, fmt.Sprintf(subjectFormat, version)))
}

// releaseOldFile releases the file that version superseded at path, unless a snapshot needs it.
func (a *applier) releaseOldFile(path string, version uint64) {
	file := a.mustGetOldFile(path, version)
	isPinned := a.pinFile(path, version, file)
	a.preserveRename(path, version, isPinned)
	if isPinned {
		return
	}
	a.discountSupersededExtents(file.Extents)
	a.releaseExtents(file.Extents)
	a.countRetainedBytes(-file.Size)
	// The count omits the files that an earlier format has superseded.
	a.state.ExtentListBytes -= min(a.measureExtentList(file), a.state.ExtentListBytes)
	a.setValue(a.keys.makeOldFileKey(path, version), nil)
	a.keepTombstone(path, version)
	a.trimAfterRelease(path, version)
}

// applyDeleteAllocation deletes no key, so it takes constant time. From then on, Apply and
// AnswerQuery read only the records above PrunedVersion, and CollectDeleted removes the other keys.
func (a *applier) applyDeleteAllocation(change *Change) Status {
	state := &a.state
	if !a.hasTimePassed(state.Snapshots.LockedUntil) {
		return StatusSnapshotLocked
	}
	if change.OnlyIfEmpty && (state.FileCount > 0 || state.Snapshots.Count > 0) {
		return StatusNotEmpty
	}
	placement := state.Settings.Placement
	if a.hasFormat(5) && state.Spread.LocationCount > 0 {
		// The placement tells the members that there may be data allocations to delete.
		placement = cmp.Or(placement, PlacementAuto)
	}
	*state = State{
		Format: state.Format, Head: state.Head, Digest: state.Digest, Time: state.Time, Deleted: true,
		Horizon: a.version, HorizonTime: state.Time, PrunedVersion: a.findFinalPrunedVersion(), Spread: SpreadState{Owner: state.Spread.Owner},
		Settings: Settings{Placement: placement},
	}
	return StatusOK
}

// maxFinalRecordBytes bounds the records before the final batch, which a deleted allocation keeps for good.
const maxFinalRecordBytes = 64 << 10

// findFinalPrunedVersion keeps the last records, which answer the repetitions of their operations. One of a dropped record is stale.
func (a *applier) findFinalPrunedVersion() uint64 {
	lowestVersion, byteCount := getPrunableVersion(a.version), 0
	for version := a.version - 1; a.hasFormat(4) && version > lowestVersion; version-- {
		record := mustLoadRecord(a.effects.Writes, a.keys.allocation, version)
		if byteCount += len(record.Encoded) + len(record.firstChunk); byteCount > maxFinalRecordBytes {
			return version
		}
	}
	return lowestVersion
}

// CollectDeleted returns the deletions of up to limit replicated keys that a deleted allocation no longer needs.
// state must be committed. Each member writes them locally, until none remain, and also deletes its fragments.
func CollectDeleted(reader kv.Reader, allocation cluster.AllocationID, state *State, limit int) []kv.Mutation {
	if !state.Deleted {
		return nil
	}
	var deletions []kv.Mutation
	for _, space := range kv.ReplicatedSpaces {
		lower := kv.MakeKey(space, allocation, 0)
		upper := kv.GetPrefixEnd(lower)
		if space == kv.SpaceHistory {
			upper = MakeRecordKey(allocation, state.PrunedVersion+1)
		}
		for key := range kv.ScanRange(reader, lower, upper) {
			if len(deletions) >= limit {
				return deletions
			}
			deletions = append(deletions, kv.Mutation{Key: bytes.Clone(key)})
		}
	}
	return deletions
}
