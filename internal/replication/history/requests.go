package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Request names the call of a client that an operation serves. Operation.ID covers the copies that one process sends.
// A Request also covers attempts through other processes, which share neither that ID nor KnownVersion.
//
// The first final result of a call is that of all its operations, for as long as the members keep the results of its batch.
type Request struct {
	// ID is zero for an operation that no other process repeats.
	ID cluster.UniqueID
	// Attempt rises with each repetition.
	Attempt uint32
}

// requestEncodedSize bounds a Request with its tag.
const requestEncodedSize = 28

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	r.ID.Code(c)
	codec.Uint(c, &r.Attempt)
}

// requestRecord locates the operation that has ended a call, or has canceled its attempts up to attempt.
type requestRecord struct {
	version        uint64
	index, attempt uint32
}

// Code implements codec.Value.
func (r *requestRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.version)
	codec.Uint(c, &r.index)
	codec.Uint(c, &r.attempt)
}

func (k keyBuilder) makeRequestKey(id cluster.UniqueID) []byte {
	return id.AppendKey(append(kv.MakeKey(kv.SpaceOld, k.allocation, 1+cluster.UniqueKeyLength), tagRequest))
}

// endsRequest reports whether a repetition must get status too. After other failures it is evaluated again.
func (a *applier) endsRequest(o *Operation, status Status) bool {
	if status == StatusConflict {
		// A repetition has a later base version, except for a completion. It is free of a check that only IsUnattended has added.
		isCheckAdded := o.IsUnattended && (a.state.Settings.LastWriterWins || len(o.Conditions) > 0)
		return !isCheckAdded && o.Changes[0].Kind != ChangeCompleteUpload
	}
	return status == StatusOK || status == StatusCanceled
}

// applyRequest is applyOperation for an operation with a Request that is not stale.
// It returns the index of the batch's operation whose result it has repeated, or else index.
func (a *applier) applyRequest(index int, operation *Operation) (firstIndex int) {
	key, result := a.keys.makeRequestKey(operation.Request.ID), &a.results[index]
	if value := a.getValue(key); value != nil {
		var record requestRecord
		decodeStored(value, &record)
		if recorded := a.loadResult(record); recorded.Status != StatusCanceled || operation.Request.Attempt <= record.attempt {
			*result = recorded
			result.Duplicate, result.IsRepetition = true, true
			if record.version == a.version {
				return int(record.index)
			}
			return index
		}
	}
	a.applyOperation(index, operation, false)
	if a.endsRequest(operation, result.Status) {
		record := requestRecord{version: a.version, index: uint32(index), attempt: operation.Request.Attempt}
		a.setValue(key, codec.Append(make([]byte, 0, 8), &record))
	}
	return index
}

func (a *applier) loadResult(record requestRecord) Result {
	if record.version == a.version {
		return summarizeOperation(&a.operations[record.index], a.results[record.index]).result
	}
	summary, size := mustLoadSummary(a.effects.Writes, a.keys, &a.state, record.version)
	a.work += keyWork + size
	return summary.operations[record.index].result
}

func (a *applier) applyCancelRequest(*Change) Status { return StatusCanceled }
