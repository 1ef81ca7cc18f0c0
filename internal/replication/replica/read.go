package replica

import (
	"errors"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// historyPageBytes ends a page of FetchHistory, which bounds how long it holds the replica.
const historyPageBytes = 256 << 10

// BeginRead reports the committed version, and the tentative batches that would change the answer.
// The caller first handles Decided, and may wait for Read.GetAwaitedVersion before FinishRead.
func (r *Replica) BeginRead(request *wire.Read) *wire.ReadReply {
	reply := &wire.ReadReply{Promised: r.header.Promised, Committed: r.GetCommitted().Version}
	switch {
	case request.Query.Validate() != nil:
		reply.Status = wire.StatusInvalid
	case r.isJoining():
		reply.Status = wire.StatusJoining
	case r.header.Installing:
		reply.Status = wire.StatusNotReady
	default:
		for i := range r.tail {
			if entry := &r.tail[i]; request.WithCurrentVersion || entry.effects.Affects(&request.Query) {
				reply.Tentative = append(reply.Tentative, wire.TentativeBatch{Head: entry.batch.GetHead(), Witnesses: entry.batch.Witnesses})
			}
		}
	}
	return reply
}

// FinishRead adds the answer from the present committed state. It returns the error of a fragment that it cannot add.
// A damaged one is returned only when it is first recorded for replacement.
func (r *Replica) FinishRead(request *wire.Read, reply *wire.ReadReply) error {
	if !r.beginAnswer(request, reply) {
		return nil
	}
	answer := r.answerQuery(&request.Query)
	if answer == nil {
		reply.Status = wire.StatusNotReady
		return nil
	}
	reply.Answer = request.EncodeAnswer(answer)
	blob, hasBlob := answer.GetInlineBlob()
	if !hasBlob && request.WithFrame {
		blob, hasBlob = answer.GetFrameBlob()
	}
	if !hasBlob || !request.WithFragment {
		return nil
	}
	var err error
	if blob.ID != request.CachedBlob {
		reply.Fragment, err = ReadFragment(r.store, r.allocation, wire.FragmentAddress{Blob: blob.ID, Slot: r.header.Slot})
	}
	switch {
	case err == nil:
		reply.Blob = blob.ID
	case errors.Is(err, kv.ErrFragmentAbsent):
		return nil
	case errors.Is(err, kv.ErrFragmentDamaged) && !r.isReadOnly:
		if isRecorded := r.RequestReplacement(blob, 0); !isRecorded {
			return nil
		}
	}
	return err
}

// beginAnswer sets the fields of reply other than the answer, and reports whether it needs one.
func (r *Replica) beginAnswer(request *wire.Read, reply *wire.ReadReply) bool {
	if reply.Status == wire.StatusOK && (r.header.Installing || r.isTruncated || r.GetCommitted().Version < reply.Committed) {
		reply.Status = wire.StatusNotReady
	}
	reply.AnswerVersion = r.GetCommitted().Version
	// A member that lags behind the sender's grant still votes, but its state has files that the sender may not see.
	if reply.Status != wire.StatusOK || !request.WithAnswer || reply.AnswerVersion < request.Query.OldestVersion {
		return false
	}
	return true
}

// DetachRead is FinishRead for a listing. The caller must call finish, which evaluates the query and needs no lock.
func (r *Replica) DetachRead(request *wire.Read, reply *wire.ReadReply) (finish func()) {
	if !r.beginAnswer(request, reply) {
		return func() {}
	}
	snapshot := r.OpenStateTransfer()
	return func() {
		defer snapshot.Close()
		reply.Answer = request.EncodeAnswer(history.AnswerQuery(snapshot.base, snapshot.allocation, &snapshot.State, &request.Query))
	}
}

// answerQuery returns nil if it finds that the replica is truncated.
func (r *Replica) answerQuery(query *history.Query) *history.Answer {
	var answer *history.Answer
	isComplete := history.TryEvaluation(func() {
		answer = history.AnswerQueryWithCache(r.store, r.allocation, &r.header.State, query, &r.logCache)
	})
	if !isComplete {
		r.isTruncated = true
		return nil
	}
	return answer
}

// FetchHistory returns a page of committed batches. A joining member answers too, because they are decided.
func (r *Replica) FetchHistory(request *wire.FetchHistory) *wire.FetchHistoryReply {
	if r.header.Installing {
		return &wire.FetchHistoryReply{Status: wire.StatusNotReady}
	}
	reply := &wire.FetchHistoryReply{Committed: r.GetCommitted().Version}
	if r.header.State.HidesHistoryFrom(request.OldestVersion) {
		request.OldestVersion = reply.Committed
	}
	for version, byteCount := request.After, 0; version < reply.Committed && byteCount < historyPageBytes; version++ {
		record, found := history.LoadRecord(r.store, r.allocation, version+1)
		if !found || version < request.OldestVersion {
			reply.Pruned, reply.IsDeleted = true, r.header.State.Deleted
			if version >= request.OldestVersion {
				reply.PrunedBallot = history.FindPrunedBallot(r.store, r.allocation, &r.header.State, version+1)
			}
			break
		}
		reply.Batches = append(reply.Batches, record.Encoded)
		byteCount += len(record.Encoded)
		if len(reply.Batches) == int(request.MaxBatches) {
			break
		}
	}
	return reply
}

// Inspect summarizes the replica.
func (r *Replica) Inspect() *wire.InspectReply {
	if r.header.Installing || r.isTruncated {
		return &wire.InspectReply{Status: wire.StatusNotReady}
	}
	var locations []history.Location
	if r.header.State.Spread.LocationCount > 0 {
		snapshot := r.store.NewSnapshot()
		defer snapshot.Close()
		locations = history.ListLocations(snapshot, r.allocation)
	}
	return &wire.InspectReply{
		Locations:        locations,
		Voting:           r.IsVoting(),
		Committed:        r.GetCommitted(),
		StateDigest:      r.header.State.Digest,
		TentativeBatches: uint64(len(r.tail)),
		MissingFragments: r.header.MissingFragments,
		LowSpace:         r.header.MissingFragments > 0 && r.isLowOnSpace(),
	}
}

// IsBlobHidden is history.IsBlobHidden for the head, because the reader may have seen the commit of a restore that is tentative here.
func (r *Replica) IsBlobHidden(blob cluster.UniqueID, oldestVersion uint64) bool {
	var reader kv.Reader = r.store
	if len(r.tail) > 0 {
		reader = r.tail[len(r.tail)-1].effects.Writes
	}
	return history.IsBlobHidden(reader, r.allocation, blob, oldestVersion)
}
