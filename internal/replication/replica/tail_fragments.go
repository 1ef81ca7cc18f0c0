package replica

import (
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// GetLastWrite is GetHead without the tentative batches that have no operations and precede none that has.
func (r *Replica) GetLastWrite() history.Head {
	for _, entry := range slices.Backward(r.tail) {
		if len(entry.batch.Operations) > 0 {
			return entry.batch.GetHead()
		}
	}
	return r.GetCommitted()
}

// HasAllFragments reports whether the member has its fragments of the committed history and of the tail.
// It scans the keys of each staged blob that the tail names.
func (r *Replica) HasAllFragments() bool {
	for _, entry := range r.tail {
		if entry.withoutFragments {
			return false
		}
		inline := makeBlobSet(entry.batch.InlineBlobs)
		for _, blob := range entry.effects.Named {
			if !inline.hasBlob(blob.ID) && r.countAbsentFragments(r.store, blob) > 0 {
				return false
			}
		}
	}
	return r.header.MissingFragments == 0
}
