package replica

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Long work is the evaluation or the commit of a batch that may change thousands of files. It can take seconds.

// minLongBatchBytes is about 1,000 changes, which take 10 ms.
const minLongBatchBytes = 128 << 10

func isLongBatch(batch *history.SealedBatch) bool {
	for index := range batch.Operations {
		changes := batch.Operations[index].Changes
		for changeIndex := range changes {
			if changes[changeIndex].Kind.IsPrefix() {
				return true
			}
		}
	}
	return len(batch.Encoded) >= minLongBatchBytes
}

// SetLongWorkHook makes the replica call hook before long work. Within TryCached, hook may call RefuseLongWork.
func (r *Replica) SetLongWorkHook(hook func()) { r.longWorkHook = hook }

// RefuseLongWork ends TryCached like a cache miss.
func RefuseLongWork() { panic(kv.ErrUncached) }

// beginLongWork lets the rest of TryCached wait for the disk, because a repetition after each miss would cost more.
func (r *Replica) beginLongWork() {
	if r.longWorkHook != nil {
		r.longWorkHook()
	}
	if r.savepoint != nil {
		r.store.Store = r.savepoint.store
	}
}

// isolateLongCommit commits decided by itself if that is long work. The store ingests a large write only if it has no fragments.
func (r *Replica) isolateLongCommit(decided history.Head) {
	if slices.ContainsFunc(r.tail, func(entry tailEntry) bool { return entry.isLong && entry.batch.Version <= decided.Version }) {
		r.Commit(decided)
	}
}
