package replica

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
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
// nothing until FinishStateTransfer, also across restarts, after which the node begins again.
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
	r.header.Installing, r.header.State, r.header.MissingFragments = true, state, 0
	r.machine, r.isTruncated, r.logCache = history.NewMachine(r.allocation), false, history.LogCache{}
	// The records of missing blobs stay until FinishStateTransfer, because only they know the damaged fragments.
	r.writeTransaction(t)
}

// GetStateTransferHead returns the committed head of the state transfer that is being installed. It returns false
// otherwise, and after DiscardState, which records no digest and whose head may be tentative.
func (r *Replica) GetStateTransferHead() (history.Head, bool) {
	return r.header.State.Head, r.header.Installing && r.header.State.Digest != 0
}

// StateTransferPage is a result of StateTransfer.ReadPage. It has all keys above After, up to its last entry, or to the end if IsLast.
type StateTransferPage struct {
	After   []byte
	Entries []kv.Mutation
	IsLast  bool
}

func (p *StateTransferPage) listChanges(reader kv.Reader) []kv.Mutation {
	return slices.DeleteFunc(slices.Clone(p.Entries), func(entry kv.Mutation) bool { return bytes.Equal(reader.Get(entry.Key), entry.Value) })
}

// CountChangedBytes returns the size of the entries that reader lacks.
func (p *StateTransferPage) CountChangedBytes(reader kv.Reader) (byteCount int64) {
	for _, entry := range p.listChanges(reader) {
		byteCount += int64(len(entry.Key) + len(entry.Value))
	}
	return byteCount
}

// CountDeletedBytes returns the size of the keys that reader has in the page's range, and the page lacks. The log stores each deletion.
func (p *StateTransferPage) CountDeletedBytes(reader kv.Reader, allocation cluster.AllocationID) (byteCount int64) {
	for lower, upper := range p.listRanges(allocation) {
		for key := range kv.ScanRange(reader, lower, upper) {
			if p.lacksKey(key) {
				byteCount += int64(len(key))
			}
		}
	}
	return byteCount
}

// listRanges iterates over the bounds of the page's range in each space.
func (p *StateTransferPage) listRanges(allocation cluster.AllocationID) iter.Seq2[[]byte, []byte] {
	return func(yield func(lower, upper []byte) bool) {
		for _, space := range kv.ReplicatedSpaces {
			lower := kv.MakeKey(space, allocation, 0)
			upper := kv.GetPrefixEnd(lower)
			if bytes.Compare(p.After, lower) >= 0 {
				lower = append(bytes.Clone(p.After), 0)
			}
			if !p.IsLast && bytes.Compare(p.Entries[len(p.Entries)-1].Key, upper) < 0 {
				upper = p.Entries[len(p.Entries)-1].Key
			}
			if bytes.Compare(lower, upper) < 0 && !yield(lower, upper) {
				return
			}
		}
	}
}

func (p *StateTransferPage) lacksKey(key []byte) bool {
	_, isFound := slices.BinarySearchFunc(p.Entries, key, func(entry kv.Mutation, key []byte) int { return bytes.Compare(entry.Key, key) })
	return !isFound
}

// InstallStateTransferPage makes the keys in the page's range equal to it. It writes only the differences, which may fit on a full disk.
func (r *Replica) InstallStateTransferPage(page *StateTransferPage) error {
	if !r.header.Installing {
		return fmt.Errorf("allocation %v: no state transfer is being installed", r.allocation)
	}
	for _, entry := range page.Entries {
		if len(entry.Key) < kv.PrefixLength || len(entry.Value) == 0 ||
			!slices.Contains(kv.ReplicatedSpaces, kv.Space(entry.Key[0])) || cluster.ParseAllocationKey(entry.Key[1:]) != r.allocation {
			return fmt.Errorf("allocation %v: state transfer has the invalid entry %q", r.allocation, entry.Key)
		}
	}
	for lower, upper := range page.listRanges(r.allocation) {
		// CollectDeleted removes the other keys of a deleted allocation, after its fragments have freed space for that.
		if !r.header.State.Deleted || kv.Space(lower[0]) == kv.SpaceHistory {
			r.deleteKeyRange(lower, upper, page.lacksKey)
		}
	}
	if changes := page.listChanges(r.store); len(changes) > 0 {
		r.syncPosition = r.store.Write(changes)
	}
	return nil
}

