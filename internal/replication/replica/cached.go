package replica

import (
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// switchableStore lets TryCached replace the store, to which the overlays of the tail refer too.
type switchableStore struct{ kv.Store }

// savepoint has what a method can change in memory, as of the replica's last write.
type savepoint struct {
	header   Header
	tail     []tailEntry
	fastPath fastPathLimit
}

var savepoints = sync.Pool{New: func() any { return new(savepoint) }}

// TryCached runs use without waiting for the disk. If a read is not cached, it undoes what use has done to the
// replica since its last write, and returns false. The caller may then repeat use, which must allow that after any write.
func (r *Replica) TryCached(use func()) (isCached bool) {
	store := r.store.Store
	r.store.Store, r.savepoint = store.GetCachedView(), savepoints.Get().(*savepoint)
	r.updateSavepoint()
	saved := r.savepoint
	isCached = kv.TryCached(use)
	if !isCached {
		r.header, r.tail, r.replies.fastPath = saved.header, slices.Clone(saved.tail), saved.fastPath
	}
	r.store.Store, r.savepoint = store, nil
	clear(saved.tail)
	savepoints.Put(saved)
	return isCached
}

func (r *Replica) updateSavepoint() {
	if saved := r.savepoint; saved != nil {
		clear(saved.tail)
		saved.header, saved.tail, saved.fastPath = r.header, append(saved.tail[:0], r.tail...), r.replies.fastPath
		saved.header.undone = slices.Clone(r.header.undone)
	}
}

// GetReader returns the store, or within TryCached its cached view.
func (r *Replica) GetReader() kv.Reader { return r.store }

// TryLoadReplica is LoadReplica without SetMembership, but returns nil instead of waiting for the disk.
func TryLoadReplica(store kv.Store, allocation cluster.AllocationID, slot cluster.Slot) *Replica {
	r := newReplica(store.GetCachedView(), allocation, slot)
	if !kv.TryCached(r.loadState) {
		return nil
	}
	r.store.Store = store
	return r
}

// Prefetch runs use on a copy of the replica, which needs no lock and stores nothing. So it caches what loading the replica and use read.
func Prefetch(store kv.Store, allocation cluster.AllocationID, membership Membership, use func(*Replica)) {
	kv.RunDry(store, func(view kv.Store) {
		r := newReplica(view, allocation, membership.Slot)
		r.loadState()
		// A replica of another slot is about to be erased.
		if r.header.Slot == membership.Slot {
			r.SetMembership(membership)
			use(r)
		}
	})
}

// PrefetchAnswer is Prefetch for FinishRead. It does not evaluate the tail, which is costly for a busy allocation.
func PrefetchAnswer(store kv.Store, request *wire.Read) {
	kv.RunDry(store, func(view kv.Store) {
		r := newReplica(view, request.Allocation, 0)
		r.loadHeader()
		_ = r.FinishRead(request, &wire.ReadReply{}) // The real read reports an error.
	})
}
