package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// tailEntry is a tentative batch. Undoing it is dropping its overlay.
type tailEntry struct {
	batch   *history.SealedBatch
	effects *history.Effects
	// withoutFragments is durable proof that a certificate covered the batch.
	withoutFragments bool
}

// getTailEntry returns the tentative batch at version, or nil.
func (r *Replica) getTailEntry(version uint64) *tailEntry {
	committed := r.GetCommitted().Version
	if version <= committed || version-committed > uint64(len(r.tail)) {
		return nil
	}
	return &r.tail[version-committed-1]
}

// hasBatch reports whether head is in the history. It is false for a pruned batch.
func (r *Replica) hasBatch(head history.Head) bool {
	if entry := r.getTailEntry(head.Version); entry != nil {
		return entry.batch.Hash == head.Hash
	}
	if committed := r.GetCommitted(); head.Version >= committed.Version {
		return head == committed
	}
	record, found := history.LoadRecord(r.store, r.allocation, head.Version)
	return found && record.GetHash() == head.Hash
}

// evaluateBatch appends batch, whose parent is the head, to the tail in memory.
func (r *Replica) evaluateBatch(batch *history.SealedBatch) *tailEntry {
	var reader kv.Reader = r.store
	parent := r.header.State
	if len(r.tail) > 0 {
		last := r.tail[len(r.tail)-1].effects
		reader, parent = last.Writes, last.State
	}
	r.tail = append(r.tail, tailEntry{batch: batch, effects: r.machine.Apply(reader, parent, batch)})
	return &r.tail[len(r.tail)-1]
}

// tryExtendTail is extendTailWithinBudget for an empty t. If a batch needs a key that the
// replica lacks, the replica returns to its last write, and counts as truncated.
func (r *Replica) tryExtendTail(t *transaction, isRefusable bool, extend func()) wire.Status {
	fits := false
	isComplete := history.TryEvaluation(func() { fits = r.extendTailWithinBudget(t, isRefusable, extend) })
	switch {
	case fits:
		return wire.StatusOK
	case isComplete:
		return wire.StatusNoSpace
	}
	promised := r.header.Promised
	r.header, r.tail, r.isTruncated = Header{Slot: r.header.Slot}, nil, true
	*t = transaction{store: t.store}
	r.loadState()
	r.header.Promised = promised
	return wire.StatusNotReady
}

// mergeBatch makes batch part of the tail. Its parent must be in the history,
// and its version above the committed one. A tail that agrees stays.
func (r *Replica) mergeBatch(t *transaction, batch *history.SealedBatch) *tailEntry {
	if entry := r.getTailEntry(batch.Version); entry != nil {
		if entry.batch.Hash == batch.Hash {
			return entry
		}
		r.undoTail(t, batch.Version)
		r.replies.retractVersions(batch.Version - 1)
	}
	entry := r.evaluateBatch(batch)
	t.mutations = append(t.mutations, entry.effects.Record)
	entry.withoutFragments = len(batch.InlineBlobs) > 0
	if i := slices.IndexFunc(r.header.undone, func(u wire.UndoneBatch) bool { return u.Head.Hash == batch.Hash }); i >= 0 {
		entry.withoutFragments = len(r.header.undone[i].Blobs) < len(batch.InlineBlobs)
		r.header.undone = slices.Delete(r.header.undone, i, i+1)
	}
	return entry
}

// undoTail removes the tentative batches from version on, and clips the certificate.
func (r *Replica) undoTail(t *transaction, version uint64) {
	keptCount := int(version - r.GetCommitted().Version - 1)
	for _, entry := range r.tail[keptCount:] {
		undone := wire.UndoneBatch{Head: entry.batch.GetHead(), Parent: entry.batch.Parent}
		if !entry.withoutFragments {
			for _, blob := range entry.batch.InlineBlobs {
				undone.Blobs = append(undone.Blobs, blob.ID)
			}
		}
		// An entry without blobs only lets those of its descendants go sooner.
		if len(undone.Blobs) > 0 || len(r.header.undone) < wire.MaxUndoneBatches/2 {
			r.header.undone = append(r.header.undone, undone)
		}
		t.deleteKey(entry.effects.Record.Key)
	}
	r.tail = slices.Delete(r.tail, keptCount, len(r.tail))
	r.header.Certificate.Version = min(r.header.Certificate.Version, version-1)
}

// dropTail removes all tentative batches, although they may be decided. The reply log then no longer describes the history.
func (r *Replica) dropTail(t *transaction) {
	r.undoTail(t, r.GetCommitted().Version+1)
	r.replies.clearLog()
}

// commitTail commits the tail up to head if head is in it, and reports whether it did.
// It must be the last change to the tail in t, because the store shows the committed writes only after t.
func (r *Replica) commitTail(t *transaction, head history.Head) bool {
	if entry := r.getTailEntry(head.Version); entry == nil || entry.batch.Hash != head.Hash {
		return false
	}
	count := int(head.Version - r.GetCommitted().Version)
	for i := range r.tail[:count] {
		r.commitEntry(t, &r.tail[i])
	}
	r.tail = slices.Delete(r.tail, 0, count)
	return true
}

func (r *Replica) commitEntry(t *transaction, entry *tailEntry) {
	start, recordKey := len(t.mutations), entry.effects.Record.Key
	t.mutations = entry.effects.Writes.AppendMutations(t.mutations)
	// The record was stored when the batch was accepted.
	added := slices.DeleteFunc(t.mutations[start:], func(m kv.Mutation) bool { return bytes.Equal(m.Key, recordKey) })
	t.mutations = t.mutations[:start+len(added)]
	r.header.State = entry.effects.State
	if !entry.withoutFragments {
		// A recovery needs no fragments below a committed version, and a crash loses these deletions together with that version.
		for _, blob := range entry.batch.InlineBlobs {
			t.deleteKey(r.makeExtraKey(blob.ID))
		}
	}
	r.trackNamedBlobs(t, entry)
	r.trackSupersededBlobs(t, added)
	for _, blob := range entry.effects.Released {
		r.releaseBlob(t, blob)
	}
	if len(r.header.undone) > 0 {
		r.collectUndone(t, entry.batch.GetHead())
	}
}

// collectUndone deletes the fragments of undone batches that conflict with committed.
func (r *Replica) collectUndone(t *transaction, committed history.Head) {
	slices.SortStableFunc(r.header.undone, func(a, b wire.UndoneBatch) int { return cmp.Compare(a.Head.Version, b.Head.Version) })
	conflicting := map[history.Hash]bool{}
	r.header.undone = slices.DeleteFunc(r.header.undone, func(u wire.UndoneBatch) bool {
		// A batch in the history is never in undone, so one at a committed version conflicts.
		if u.Head.Version > committed.Version && !conflicting[u.Parent] &&
			(u.Head.Version > committed.Version+1 || u.Parent == committed.Hash) {
			return false
		}
		conflicting[u.Head.Hash] = true
		for _, blob := range u.Blobs {
			t.deleteKey(r.makeFragmentKey(blob, 0))
			t.deleteKey(r.makeExtraKey(blob))
		}
		return true
	})
}

// CountUndone returns the number of undone batches whose fragments the replica retains.
func (h *Header) CountUndone() int { return len(h.undone) }

// CountTailBytes estimates what a recovery transfers to and from the member.
func (r *Replica) CountTailBytes() (byteCount int) {
	for _, entry := range r.tail {
		byteCount += wire.EstimateBatchBytes(entry.batch)
	}
	return byteCount
}
