package replica

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ErrTentativeFragmentAbsent means that a voting state cannot be installed before its batch is decided.
var ErrTentativeFragmentAbsent = errors.New("the write must be decided first")

// ReadVotingState returns the state of the replica whose header is from reader.
func ReadVotingState(reader kv.Reader, allocation cluster.AllocationID, header *Header) wire.VotingState {
	state := wire.VotingState{Committed: header.State.Head.Version, Certificate: header.Certificate, AdmittedEpoch: header.AdmittedEpoch}
	state.Undone = header.undone
	for i, withoutFragments := range header.TailWithoutFragments {
		version := state.Committed + 1 + uint64(i)
		record, isFound := history.LoadRecord(reader, allocation, version)
		if !isFound {
			panic(fmt.Sprintf("allocation %v: tentative version %d has no record", allocation, version))
		}
		state.Tail = append(state.Tail, wire.BatchPayload{Encoded: record.Encoded, WithoutFragments: withoutFragments})
	}
	return state
}

func appendBlobIDs(ids []cluster.UniqueID, batch *history.SealedBatch) []cluster.UniqueID {
	for _, blob := range batch.InlineBlobs {
		ids = append(ids, blob.ID)
	}
	return ids
}

// listUncommittedBlobs is ListVotingBlobs for this replica.
func (r *Replica) listUncommittedBlobs() (blobs []cluster.UniqueID) {
	for _, entry := range r.tail {
		if !entry.withoutFragments {
			blobs = appendBlobIDs(blobs, entry.batch)
		}
	}
	for _, undone := range r.header.undone {
		blobs = append(blobs, undone.Blobs...)
	}
	return blobs
}

// InstallVotingState replaces the replica's voting state by that of its stopped predecessor, in one write.
// fragments must have the verified fragment of each of ListVotingBlobs above the committed version,
// because a commit takes it to be present and records no need for repair. It also has the predecessor's extra fragments.
//
// The replica may have committed more than the predecessor. The result is then the predecessor's
// state after CopyCommitted: only the batches that are above the committed history and extend it remain.
func (r *Replica) InstallVotingState(state *wire.VotingState, fragments map[wire.FragmentAddress][]byte) error {
	committed := r.GetCommitted()
	if r.header.Installing || committed.Version < state.Committed {
		return fmt.Errorf("allocation %v: history is not yet copied up to version %d", r.allocation, state.Committed)
	}
	batches := make([]*history.SealedBatch, len(state.Tail))
	for i, payload := range state.Tail {
		batch, err := history.ParseBatch(payload.Encoded)
		if err != nil {
			return fmt.Errorf("allocation %v: tentative batch: %w", r.allocation, err)
		}
		lacksExtra := func(blob history.Blob) bool { return fragments[r.makeExtraAddress(blob.ID)] == nil }
		if batch.IsWide && batch.Version > committed.Version && !payload.WithoutFragments && slices.ContainsFunc(batch.InlineBlobs, lacksExtra) {
			return fmt.Errorf("allocation %v: the slot's member lacks an extra fragment of tentative version %d: %w",
				r.allocation, batch.Version, ErrTentativeFragmentAbsent)
		}
		batches[i] = batch
	}
	previousBlobs := r.listUncommittedBlobs()
	t := r.beginTransaction()
	r.dropTail(t)
	r.header.undone = slices.DeleteFunc(slices.Clone(state.Undone), func(u wire.UndoneBatch) bool {
		return u.Head.Version <= committed.Version
	})
	r.collectUndone(t, committed)
	// The certificate covers the predecessor's history, so it holds only as far as this one agrees.
	agreedVersion := state.Committed
	for i, batch := range batches {
		if batch.GetParent() == r.GetHead() {
			r.mergeBatch(t, batch).withoutFragments = state.Tail[i].WithoutFragments
		}
		if r.hasBatch(batch.GetHead()) {
			agreedVersion = batch.Version
		}
	}
	r.header.Certificate = wire.Certificate{Ballot: state.Certificate.Ballot, Version: min(state.Certificate.Version, agreedVersion)}
	r.header.AdmittedEpoch = state.AdmittedEpoch
	r.replaceUncommittedFragments(t, previousBlobs, fragments)
	r.writeTransaction(t)
	return nil
}

// replaceUncommittedFragments stores the fragments that the tail and the undone batches need, and deletes the rest of previousBlobs.
func (r *Replica) replaceUncommittedFragments(t *transaction, previousBlobs []cluster.UniqueID, fragments map[wire.FragmentAddress][]byte) {
	isNeeded := map[cluster.UniqueID]bool{}
	for _, blob := range r.listUncommittedBlobs() {
		isNeeded[blob] = true
		t.setKey(r.makeFragmentKey(blob, 0), fragments[wire.FragmentAddress{Blob: blob, Slot: r.header.Slot}])
		t.setKey(r.makeExtraKey(blob), fragments[r.makeExtraAddress(blob)])
	}
	for _, blob := range previousBlobs {
		if !isNeeded[blob] {
			t.deleteKey(r.makeFragmentKey(blob, 0))
			t.deleteKey(r.makeExtraKey(blob))
		}
	}
}

// ScanStagedFragments iterates, in key order, over the fragments of the allocation's staged blobs, from start on.
func ScanStagedFragments(reader kv.Reader, allocation cluster.AllocationID, start wire.FragmentAddress) iter.Seq[wire.FragmentAddress] {
	return func(yield func(wire.FragmentAddress) bool) {
		upper := kv.GetPrefixEnd(kv.MakeKey(kv.SpaceStaged, allocation, 0))
		for stagedKey := range kv.ScanRange(reader, makeBlobKey(kv.SpaceStaged, allocation, start.Blob), upper) {
			first := wire.FragmentAddress{Blob: cluster.ParseUniqueKey(stagedKey[kv.PrefixLength:])}
			if first.Blob == start.Blob {
				first = start
			}
			blobEnd := kv.GetPrefixEnd(makeBlobKey(kv.SpaceFragment, allocation, first.Blob))
			for key := range kv.ScanRange(reader, MakeFragmentKey(allocation, first), blobEnd) {
				if _, address := ParseFragmentKey(key); !yield(address) {
					return
				}
			}
		}
	}
}

// ListVotingBlobs returns the inline blobs of the tentative and undone batches above version of which the member stored a fragment.
func ListVotingBlobs(s *wire.VotingState, version uint64) (blobs []cluster.UniqueID, err error) {
	for _, payload := range s.Tail {
		batch, err := history.ParseBatch(payload.Encoded)
		if err != nil {
			return nil, err
		}
		if batch.Version > version && !payload.WithoutFragments {
			blobs = appendBlobIDs(blobs, batch)
		}
	}
	for _, undone := range s.Undone {
		if undone.Head.Version > version {
			blobs = append(blobs, undone.Blobs...)
		}
	}
	return blobs, nil
}
