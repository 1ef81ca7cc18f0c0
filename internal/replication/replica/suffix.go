package replica

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A vote needs only the last decided batch, the tail and the certificate, and no evaluated state. So a straggler that a
// quorum needs stores new batches at once, and copies and evaluates the missed ones, its gap, afterwards.
// journal/accepts-above-a-gap.md has the argument, and test/model/gaps checks that no decided batch becomes unavailable.

// Suffix describes the batches that a member has stored without evaluating them. The zero value means that it has no gap.
type Suffix struct {
	// Parent is decided, and the last batch of the gap. The member has the records and fragments of the batches above it.
	Parent history.Head
	// Decided is the parent of the tail, whose entries have no effects. Parent <= Decided, and State.Head <= Decided.
	Decided history.Head
}

// Code implements codec.Value.
func (s *Suffix) Code(c *codec.Codec) {
	s.Parent.Code(c)
	s.Decided.Code(c)
}

// HasGap reports whether the member has accepted batches that it has not evaluated.
func (h *Header) HasGap() bool { return h.Suffix.Decided.Version != 0 }

// GetDecided returns the last batch that the member knows to be decided. Without a gap, that is the head of State.
func (h *Header) GetDecided() history.Head {
	if h.HasGap() {
		return h.Suffix.Decided
	}
	return h.State.Head
}

// checkAcceptAboveGap is checkAccept, and opens a gap if the request needs and allows one.
//
// A member has one gap at most, and opens it only without a tail: a tentative batch may be one of W copies of a decided one.
func (r *Replica) checkAcceptAboveGap(request *wire.Accept, batches []*history.SealedBatch) wire.Status {
	parent, previous := batches[0].GetParent(), r.header.Suffix
	mayHaveGap := request.AllowsGap && !r.isJoining() && r.hasSpaceAboveGap(batches)
	switch {
	case r.header.HasGap() && (!mayHaveGap || parent.Version < previous.Parent.Version):
		return wire.StatusBehind
	case !r.header.HasGap() && mayHaveGap && len(r.tail) == 0 &&
		parent.Version > r.GetCommitted().Version && parent.Version <= request.Decided.Version:
		r.header.Suffix = Suffix{Parent: parent, Decided: parent}
	}
	status := r.checkAccept(request, batches)
	if status != wire.StatusOK {
		r.header.Suffix = previous
	}
	return status
}

// hasSpaceAboveGap lets a full member vote for a deletion or a prune, although it has no space for the batches that it missed.
// Only the records must fit. The member measures what each batch writes when it evaluates that batch.
func (r *Replica) hasSpaceAboveGap(batches []*history.SealedBatch) bool {
	if !r.isLowOnSpace() {
		return true
	}
	var byteCount int64
	for _, batch := range batches {
		byteCount += int64(len(batch.Encoded))
	}
	return !slices.ContainsFunc(batches, addsData) && r.checkBudget(byteCount) == nil
}

// GetNextSuffixBatch returns the member's own copy of the decided batch after the committed one, or nil.
func (r *Replica) GetNextSuffixBatch() []byte {
	version := r.GetCommitted().Version + 1
	if r.header.Installing || version <= r.header.Suffix.Parent.Version || version > r.header.Suffix.Decided.Version {
		return nil
	}
	return r.loadBatch(version).Encoded
}

// commitBelowTail evaluates and commits a child of the committed batch, at or below Suffix.Decided. It changes no vote.
func (r *Replica) commitBelowTail(batch *history.SealedBatch) error {
	if parent := r.header.Suffix.Parent; batch.Version >= parent.Version && batch.GetHead() != parent && !r.hasBatch(batch.GetHead()) {
		return fmt.Errorf("allocation %v: copied version %d conflicts with the accepted batches", r.allocation, batch.Version)
	}
	entry := tailEntry{batch: batch}
	if isLongBatch(batch) {
		r.beginLongWork()
	}
	if !history.TryEvaluation(func() { entry.effects = r.machine.Apply(r.store, r.header.State, batch) }) {
		r.isTruncated = true
		return r.makeEvaluationError(batch.Version, wire.StatusNotReady)
	}
	if needsSpace(batch) && IsBudgetLimited(r.store) {
		if err := r.checkBudget(entry.countWrittenBytes()); err != nil {
			return err
		}
	}
	// One write stores all fragments of a batch, and they stay until it or a conflicting one is committed.
	entry.withoutFragments = len(batch.InlineBlobs) > 0 && r.store.Get(r.makeFragmentKey(batch.InlineBlobs[0].ID, 0)) == nil
	r.header.undone = slices.DeleteFunc(r.header.undone, func(undone wire.UndoneBatch) bool { return undone.Head.Hash == batch.Hash })
	t := r.beginTransaction()
	t.mutations = append(t.mutations, entry.effects.Record)
	r.commitEntry(t, &entry)
	r.writeTransaction(t)
	return r.CloseGap()
}

// CloseGap evaluates the tail if all batches before it are committed, and its writes fit.
func (r *Replica) CloseGap() error {
	if !r.header.HasGap() || r.header.Installing || r.GetCommitted() != r.header.Suffix.Decided {
		return nil
	}
	t, tail := r.beginTransaction(), r.tail
	isRefusable := slices.ContainsFunc(tail, func(entry tailEntry) bool { return needsSpace(entry.batch) })
	status := r.tryExtendTail(t, isRefusable, func() {
		r.header.Suffix, r.tail = Suffix{}, nil
		for _, stored := range tail {
			entry := r.evaluateBatch(stored.batch)
			entry.withoutFragments = stored.withoutFragments
			t.mutations = append(t.mutations, entry.effects.Record)
		}
	})
	if status != wire.StatusOK {
		return r.makeEvaluationError(r.GetHead().Version, status)
	}
	r.writeTransaction(t)
	return nil
}

func (r *Replica) makeEvaluationError(version uint64, status wire.Status) error {
	return fmt.Errorf("apply version %d of allocation %v: %w", version, r.allocation, wire.GetReplyError(status, nil))
}

// getSuffixVersions returns the range of the stored batches that are not evaluated. It is empty without a gap.
func (r *Replica) getSuffixVersions() (firstVersion, endVersion uint64) {
	if !r.header.HasGap() {
		return 0, 0
	}
	return max(r.header.Suffix.Parent.Version, r.GetCommitted().Version) + 1, r.GetHead().Version + 1
}
