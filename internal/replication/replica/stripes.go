package replica

import (
	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxLookupCount lookups are cheaper than an iterator, which also reads the disk for keys that are in memory.
const maxLookupCount = wire.MaxAcceptStripes

// StripeInventory is a replica's fragments at one instant. It is read without the replica's lock.
type StripeInventory struct {
	source   kv.Store
	snapshot kv.Reader
	// Close releases the inventory.
	Close      func()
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
	snapshot := source.NewSnapshot()
	inventory := r.newInventory(snapshot)
	inventory.source, inventory.Close = source, snapshot.Close
	return inventory
}

// AnswerChecks returns wire.AcceptReply.Checks. The reply to that Accept waits for the sync of all that it reports.
func (r *Replica) AnswerChecks(checks []wire.CheckStripes) (replies []wire.CheckStripesReply) {
	for _, check := range checks {
		var reply wire.CheckStripesReply
		// The history of a spread allocation also names content of other groups.
		if check.VerifiesChecksums = false; len(check.Ranges) > 0 || r.header.State.Spread.LocationCount == 0 {
			reply = *r.newInventory(r.store).CheckStripes(&check)
		}
		replies = append(replies, reply)
	}
	return replies
}

func (r *Replica) newInventory(snapshot kv.Reader) *StripeInventory {
	return &StripeInventory{
		snapshot: snapshot, allocation: r.allocation, slot: r.header.Slot, committed: r.GetCommitted().Version,
		isDataAllocation: r.header.State.IsDataAllocation(),
		isComplete:       r.header.MissingFragments == 0 && !r.isTruncated, isDeleted: r.header.State.Deleted, SyncPosition: r.syncPosition,
	}
}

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
	markStored := func(address wire.FragmentAddress) {
		if address.Slot == i.slot && !missing.IsDamaged(address.Stripe) {
			reply.MarkHeld(firstItem + int(address.Stripe-stripes.First))
			heldCount++
		}
	}
	if stripes.Count <= maxLookupCount {
		for offset := range stripes.Count {
			address := wire.FragmentAddress{Blob: stripes.Blob.ID, Stripe: stripes.First + offset, Slot: i.slot}
			if i.snapshot.Get(MakeFragmentKey(i.allocation, address)) != nil {
				markStored(address)
			}
		}
		return heldCount
	}
	for key := range kv.ScanRange(i.snapshot, lower, kv.GetPrefixEnd(makeBlobKey(kv.SpaceFragment, i.allocation, stripes.Blob.ID))) {
		_, address := ParseFragmentKey(key)
		offset := address.Stripe - stripes.First
		if offset >= stripes.Count {
			break
		}
		markStored(address)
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
