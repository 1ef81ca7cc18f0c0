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
	}
}

// FindPrunedBallot returns the ballot of a pruned version. For one that was pruned before format 3, it returns that of a later batch.
func FindPrunedBallot(reader kv.Reader, allocation cluster.AllocationID, state *State, version uint64) (ballot cluster.Ballot) {
	keys := keyBuilder{allocation}
	for _, value := range kv.ScanRange(reader, keys.makeLineageKey(version), kv.GetPrefixEnd(keys.makeLineagePrefix())) {
		decodeStored(value, &ballot)
		return ballot
	}
	if record, isFound := LoadRecord(reader, allocation, state.PrunedVersion+1); isFound {
		return record.GetBallot()
	}
	return ballot
}
