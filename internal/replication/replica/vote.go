package replica

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// RefusePrepare returns the reply of a member that names holder, and changes nothing.
func (r *Replica) RefusePrepare(holder wire.Home) *wire.PrepareReply {
	return &wire.PrepareReply{Status: wire.StatusHeld, Holder: holder, Promised: r.header.Promised, Committed: r.GetCommitted()}
}

// Prepare raises the promise, and returns what a recovery needs.
func (r *Replica) Prepare(request *wire.Prepare) *wire.PrepareReply {
	reply := &wire.PrepareReply{Status: r.raisePromise(request.Ballot), IsBacklogged: r.isBacklogged()}
	reply.LowSpace, reply.HasRecordSpace = r.describeSpace()
	reply.Promised = r.header.Promised
	if reply.Status != wire.StatusOK {
		return reply
	}
	r.writeTransaction(r.beginTransaction())
	if r.isJoining() {
		reply.Status = wire.StatusJoining
		// A truncated replica still knows its tail, and takes no state transfer before that is decided.
		if !r.IsVoting() || len(r.tail) == 0 {
			return reply
		}
	}
	reply.Committed, reply.Certificate = r.GetCommitted(), r.header.Certificate
	for _, entry := range r.tail {
		payload := wire.BatchPayload{Encoded: entry.batch.Encoded, WithoutFragments: entry.withoutFragments}
		if !entry.withoutFragments {
			for _, blob := range entry.batch.InlineBlobs {
				// A damaged fragment stays nil: it neither counts for a rebuild nor covers the batch.
				fragment, err := ReadFragment(r.store, r.allocation, wire.FragmentAddress{Blob: blob.ID, Slot: r.header.Slot})
				extra, extraError := ReadFragment(r.store, r.allocation, r.makeExtraAddress(blob.ID))
				reply.HasUnreadable = reply.HasUnreadable || kv.MayBeIntact(err) || kv.MayBeIntact(extraError)
				payload.Fragments, payload.ExtraFragments = append(payload.Fragments, fragment), append(payload.ExtraFragments, extra)
			}
		}
		reply.Tail = append(reply.Tail, payload)
	}
	return reply
}

// Accept appends batches with their fragments, and stores the certificate.
func (r *Replica) Accept(request *wire.Accept) *wire.AcceptReply {
	reply := &wire.AcceptReply{Committed: r.GetCommitted().Version}
	reply.LowSpace, reply.HasRecordSpace = r.describeSpace()
	batches, valid := r.parseAccept(request)
	// A sender with an old map may have sent the fragments of another slot. It must learn of the newer epoch.
	if !valid && !request.Ballot.IsBelow(r.header.Promised) {
		reply.Status = wire.StatusInvalid
		return reply
	}
	reply.Status = r.raisePromise(request.Ballot)
	if reply.Status == wire.StatusNotReady {
		return reply
	}
	t := r.beginTransaction()
	if reply.Status == wire.StatusOK {
		reply.Status = r.checkAccept(request, batches)
	}
	if reply.Status == wire.StatusPreempted && request.Fallback != nil && valid {
		last := batches[len(batches)-1]
		reply.IsReplaced = history.HasOtherBallot(r.store, r.allocation, &r.header.State, last.Version, last.Ballot)
	}
	if reply.Status == wire.StatusBehind {
		reply.NeedsMember = slices.ContainsFunc(batches, func(batch *history.SealedBatch) bool { return r.isForbidden(request, batch) })
	}
	if reply.Status == wire.StatusOK {
		reply.Outcomes = make([]history.Outcome, len(batches))
		reply.Status = r.tryExtendTail(t, r.isSubjectToBudget(request, batches), func() {
			for i, batch := range batches {
				reply.Outcomes[i] = r.storeBatch(t, batch, &request.Batches[i])
			}
		})
		if reply.Status != wire.StatusOK || r.isTruncated {
			reply.Outcomes = nil
		}
	}
	if reply.Status == wire.StatusOK {
		r.storeCertificate(wire.Certificate{Ballot: request.Ballot, Version: request.Certified})
		r.recordFastPathLimit(request, batches[len(batches)-1].GetHead())
		if batches[len(batches)-1].Ballot.Epoch >= r.joinEpoch {
			r.header.AdmittedEpoch = r.joinEpoch
		}
	}
	if r.commitTail(t, request.Decided) || reply.Status != wire.StatusPreempted {
		r.writeTransaction(t)
	}
	reply.Promised = r.header.Promised
	return reply
}

