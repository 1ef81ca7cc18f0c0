package replica

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// RebuiltFragment is a fragment that the member itself has rebuilt or verified.
type RebuiltFragment struct {
	// Missing is the record as the caller read it.
	Missing  MissingBlob
	Stripe   uint32
	Fragment []byte
}

// StoreRebuilt stores, in one write, the fragments of slot whose blobs are still missing.
// It continues while space is low, because a missing fragment keeps earlier versions from being pruned.
// isUnchanged promises that the replica has not been written since the records were read,
// which saves two index lookups for each small blob. mayUseReserve admits fragments within the metadata budget.
func (r *Replica) StoreRebuilt(slot cluster.Slot, fragments []RebuiltFragment, isUnchanged, mayUseReserve bool) wire.Status {
	switch {
	case slot != r.header.Slot:
		return wire.StatusNotMember
	case r.header.Installing:
		return wire.StatusNotReady
	case r.store.GetSpaceLevel() >= kv.SpaceReserved && (!mayUseReserve || r.checkBudget(countFragmentBytes(fragments)) != nil):
		return wire.StatusNoSpace
	case len(fragments) > 1 && r.checkBudget(countFragmentBytes(fragments)) != nil:
		// One write may exceed the reserve of a small device.
		return wire.StatusNoSpace
	}
	t := r.beginTransaction()
	for _, rebuilt := range fragments {
		if isUnchanged && erasure.CountStripes(rebuilt.Missing.Size) <= 1 {
			r.updateMissing(t, rebuilt.Missing, 0)
			t.setKey(r.makeFragmentKey(rebuilt.Missing.ID, 0), rebuilt.Fragment)
		} else {
			r.storeMissingFragment(t, rebuilt.Missing.ID, rebuilt.Stripe, rebuilt.Fragment)
		}
	}
	if len(t.mutations) > 0 {
		r.writeTransaction(t)
	}
	return wire.StatusOK
}

func countFragmentBytes(fragments []RebuiltFragment) (byteCount int64) {
	for index := range fragments {
		byteCount += int64(len(fragments[index].Fragment))
	}
	return byteCount
}

// DiscardState gives up a state that differs from that of the other members. The promise and the
// fragments stay. The replica answers nothing until it has a state transfer at or above the version of its
// head, in which every version that it has voted on is decided.
func (r *Replica) DiscardState() { r.beginInstallation(history.State{Head: r.GetHead()}) }

// trackSupersededBlobs lowers the repair priority of the missing blobs of the files that writes supersede.
func (r *Replica) trackSupersededBlobs(t *transaction, writes []kv.Mutation) {
	if r.header.MissingFragments == 0 {
		return
	}
	for _, write := range writes {
		for _, extent := range history.GetSupersededExtents(write) {
			r.markSuperseded(t, extent.Blob.ID)
		}
	}
}

func (r *Replica) markSuperseded(t *transaction, blob cluster.UniqueID) {
	if missing := r.loadMissing(t, blob); missing.FragmentCount > 0 && !missing.IsSuperseded {
		missing.IsSuperseded = true
		t.setKey(makeBlobKey(kv.SpaceMissing, r.allocation, blob), codec.Encode(&missing))
	}
}
