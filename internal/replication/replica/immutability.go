package replica

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A fragment's checksum needs no secret. So a member never replaces an intact fragment, and gives its blob to no other file.

// storeUnlessIntact stores fragment if the member's is absent, damaged or unreadable.
func (r *Replica) storeUnlessIntact(t *transaction, address wire.FragmentAddress, fragment []byte) {
	if _, err := ReadFragment(r.store, r.allocation, address); kv.NeedsReplacement(err) {
		t.setKey(MakeFragmentKey(r.allocation, address), fragment)
	}
}

// reusesBlobID reports whether a batch that is new to the member names an existing blob without counting
// the reference. Its undo, or the release of that file, would delete the blob's fragments.
func (r *Replica) reusesBlobID(batch *history.SealedBatch) bool {
	isUndone := slices.ContainsFunc(r.header.undone, func(undone wire.UndoneBatch) bool { return undone.Head.Hash == batch.Hash })
	if isUndone || r.hasBatch(batch.GetHead()) {
		return false
	}
	for index := range batch.Operations {
		changes := batch.Operations[index].Changes
		for changeIndex := range changes {
			if slices.ContainsFunc(changes[changeIndex].Content.Staged, func(blob history.Blob) bool { return blob.ID.IsInline() }) {
				return true
			}
		}
	}
	ids := appendBlobIDs(nil, batch)
	slices.SortFunc(ids, cluster.UniqueID.Compare)
	for index, id := range ids {
		isMissing := r.header.MissingFragments > 0 && IsBlobMissing(r.store, r.allocation, id)
		isRelocated := r.header.State.Relocation.CopyCount > 0 && history.IsBlobRelocated(r.store, r.allocation, id)
		if isMissing || isRelocated || (index > 0 && id == ids[index-1]) || r.store.Get(r.makeFragmentKey(id, 0)) != nil {
			return true
		}
	}
	return false
}