// parseAccept checks all that does not depend on the replica's history.
func (r *Replica) parseAccept(request *wire.Accept) ([]*history.SealedBatch, bool) {
	batches := make([]*history.SealedBatch, len(request.Batches))
	byteCount := 0
	for i := range request.Batches {
		if i > 0 {
			byteCount += wire.EstimateBatchBytes(batches[i-1])
			if byteCount > wire.MaxAcceptBytes {
				return nil, false
			}
		}
		payload := &request.Batches[i]
		batch, err := history.ParseBatch(payload.Encoded)
		if err != nil || batch.Version == 0 || request.Ballot.IsBelow(batch.Ballot) ||
			(i > 0 && batch.GetParent() != batches[i-1].GetHead()) || !r.areFragmentsValid(batch, payload, request.Certified) {
			return nil, false
		}
		batches[i] = batch
	}
	return batches, len(batches) > 0 && request.Certified <= batches[len(batches)-1].Version
}

func (r *Replica) areFragmentsValid(batch *history.SealedBatch, payload *wire.BatchPayload, certified uint64) bool {
	if payload.WithoutFragments {
		return len(payload.Fragments)+len(payload.ExtraFragments) == 0 && batch.Version <= certified
	}
	isNarrow := !batch.IsWide && len(payload.ExtraFragments) == 0
	return verifyFragments(batch, r.header.Slot, payload.Fragments) &&
		(isNarrow || verifyFragments(batch, erasure.GetExtraSlot(r.header.Slot), payload.ExtraFragments))
}

func verifyFragments(batch *history.SealedBatch, slot cluster.Slot, fragments [][]byte) bool {
	return slices.EqualFunc(batch.InlineBlobs, fragments, func(blob history.Blob, fragment []byte) bool {
		size := erasure.GetFragmentSize(int(blob.Size))
		if erasure.IsExtraSlot(slot) {
			size = erasure.GetExtraFragmentSize(int(blob.Size), batch.IsTriple)
		}
		return len(fragment) == size && erasure.Verify(blob.ID, 0, slot, fragment)
	})
}

// checkAccept returns whether batches fit the history and the disk.
func (r *Replica) checkAccept(request *wire.Accept, batches []*history.SealedBatch) wire.Status {
	committed := r.GetCommitted().Version
	for _, batch := range batches {
		if batch.Version <= committed && !r.hasBatch(batch.GetHead()) {
			return wire.StatusSuperseded
		}
		if r.isForbidden(request, batch) {
			if batch.Ballot == request.Ballot {
				return wire.StatusInvalid // After StatusDenied the coordinator would prepare again, without end.
			}
			// A user's recovery may have kept an admin's or a node's batch, but cannot prove that. A member's recovery or a catch-up delivers it.
			return wire.StatusBehind
		}
	}
	if parent := batches[0].GetParent(); parent.Version >= committed && !r.hasBatch(parent) {
		if parent.Version == committed {
			return wire.StatusSuperseded
		}
		return wire.StatusBehind
	}
	hasFragments := slices.ContainsFunc(request.Batches, func(payload wire.BatchPayload) bool { return len(payload.Fragments) > 0 })
	switch {
	case r.hasOutdatedExpiry(request, batches):
		return wire.StatusSuperseded
	case slices.ContainsFunc(batches, r.reusesBlobID):
		return wire.StatusInvalid
	case hasFragments && !request.Recovery && r.store.GetSpaceLevel() >= kv.SpaceReserved:
		return wire.StatusNoSpace
	case r.store.GetSpaceLevel() == kv.SpaceExhausted && r.hasRefusableBatch(request, batches, addsData):
		return wire.StatusNoSpace
	case hasFragments && r.exceedsUndoneLimit(request), r.exceedsTailLimit(batches, request.Decided):
		return wire.StatusBacklogged
	}
	return wire.StatusOK
}

