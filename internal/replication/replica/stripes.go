package replica

import (
	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// StripeInventory is a replica's fragments at one instant. It is read without the replica's lock.
type StripeInventory struct {
	source     kv.Store
	snapshot   kv.Snapshot
	allocation cluster.AllocationID
	slot       cluster.Slot
	committed  uint64
	// isComplete means that the member has every fragment that its committed history names.
	isComplete, isDeleted, isDataAllocation bool
	// SyncPosition must be durable before the reply is sent.
	SyncPosition kv.Position
}

// OpenInventory returns an inventory, which the caller closes, or nil if the replica answers nothing at present.
// source is the replica's store, or its cached view.
func (r *Replica) OpenInventory(source kv.Store) *StripeInventory {
	if r.header.Installing {
		return nil
	}
	if r.syncPosition == 0 {
		// The replica was loaded again, and its writes from before may not be synced yet.
		r.writeTransaction(r.beginTransaction())
	}
	return &StripeInventory{
		source: source, snapshot: source.NewSnapshot(), allocation: r.allocation, slot: r.header.Slot, committed: r.GetCommitted().Version,
		isDataAllocation: r.header.State.IsDataAllocation(),
		isComplete:       r.header.MissingFragments == 0 && !r.isTruncated, isDeleted: r.header.State.Deleted, SyncPosition: r.syncPosition,
	}
}

// Close releases the inventory.
func (i *StripeInventory) Close() { i.snapshot.Close() }

// CheckStripes reads only the index, except for a verification.
//
// The stripes of a released blob or a deleted allocation count as held. No operation can
// make them current, so the write gets its proper result from the history, and nothing is rebuilt.
// In a data allocation they are absent, because its history does not decide the owner's write.
func (i *StripeInventory) CheckStripes(request *wire.CheckStripes) *wire.CheckStripesReply {
	reply := &wire.CheckStripesReply{Held: make([]byte, (request.CountItems()+7)/8)}
	if len(request.Ranges) == 0 && i.isComplete && i.committed >= request.Decided.Version {
		reply.MarkHeld(0)
	}
	firstItem, markStripes := 0, i.markStoredStripes
	if request.VerifiesChecksums {
		markStripes = i.markIntactStripes
	}
	for _, stripes := range request.Ranges {
		heldCount := markStripes(reply, firstItem, stripes)
		if heldCount < stripes.Count && !i.isDataAllocation && i.isReleased(stripes.Blob.ID) {
			for offset := range int(stripes.Count) {
				reply.MarkHeld(firstItem + offset)
			}
		}
		firstItem += int(stripes.Count)
	}
	return reply
}

func (i *StripeInventory) isReleased(blob cluster.UniqueID) bool {
	return i.isDeleted || history.IsBlobReleased(i.snapshot, i.allocation, blob)
}

func (i *StripeInventory) markStoredStripes(reply *wire.CheckStripesReply, firstItem int, stripes wire.StripeRange) (heldCount uint32) {
	lower := MakeFragmentKey(i.allocation, wire.FragmentAddress{Blob: stripes.Blob.ID, Stripe: stripes.First, Slot: i.slot})
	// A damaged fragment is stored until it is replaced, but is not held.
	var missing MissingBlob
	if !i.isComplete {
		missing = LoadMissingBlob(i.snapshot, i.allocation, stripes.Blob.ID)
	}
	if stripes.Count == 1 {
		// A lookup is much cheaper than an iterator.
		if i.snapshot.Get(lower) == nil || missing.IsDamaged(stripes.First) {
			return 0
		}
		reply.MarkHeld(firstItem)
		return 1
	}
	for key := range kv.ScanRange(i.snapshot, lower, kv.GetPrefixEnd(makeBlobKey(kv.SpaceFragment, i.allocation, stripes.Blob.ID))) {
		_, address := ParseFragmentKey(key)
		offset := address.Stripe - stripes.First
		if offset >= stripes.Count {
			break
		}
		if address.Slot == i.slot && !missing.IsDamaged(address.Stripe) {
			reply.MarkHeld(firstItem + int(offset))
			heldCount++
		}
	}
	return heldCount
}

func (i *StripeInventory) markIntactStripes(reply *wire.CheckStripesReply, firstItem int, stripes wire.StripeRange) (heldCount uint32) {
	for offset := range stripes.Count {
		address := wire.FragmentAddress{Blob: stripes.Blob.ID, Stripe: stripes.First + offset, Slot: i.slot}
		// The snapshot decides what SyncPosition covers.
		if i.snapshot.Get(MakeFragmentKey(i.allocation, address)) == nil {
			continue
		}
		if fragment, err := ReadFragment(i.source, i.allocation, address); err == nil {
			bufferpool.Release(fragment)
			reply.MarkHeld(firstItem + int(offset))
			heldCount++
		}
	}
	return heldCount
}
