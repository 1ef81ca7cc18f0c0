package replica

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// IsBlobCollected reports whether the replica in reader has released a blob that its committed history has named.
// It holds a fragment or a MissingBlob for each blob that is still referenced.
func IsBlobCollected(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	if !blob.IsInline() {
		return history.IsBlobReleased(reader, allocation, blob)
	}
	return !HasAnyFragment(reader, allocation, blob) && !IsBlobMissing(reader, allocation, blob)
}

// HasAnyFragment reports whether reader has a fragment of blob, for any slot.
func HasAnyFragment(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	for range kv.ScanPrefix(reader, makeBlobKey(kv.SpaceFragment, allocation, blob)) {
		return true
	}
	return false
}

// DiscardReleased deletes the fragments of blobs, which the history names at head, and which a later decided batch
// has released. They count as missing until the replica has that batch. It does nothing unless head is the committed one.
func (r *Replica) DiscardReleased(head history.Head, blobs []history.Blob) {
	if r.header.Installing || r.GetCommitted() != head || len(blobs) == 0 {
		return
	}
	t := r.beginTransaction()
	for _, blob := range blobs {
		r.releaseBlob(t, blob)
		r.updateMissing(t, MissingBlob{Blob: blob, Version: head.Version, IsSuperseded: true}, erasure.CountStripes(blob.Size))
	}
	r.writeTransaction(t)
}
