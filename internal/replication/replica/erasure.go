package replica

import (
	"bytes"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// erasureStepLength bounds the keys that one step visits.
const erasureStepLength = bulkWriteLength

// erasedSpaces ends with that of the header, so a restart finds an unfinished erasure.
var erasedSpaces = slices.Concat(kv.ReplicatedSpaces, []kv.Space{kv.SpaceFragment, kv.SpaceMissing, kv.SpaceStaged, kv.SpaceReplica})

// erasurePosition is the next key of an erasure. Any other write of the replica discards it.
type erasurePosition struct {
	spaceIndex int
	// key is nil at the start of the space.
	key []byte
}

// Erase is AdvanceErasure until its end.
func (r *Replica) Erase() {
	for !r.AdvanceErasure() {
	}
}

// AdvanceErasure deletes the next keys of the replica, promise included, and reports whether none is left. It is for a node that has
// left the slot. Until the end, and after a crash before it, the replica is incomplete, and does not answer.
func (r *Replica) AdvanceErasure() (isErased bool) {
	if r.erasure == nil {
		r.header, r.tail = Header{Slot: r.header.Slot, Installing: true}, nil
		r.replies.clearLog()
		t := r.beginTransaction()
		r.setEarlierSlots(t, 0)
		r.deleteInstallationProgress(t)
		t.deleteKey(makeCollectionKey(r.allocation, tagDivergence))
		r.writeTransaction(t)
		r.erasure = new(erasurePosition)
		r.machine, r.isTruncated, r.logCache = history.NewMachine(r.allocation), false, history.LogCache{}
	}
	for position := r.erasure; position.spaceIndex < len(erasedSpaces); position.spaceIndex++ {
		position.key = r.deleteNextKeys(erasedSpaces[position.spaceIndex], position.key, func([]byte) bool { return true })
		if position.key != nil {
			return false
		}
	}
	r.header = Header{Slot: r.header.Slot, Promised: cluster.Ballot{Epoch: r.joinEpoch}}
	r.promiseBound, r.erasure = cluster.Ballot{}, nil
	return true
}

// EraseEarlierSlot deletes the next fragments of one of LoadEarlierSlots, from start, which is nil at first.
// It returns the next start, or nil after the last.
func (r *Replica) EraseEarlierSlot(slot cluster.Slot, start []byte) (next []byte) {
	slots := LoadEarlierSlots(r.store, r.allocation)
	if !slots.Has(slot) {
		return nil
	}
	next = r.deleteNextKeys(kv.SpaceFragment, start, func(key []byte) bool {
		_, address := ParseFragmentKey(key)
		return address.Slot == slot
	})
	if next == nil {
		t := r.beginTransaction()
		r.setEarlierSlots(t, slots&^(1<<slot))
		r.writeTransaction(t)
	}
	return next
}

// deleteNextKeys is deleteKeys for erasureStepLength keys from start, which may be nil. It returns the following key, or nil.
func (r *Replica) deleteNextKeys(space kv.Space, start []byte, matches func(key []byte) bool) (next []byte) {
	prefix, keyCount := kv.MakeKey(space, r.allocation, 0), 0
	upper := kv.GetPrefixEnd(prefix)
	if start == nil {
		start = prefix
	}
	for key := range kv.ScanRange(r.store, start, upper) {
		if keyCount++; keyCount > erasureStepLength {
			next = bytes.Clone(key)
			upper = next
			break
		}
	}
	r.deleteKeyRange(start, upper, matches)
	return next
}
