package replica

import (
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// The last bytes of the keys in kv.SpaceCollection that belong to the replica.
const (
	tagEarlierSlots = 's'
	// Only earlier releases wrote tagDivergence.
	tagDivergence = 'd'
)

// maxInlineFileCount bounds the replica whose missing fragments a change of slot records under its lock.
const maxInlineFileCount = 20_000

func makeCollectionKey(allocation cluster.AllocationID, tag byte) []byte {
	return append(kv.MakeKey(kv.SpaceCollection, allocation, 1), tag)
}

// LoadEarlierSlots returns the slots, other than the replica's own, of which it may still store fragments.
func LoadEarlierSlots(reader kv.Reader, allocation cluster.AllocationID) cluster.SlotSet {
	if value := reader.Get(makeCollectionKey(allocation, tagEarlierSlots)); value != nil {
		return cluster.SlotSet(binary.BigEndian.Uint16(value))
	}
	return 0
}

// ListReplicasWithEarlierSlots returns the allocations for which LoadEarlierSlots is not empty.
func ListReplicasWithEarlierSlots(reader kv.Reader) (allocations []cluster.AllocationID) {
	for key := range kv.ScanPrefix(reader, []byte{byte(kv.SpaceCollection)}) {
		if key[kv.PrefixLength] == tagEarlierSlots {
			allocations = append(allocations, cluster.ParseAllocationKey(key[1:]))
		}
	}
	return allocations
}

func (r *Replica) setEarlierSlots(t *transaction, slots cluster.SlotSet) {
	var value []byte
	if slots != 0 {
		value = binary.BigEndian.AppendUint16(nil, uint16(slots))
	}
	t.setKey(makeCollectionKey(r.allocation, tagEarlierSlots), value)
}

// changeSlot drops the votes of the earlier slot. It keeps the committed history and that slot's
// fragments, because only the map says that another node has them.
func (r *Replica) changeSlot(slot cluster.Slot) {
	if r.GetCommitted().Version == 0 {
		r.Erase()
		r.header.Slot = slot
		return
	}
	t, wasInstalling := r.beginTransaction(), r.header.Installing
	r.setEarlierSlots(t, (LoadEarlierSlots(r.store, r.allocation)|1<<r.header.Slot)&^(1<<slot))
	r.dropTail(t)
	r.deleteInstallationProgress(t)
	// The records of missing fragments are incomplete until they are reconciled, also after a crash.
	r.header = Header{Slot: slot, Promised: r.header.Promised, State: r.header.State, Installing: true}
	r.isTruncated = false
	r.writeTransaction(t)
	for _, space := range []kv.Space{kv.SpaceMissing, kv.SpaceStaged} {
		r.deleteKeys(space, func([]byte) bool { return true })
	}
	if !wasInstalling && r.header.State.FileCount <= maxInlineFileCount {
		_ = r.FinishStateTransfer() // A truncated or large replica stays incomplete, and gets a state transfer.
	}
}
