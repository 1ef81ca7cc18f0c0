package replica

import (
	"bytes"
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ScanStagedBlobs iterates over the staged blobs that no committed batch names or aborts.
func ScanStagedBlobs(reader kv.Reader) iter.Seq2[cluster.AllocationID, cluster.UniqueID] {
	return func(yield func(cluster.AllocationID, cluster.UniqueID) bool) {
		for key := range kv.ScanPrefix(reader, []byte{byte(kv.SpaceStaged)}) {
			if !yield(cluster.ParseAllocationKey(key[1:]), cluster.ParseUniqueKey(key[kv.PrefixLength:])) {
				return
			}
		}
	}
}

// IsBlobStaged reports whether ScanStagedBlobs yields the blob.
func IsBlobStaged(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	return reader.Get(makeBlobKey(kv.SpaceStaged, allocation, blob)) != nil
}

// IsBlobMissing reports whether the member lacks a fragment of a blob that its committed history names.
func IsBlobMissing(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	return reader.Get(makeBlobKey(kv.SpaceMissing, allocation, blob)) != nil
}

// CollectDeleted deletes about limit keys if the allocation's deletion is committed, and reports whether none was left.
// The header and the last batch records stay, so that the member keeps answering "deleted".
func (r *Replica) CollectDeleted(limit int) (isEmpty bool) {
	if !r.header.State.Deleted || r.header.Installing {
		return true
	}
	// A recovery may need the fragments of batches that follow the final one. Their commit releases them.
	isRetained := map[cluster.UniqueID]bool{}
	for _, entry := range r.tail {
		for _, blob := range entry.batch.InlineBlobs {
			isRetained[blob.ID] = true
		}
	}
	for _, undone := range r.header.undone {
		for _, blob := range undone.Blobs {
			isRetained[blob] = true
		}
	}
	t := r.beginTransaction()
	for missing := range ScanMissingBlobs(r.store, r.allocation, cluster.UniqueID{}) {
		r.updateMissing(t, missing, 0)
		if len(t.mutations) >= limit {
			break
		}
	}
	for _, space := range []kv.Space{kv.SpaceFragment, kv.SpaceStaged} {
		for key := range kv.ScanPrefix(r.store, kv.MakeKey(space, r.allocation, 0)) {
			if len(t.mutations) >= limit {
				break
			}
			if !isRetained[cluster.ParseUniqueKey(key[kv.PrefixLength:])] {
				t.deleteKey(bytes.Clone(key))
			}
		}
	}
	t.mutations = append(t.mutations, history.CollectDeleted(r.store, r.allocation, &r.header.State, limit-len(t.mutations))...)
	if len(t.mutations) == 0 {
		return true
	}
	r.writeTransaction(t)
	return false
}