// FinishStateTransfer records the missing fragments, deletes those that the skipped
// history released, and lets the replica answer again. The promise is unchanged.
// If the pages lacked keys, it changes nothing and returns an error.
func (r *Replica) FinishStateTransfer() error {
	if err := history.CheckCompleteness(r.store, r.allocation, &r.header.State); err != nil {
		return fmt.Errorf("allocation %v: state transfer is incomplete: %w", r.allocation, err)
	}
	var named []history.Blob
	isNamed, isSuperseded := map[cluster.UniqueID]bool{}, map[cluster.UniqueID]bool{}
	for blob, isCurrent := range history.ScanBlobs(r.store, r.allocation) {
		if !isNamed[blob.ID] && !r.header.State.Deleted {
			isNamed[blob.ID], isSuperseded[blob.ID] = true, !isCurrent
			named = append(named, blob)
		}
	}
	r.deleteUnnamedFragments(isNamed)
	damagedStripes := map[cluster.UniqueID][]uint32{}
	for missing := range ScanMissingBlobs(r.store, r.allocation, cluster.UniqueID{}) {
		if len(missing.DamagedStripes) > 0 {
			damagedStripes[missing.ID] = missing.DamagedStripes
		}
	}
	r.deleteKeys(kv.SpaceMissing, func([]byte) bool { return true })
	for blobs := range slices.Chunk(named, bulkWriteLength) {
		t := r.beginTransaction()
		for _, blob := range blobs {
			missing := MissingBlob{Blob: blob, Version: r.GetCommitted().Version, IsSuperseded: isSuperseded[blob.ID]}
			missing.DamagedStripes = damagedStripes[blob.ID]
			r.updateMissing(t, missing, r.countAbsentFragments(t, blob)+uint32(len(missing.DamagedStripes)))
		}
		r.writeTransaction(t)
	}
	r.header.Installing = false
	r.writeTransaction(r.beginTransaction())
	return nil
}

// FreeDeletedContent deletes the fragments before FinishStateTransfer would, if the state that is being installed is deleted.
func (r *Replica) FreeDeletedContent() {
	if r.header.Installing && r.header.State.Deleted {
		r.deleteUnnamedFragments(nil)
	}
}

// deleteUnnamedFragments keeps those of the state transfer's blobs, of staged blobs, and of batches that may yet be committed.
func (r *Replica) deleteUnnamedFragments(isNamed map[cluster.UniqueID]bool) {
	// An undone batch at a committed version is either named or in conflict. A later one may still be kept.
	r.header.undone = slices.DeleteFunc(r.header.undone, func(u wire.UndoneBatch) bool { return u.Head.Version <= r.GetCommitted().Version })
	isRetained := map[cluster.UniqueID]bool{}
	for _, undone := range r.header.undone {
		for _, blob := range undone.Blobs {
			isRetained[blob] = true
		}
	}
	r.deleteKeys(kv.SpaceStaged, func(key []byte) bool {
		blob := cluster.ParseUniqueKey(key[kv.PrefixLength:])
		isRetained[blob] = true
		return isNamed[blob]
	})
	r.deleteKeys(kv.SpaceFragment, func(key []byte) bool {
		_, address := ParseFragmentKey(key)
		return (!isNamed[address.Blob] || erasure.IsExtraSlot(address.Slot)) && !isRetained[address.Blob]
	})
}

// Erase deletes the replica, promise included. It is for a node that has left the slot.
func (r *Replica) Erase() {
	// A crash in between leaves an incomplete replica, which must not answer.
	r.header, r.tail = Header{Slot: r.header.Slot, Installing: true}, nil
	r.replies.clearLog()
	t := r.beginTransaction()
	r.setEarlierSlots(t, 0)
	t.deleteKey(makeCollectionKey(r.allocation, tagDivergence))
	r.writeTransaction(t)
	for _, space := range slices.Concat(kv.ReplicatedSpaces, []kv.Space{kv.SpaceFragment, kv.SpaceMissing, kv.SpaceStaged, kv.SpaceReplica}) {
		r.deleteKeys(space, func([]byte) bool { return true })
	}
	r.header = Header{Slot: r.header.Slot, Promised: cluster.Ballot{Epoch: r.joinEpoch}}
	r.promiseBound = cluster.Ballot{}
	r.machine, r.isTruncated, r.logCache = history.NewMachine(r.allocation), false, history.LogCache{}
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
