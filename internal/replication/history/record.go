package history

import (
	"crypto/sha256"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Record is the stored form of an applied batch.
type Record struct {
	Encoded []byte
	Outcome Outcome
	// Time is State.Time after the batch.
	Time int64
	// firstChunk is the encoded pathChunk of the first paths that the batch superseded, or nil.
	// It is in the record so that an overwrite needs no further key.
	firstChunk []byte
	// extraChunkCount is the number of further chunks, which have their own keys.
	extraChunkCount uint32
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Codec) {
	c.Bytes(&r.Encoded)
	r.Outcome.Code(c)
	codec.Int(c, &r.Time)
	c.Bytes(&r.firstChunk)
	codec.Uint(c, &r.extraChunkCount)
}

// GetHash returns the hash of the batch.
func (r *Record) GetHash() Hash { return sha256.Sum256(r.Encoded) }

func (r *Record) encode() []byte {
	const typicalResultSize, fixedSize = 36, 32
	capacity := fixedSize + len(r.Encoded) + len(r.firstChunk) + typicalResultSize*len(r.Outcome.Results)
	return codec.Append(make([]byte, 0, capacity), r)
}

func (r *Record) decodeBatch() (batch Batch) {
	decodeStored(r.Encoded, (*storedBatch)(&batch))
	return batch
}

// LoadRecord returns the record at version, which may belong to the local tail.
func LoadRecord(reader kv.Reader, allocation cluster.AllocationID, version uint64) (*Record, bool) {
	value := reader.Get(MakeRecordKey(allocation, version))
	if value == nil {
		return nil, false
	}
	record := new(Record)
	decodeStored(value, record)
	return record, true
}

// mustLoadRecord loads a record in (State.PrunedVersion, State.Head.Version], all of which exist.
func mustLoadRecord(reader kv.Reader, allocation cluster.AllocationID, version uint64) *Record {
	record, found := LoadRecord(reader, allocation, version)
	if !found {
		panic(fmt.Errorf("%w: allocation %s lacks the retained record of version %d", errKeyAbsent, allocation, version))
	}
	return record
}
