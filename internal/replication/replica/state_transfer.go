package replica

import (
	"bytes"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// bulkWriteLength bounds the mutations of one write when all of a replica's keys change.
const bulkWriteLength = 4096

// maxDeletionBytes bounds the keys of one such write of deletions, so that it fits in the reserve of a small store.
const maxDeletionBytes = 128 << 10

// maxAdvanceLength bounds the batches that a state transfer applies at once, and holds in memory.
const maxAdvanceLength = 4096

// StateTransfer is a replica's committed state at one version, for a member that the pruned history can no longer bring up to date.
type StateTransfer struct {
	State      history.State
	allocation cluster.AllocationID
	base       kv.Snapshot
	// view is base, with the writes of the batches that AdvanceTo has applied.
	view *kv.Overlay
}

// OpenStateTransfer returns a state transfer that the caller must close, or nil if the replica itself is incomplete.
func (r *Replica) OpenStateTransfer() *StateTransfer {
	if r.header.Installing || r.isTruncated {
		return nil
	}
	base := r.store.NewSnapshot()
	return &StateTransfer{State: r.header.State, allocation: r.allocation, base: base, view: kv.NewOverlay(base)}
}

// AdvanceTo applies the batches up to version, which the replica must have committed in store.
// It reports whether the state transfer is then at version.
func (s *StateTransfer) AdvanceTo(version uint64, store kv.Reader) bool {
	machine := history.NewMachine(s.allocation)
	for s.State.Head.Version < version && version-s.State.Head.Version <= maxAdvanceLength {
		record, isFound := history.LoadRecord(store, s.allocation, s.State.Head.Version+1)
		if !isFound {
			return false
		}
		batch, err := history.ParseBatch(record.Encoded)
		if err != nil || batch.GetParent() != s.State.Head {
			return false
		}
		effects := machine.Apply(s.view, s.State, batch)
		for _, write := range effects.Writes.AppendMutations(nil) {
			s.view.Set(write.Key, write.Value)
		}
		s.State = effects.State
	}
	return s.State.Head.Version == version
}

// ReadPage returns the keys above after, which is nil at first, until they have maxBytes. A smaller page is the last.
// All members return the same pages at one version.
func (s *StateTransfer) ReadPage(after []byte, maxBytes int) (page []kv.Mutation) {
	for _, space := range kv.ReplicatedSpaces {
		lower := kv.MakeKey(space, s.allocation, 0)
		upper := kv.GetPrefixEnd(lower)
		if space == kv.SpaceHistory {
			lower = history.MakeRecordKey(s.allocation, s.State.PrunedVersion+1)
			upper = history.MakeRecordKey(s.allocation, s.State.Head.Version+1)
		} else if s.State.Deleted {
			// Each member deletes these keys at its own pace.
			continue
		}
		if bytes.Compare(after, lower) >= 0 {
			lower = append(bytes.Clone(after), 0)
		}
		if bytes.Compare(lower, upper) >= 0 {
			continue
		}
		for key, value := range kv.ScanRange(s.view, lower, upper) {
			page = append(page, kv.Mutation{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			maxBytes -= len(key) + len(value)
			if maxBytes <= 0 {
				return page
			}
		}
	}
	return page
}

// CheckCompleteness is history.CheckCompleteness for the state transfer.
func (s *StateTransfer) CheckCompleteness() error {
	return history.CheckCompleteness(s.view, s.allocation, &s.State)
}

// SetTruncated records whether the replica lacks replicated keys. Until a state transfer replaces them, it then counts
// as joining, and neither supplies nor confirms a state transfer.
func (r *Replica) SetTruncated(isTruncated bool) { r.isTruncated = isTruncated && !r.header.Installing }

// IsTruncated returns the value of SetTruncated, until an installation begins.
func (r *Replica) IsTruncated() bool { return r.isTruncated }

// Close releases the state transfer.
func (s *StateTransfer) Close() { s.base.Close() }

// BeginStateTransfer starts to replace the committed state with state. It returns
// false if that is not needed or state is too old. The replica then answers
// nothing until an Installation has ended, also across restarts.
func (r *Replica) BeginStateTransfer(state history.State) bool {
	if r.header.Installing {
		// The dropped tail may have been decided, up to the first state transfer's version.
		if state.Head.Version < r.GetCommitted().Version {
			return false
		}
	} else if r.Commit(state.Head) && (!r.isTruncated || r.GetHead() != state.Head) {
		return false
	}
	// The tail is empty or lacks the state transfer's last batch, so no part of it extends the state transfer.
	r.beginInstallation(state)
	return true
}

func (r *Replica) beginInstallation(state history.State) {
	t := r.beginTransaction()
	r.dropTail(t)
	r.deleteInstallationProgress(t)
	r.header.Installing, r.header.State, r.header.MissingFragments = true, state, 0
	r.machine, r.isTruncated, r.logCache = history.NewMachine(r.allocation), false, history.LogCache{}
	// The records of missing blobs stay until Installation.Reconcile, because only they know the damaged fragments.
	r.writeTransaction(t)
}

// GetStateTransferHead returns the committed head of the state transfer that is being installed. It returns false
// otherwise, and after DiscardState, which records no digest and whose head may be tentative.
func (r *Replica) GetStateTransferHead() (history.Head, bool) {
	return r.header.State.Head, r.header.Installing && r.header.State.Digest != 0
}

// deleteKeys deletes the allocation's keys in space that match, in writes of bounded length.
func (r *Replica) deleteKeys(space kv.Space, matches func(key []byte) bool) {
	lower := kv.MakeKey(space, r.allocation, 0)
	r.deleteKeyRange(lower, kv.GetPrefixEnd(lower), matches)
}

func (r *Replica) deleteKeyRange(lower, upper []byte, matches func(key []byte) bool) {
	if r.savepoint != nil {
		panic(fmt.Sprintf("allocation %v: a deletion of space %c cannot be repeated, but runs within TryCached", r.allocation, lower[0]))
	}
	for {
		var mutations []kv.Mutation
		byteCount := 0
		for key := range kv.ScanRange(r.store, lower, upper) {
			if matches(key) {
				mutations, byteCount = append(mutations, kv.Mutation{Key: bytes.Clone(key)}), byteCount+len(key)
			}
			if len(mutations) == bulkWriteLength || byteCount >= maxDeletionBytes {
				break
			}
		}
		if len(mutations) == 0 {
			return
		}
		lower = mutations[len(mutations)-1].Key
		r.syncPosition = r.store.Write(mutations)
	}
}
