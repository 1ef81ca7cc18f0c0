package history

import (
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// The lineage identifies the pruned part of a history. A coordinator creates one chain of batches under a ballot, and no two
// coordinators share one. So a history that has a batch of some ballot also has each earlier batch of that ballot. For each run of
// batches with one ballot, a prune leaves the key SpaceOld, tagLineage, last version, whose value is the ballot.
const tagLineage = 'l'

// maxLineageRuns is the number of runs that remain of each epoch. They are its last, because a node leaves its slot at the end
// of an epoch. A node that has missed more gets no proof, and keeps its data.
const maxLineageRuns = 1 << 14

// lineageWindow describes the runs of the latest epoch. Its key has the version 0.
type lineageWindow struct {
	epoch cluster.Epoch
	// The runs from firstVersion on belong to the window.
	firstVersion, runCount uint64
}

// Code implements codec.Value.
func (w *lineageWindow) Code(c *codec.Codec) {
	codec.Uint(c, &w.epoch)
	codec.Uint(c, &w.firstVersion)
	codec.Uint(c, &w.runCount)
}

func (k keyBuilder) makeLineagePrefix() []byte {
	return append(kv.MakeKey(kv.SpaceOld, k.allocation, 1+versionKeyLength), tagLineage)
}

func (k keyBuilder) makeLineageKey(lastVersion uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makeLineagePrefix(), lastVersion)
}

// batchHeader is the part of an encoded Batch that ends with its ballot.
type batchHeader Batch

// Code implements codec.Value.
func (h *batchHeader) Code(c *codec.Codec) { (*Batch)(h).codeHeader(c) }

// GetBallot returns the ballot under which the batch was created.
func (r *Record) GetBallot() cluster.Ballot {
	var header batchHeader
	_ = codec.Decode(r.Encoded, &header) // The batch was parsed before it was stored, so the only error is the unread remainder.
	return header.Ballot
}

// extendLineage must precede the deletion of the record at version.
func (a *applier) extendLineage(version uint64) {
	if a.isLegacy() {
		return
	}
	ballot := mustLoadRecord(a.effects.Writes, a.keys.allocation, version).GetBallot()
	if ballot != mustLoadRecord(a.effects.Writes, a.keys.allocation, version+1).GetBallot() {
		a.setValue(a.keys.makeLineageKey(version), codec.Encode(&ballot))
		a.advanceLineageWindow(version, ballot.Epoch)
	}
}

// advanceLineageWindow counts the run that ends at version, and deletes the earliest of a full window.
func (a *applier) advanceLineageWindow(version uint64, epoch cluster.Epoch) {
	window, windowKey := lineageWindow{}, a.keys.makeLineageKey(0)
	if value := a.getValue(windowKey); value != nil {
		decodeStored(value, &window)
	}
	if window.runCount == 0 || window.epoch != epoch {
		window = lineageWindow{epoch: epoch, firstVersion: version}
	}
	if window.runCount < maxLineageRuns {
		window.runCount++
	} else {
		lastVersion, _ := findLineageRun(a.effects.Writes, a.keys, window.firstVersion)
		a.setValue(a.keys.makeLineageKey(lastVersion), nil)
		window.firstVersion, a.work = lastVersion+1, a.work+iteratorWork
	}
	a.setValue(windowKey, codec.Encode(&window))
}

// findLineageRun returns the first stored run that ends at or after version. lastVersion is 0 if there is none.
func findLineageRun(reader kv.Reader, keys keyBuilder, version uint64) (lastVersion uint64, ballot cluster.Ballot) {
	for key, value := range kv.ScanRange(reader, keys.makeLineageKey(version), kv.GetPrefixEnd(keys.makeLineagePrefix())) {
		decodeStored(value, &ballot)
		return binary.BigEndian.Uint64(key[len(key)-versionKeyLength:]), ballot
	}
	return 0, ballot
}

// FindPrunedBallot returns the ballot of a pruned version. If its run is not stored, it returns that of a later batch.
func FindPrunedBallot(reader kv.Reader, allocation cluster.AllocationID, state *State, version uint64) (ballot cluster.Ballot) {
	if lastVersion, ballot := findLineageRun(reader, keyBuilder{allocation}, version); lastVersion != 0 {
		return ballot
	}
	if record, isFound := LoadRecord(reader, allocation, state.PrunedVersion+1); isFound {
		return record.GetBallot()
	}
	return ballot
}