// isForbidden reports whether request would give the member a batch that its sender may not submit.
func (r *Replica) isForbidden(request *wire.Accept, batch *history.SealedBatch) bool {
	return !request.Rights.PermitsBatch(&batch.Batch) && !r.hasBatch(batch.GetHead())
}

// storeBatch stores a batch that checkAccept allowed, and its fragments even if the batch is already present.
func (r *Replica) storeBatch(t *transaction, batch *history.SealedBatch, payload *wire.BatchPayload) history.Outcome {
	if batch.Version <= r.GetCommitted().Version {
		for i, fragment := range payload.Fragments {
			r.storeMissingFragment(t, batch.InlineBlobs[i].ID, 0, fragment)
		}
		record, _ := history.LoadRecord(r.store, r.allocation, batch.Version)
		return record.Outcome
	}
	entry := r.mergeBatch(t, batch)
	storeFragments := func(slot cluster.Slot, fragments [][]byte) {
		for i, fragment := range fragments {
			if address := (wire.FragmentAddress{Blob: batch.InlineBlobs[i].ID, Slot: slot}); entry.withoutFragments {
				t.setKey(MakeFragmentKey(r.allocation, address), fragment)
			} else {
				r.storeUnlessIntact(t, address, fragment)
			}
		}
	}
	storeFragments(r.header.Slot, payload.Fragments)
	storeFragments(erasure.GetExtraSlot(r.header.Slot), payload.ExtraFragments)
	entry.withoutFragments = entry.withoutFragments && len(payload.Fragments) == 0
	return entry.effects.Outcome
}

// Certify stores a certificate for a batch of the history.
func (r *Replica) Certify(request *wire.Certify) *wire.AcceptReply {
	reply := &wire.AcceptReply{Status: r.raisePromise(request.Ballot)}
	reply.LowSpace, reply.HasRecordSpace = r.describeSpace()
	reply.Promised = r.header.Promised
	if reply.Status != wire.StatusOK {
		return reply
	}
	if r.hasBatch(request.Head) {
		r.storeCertificate(wire.Certificate{Ballot: request.Ballot, Version: request.Head.Version})
	} else {
		reply.Status = wire.StatusBehind
	}
	r.writeTransaction(r.beginTransaction())
	return reply
}

// Commit records a decision. It returns false if the member lacks the decided batch, and so must catch up.
func (r *Replica) Commit(decided history.Head) bool {
	if decided.Version <= r.GetCommitted().Version {
		return true
	}
	t := r.beginTransaction()
	if !r.commitTail(t, decided) {
		return false
	}
	r.writeTransaction(t)
	return true
}

// CopyCommitted appends consecutive batches that a peer has committed. It needs
// no ballot, and undoes the tail only where it conflicts.
func (r *Replica) CopyCommitted(encodedBatches [][]byte) error {
	if r.header.Installing {
		return fmt.Errorf("allocation %v: a state transfer is being installed", r.allocation)
	}
	for _, encoded := range encodedBatches {
		batch, err := history.ParseBatch(encoded)
		if err != nil {
			return fmt.Errorf("allocation %v: copied batch: %w", r.allocation, err)
		}
		committed := r.GetCommitted()
		if batch.Version <= committed.Version {
			continue
		}
		if batch.GetParent() != committed {
			return fmt.Errorf("allocation %v: copied version %d does not extend committed version %d",
				r.allocation, batch.Version, committed.Version)
		}
		t := r.beginTransaction()
		isRefusable := needsSpace(batch) && !r.hasBatch(batch.GetHead())
		status := r.tryExtendTail(t, isRefusable, func() { r.mergeBatch(t, batch) })
		if status != wire.StatusOK {
			return fmt.Errorf("apply version %d of allocation %v: %w", batch.Version, r.allocation, wire.GetReplyError(status, nil))
		}
		r.commitTail(t, batch.GetHead())
		r.writeTransaction(t)
	}
	return nil
}
