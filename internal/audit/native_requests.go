package audit

import (
	"errors"
	"slices"
	"strconv"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// callFetch is the call that reads content by its blob.
var callFetch = wire.GetMessage(wire.KindFetchFragments).Name

// describeRequest returns a function that records the reply, once base has its result.
// It returns nil for a step of the protocol that neither reveals nor changes a file. Only the denial of such a step is recorded.
func (c *nativeConnection) describeRequest(request wire.Request, base *Record) (recordReply func(codec.Value)) {
	switch request := request.(type) {
	case *wire.Read:
		return c.describeRead(request, base)
	case *wire.FetchFragments:
		return c.describeFetch(request, base)
	case *wire.WriteRequest:
		return c.describeWrite(request, base)
	case *wire.Accept:
		return c.describeAccept(request, base)
	case *wire.FetchHistory:
		return func(codec.Value) { c.Log.Append(base) }
	case *wire.Watch:
		base.Path = request.Prefix
		return func(reply codec.Value) {
			if events, _ := reply.(*wire.WatchReply); base.Result != ResultOK || len(events.Events) > 0 {
				c.Log.Append(base)
			}
		}
	default:
		return nil
	}
}

func (c *nativeConnection) describeRead(request *wire.Read, base *Record) func(codec.Value) {
	query := &request.Query
	base.Call, base.Path, base.RequestID = query.Kind.String(), query.Path, strconv.FormatUint(uint64(request.ID), 16)
	if request.WithFragment || request.WithStripe {
		base.Action = ActionRead
	}
	return func(reply codec.Value) {
		var answer history.Answer
		read, _ := reply.(*wire.ReadReply)
		if base.Result == ResultOK && len(read.Answer) > 0 && codec.Decode(read.Answer, &answer) == nil {
			base.Result, base.Reason = describeStatus(answer.Status, ResultOK)
			if answer.File != nil {
				base.Version, base.Blobs = answer.File.Version, listBlobs(answer.File.Extents)
			}
		}
		c.Log.Append(base)
	}
}

func listBlobs(extents []history.Extent) (blobs []string) {
	for index := range extents {
		if !extents[index].IsHole() {
			blobs = append(blobs, extents[index].Blob.ID.String())
		}
	}
	slices.Sort(blobs)
	return slices.Compact(blobs)
}

func (c *nativeConnection) describeFetch(request *wire.FetchFragments, base *Record) func(codec.Value) {
	base.Action = ActionRead
	return func(codec.Value) {
		for _, address := range request.Addresses {
			if base.Result == ResultDenied || (base.Result == ResultOK && c.markFetched(address.Blob)) {
				base.Blobs = append(base.Blobs, address.Blob.String())
			}
		}
		for _, blob := range slices.Compact(base.Blobs) {
			record := *base
			record.Blobs = []string{blob}
			c.Log.Append(&record)
		}
	}
}

func (c *nativeConnection) describeWrite(request *wire.WriteRequest, base *Record) func(codec.Value) {
	return func(reply codec.Value) {
		written, _ := reply.(*wire.WriteReply)
		switch {
		case base.Result == ResultOK:
			base.Result, base.Reason = describeStatus(written.Result.Status, ResultOK)
			base.Version = written.Result.Version
		case written != nil && (errors.Is(written.Err, wire.ErrVersionBehind) || errors.Is(written.Err, wire.ErrClockUnknown)):
			return // No member has seen the write, and the client sends it again.
		}
		c.recordOperation(&request.Operation, *base)
	}
}

func (c *nativeConnection) describeAccept(request *wire.Accept, base *Record) func(codec.Value) {
	var batches []*history.SealedBatch
	for _, payload := range request.Batches {
		batch, err := history.ParseBatch(payload.Encoded)
		if err != nil {
			return nil // The member refuses the whole request.
		}
		batches = append(batches, batch)
	}
	return func(reply codec.Value) {
		accepted, _ := reply.(*wire.AcceptReply)
		for batchIndex, batch := range batches {
			for index := range batch.Operations {
				record, status := *base, history.StatusOK
				if record.Version = batch.Version; base.Result == ResultOK {
					// A member with a gap has no outcomes yet.
					if batchIndex < len(accepted.Outcomes) && index < len(accepted.Outcomes[batchIndex].Results) {
						status = accepted.Outcomes[batchIndex].Results[index].Status
					}
					record.Result, record.Reason = describeStatus(status, ResultAccepted)
				}
				// A recovery sends the writes of others.
				if author := batch.Operations[index].Author; author != base.Identity {
					record.Parameters = map[string]any{"author": author}
				}
				c.recordOperation(&batch.Operations[index], record)
			}
		}
	}
}

// recordOperation reads only numbers and strings of operation, which do not share the memory of the request's payload.
func (c *nativeConnection) recordOperation(operation *history.Operation, record Record) {
	record.RequestID = operation.ID.String()
	for index := range operation.Changes {
		change := &operation.Changes[index]
		record.Call, record.Path, record.Source = change.Kind.String(), change.Path, change.Source
		if change.Snapshot != nil {
			record.Path = change.Snapshot.Name
		}
		c.Log.Append(&record)
	}
}

func describeStatus(status history.Status, success string) (result, reason string) {
	switch status {
	case history.StatusOK:
		return success, ""
	case history.StatusVersionNotGranted, history.StatusNotSnapshotOwner:
		return ResultDenied, status.String()
	default:
		return ResultFailed, status.String()
	}
}
