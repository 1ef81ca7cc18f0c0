package replica

import (
	"errors"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A failed read never deletes a fragment, because the next read may succeed, and the same fault may hit every member.
// The fragment stays and is served whenever it is readable. It counts as missing until a verified one replaces it.

// maxDamagedStripes bounds a MissingBlob. A later read or the scrub finds further damage again.
const maxDamagedStripes = 4096

// IsDamaged reports whether the stored fragment of stripe awaits its replacement.
func (m *MissingBlob) IsDamaged(stripe uint32) bool {
	_, isListed := slices.BinarySearch(m.DamagedStripes, stripe)
	return isListed
}

// IsLacking reports whether the fragment at address, which belongs to the blob, is absent or damaged.
func (m *MissingBlob) IsLacking(reader kv.Reader, allocation cluster.AllocationID, address wire.FragmentAddress) bool {
	return m.IsDamaged(address.Stripe) || reader.Get(MakeFragmentKey(allocation, address)) == nil
}

// LoadMissingBlob returns a FragmentCount of 0 for a blob that is not missing.
func LoadMissingBlob(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) MissingBlob {
	missing := MissingBlob{Blob: history.Blob{ID: blob}}
	if value := reader.Get(makeBlobKey(kv.SpaceMissing, allocation, blob)); value != nil {
		decodeStored(value, &missing)
	}
	return missing
}

// RequestReplacement records a damaged or absent fragment of a blob that the committed history names, so that repair rebuilds it.
// It reports whether the fragment was not recorded yet.
func (r *Replica) RequestReplacement(blob history.Blob, stripe uint32) bool {
	t := r.beginTransaction()
	missing := r.loadMissing(t, blob.ID)
	isStored := r.store.Get(r.makeFragmentKey(blob.ID, stripe)) != nil
	if index, isListed := slices.BinarySearch(missing.DamagedStripes, stripe); isStored && !isListed {
		missing.DamagedStripes = slices.Insert(missing.DamagedStripes, index, stripe)
	}
	fragmentCount := r.countAbsentFragments(t.getReader(), blob) + uint32(len(missing.DamagedStripes))
	if fragmentCount == missing.FragmentCount || len(missing.DamagedStripes) > maxDamagedStripes {
		t.release()
		return false
	}
	missing.Blob, missing.Version = blob, r.GetCommitted().Version
	r.updateMissing(t, missing, fragmentCount)
	r.writeTransaction(t)
	return true
}

// DismissMissing ends the repair of blob if it lacks exactly fragmentCount fragments, which no file may need. It deletes none.
func (r *Replica) DismissMissing(blob cluster.UniqueID, fragmentCount uint32) {
	t := r.beginTransaction()
	missing := r.loadMissing(t, blob)
	if r.header.Installing || missing.FragmentCount != fragmentCount {
		t.release()
		return
	}
	r.updateMissing(t, missing, 0)
	r.writeTransaction(t)
}

// ConfirmDamage is RequestReplacement for a caller that found the damage without the replica's lock.
// referenceKey is that of a history.Reference to blob in the present or an earlier committed state.
// Only an absent fragment of an inline blob needs it.
func (r *Replica) ConfirmDamage(referenceKey []byte, blob history.Blob, address wire.FragmentAddress) bool {
	hasFiles := !r.header.Installing && !r.header.State.Deleted
	if address.Slot != r.header.Slot || !hasFiles {
		return false
	}
	_, err := ReadFragment(r.store, r.allocation, address)
	// The commit that releases a blob deletes its fragments, so one that is still stored has only changed its reference.
	// A delayed Stage can store it again, but a staged blob has a record of its release.
	isStillNamed := history.HasRecordedReferences(r.store, r.allocation, blob.ID) ||
		(errors.Is(err, kv.ErrFragmentDamaged) && !history.IsBlobReleased(r.store, r.allocation, blob.ID))
	return kv.NeedsReplacement(err) && (isStillNamed || (referenceKey != nil && history.HasReference(r.store, referenceKey, blob))) &&
		r.RequestReplacement(blob, address.Stripe)
}

// StoreSalvaged stores a verified fragment from an earlier store of the node, if it is missing. It uses the reserve of space,
// because the source is deleted next. It returns false while the replica cannot tell whether it needs the fragment.
func (r *Replica) StoreSalvaged(address wire.FragmentAddress, fragment []byte) bool {
	if r.header.Installing {
		return false
	}
	t := r.beginTransaction()
	missing := r.loadMissing(t, address.Blob)
	isNeeded := missing.FragmentCount > 0 && address.Slot == r.header.Slot && missing.IsLacking(r.store, r.allocation, address)
	if isNeeded && r.storeMissingFragment(t, address.Blob, address.Stripe, fragment) {
		r.writeTransaction(t)
	}
	return true
}

// LacksStagedFragment reports whether address is absent, and belongs to a staged blob that the history has neither named nor aborted.
func (r *Replica) LacksStagedFragment(address wire.FragmentAddress) bool {
	if r.header.Installing || r.header.State.Deleted || address.Slot != r.header.Slot || address.Blob.IsInline() {
		return false
	}
	return r.store.Get(MakeFragmentKey(r.allocation, address)) == nil && !IsBlobMissing(r.store, r.allocation, address.Blob) &&
		!history.IsBlobReleased(r.store, r.allocation, address.Blob)
}

// StoreSalvagedAsStaged is StoreSalvaged for LacksStagedFragment. The upload may still be running.
func (r *Replica) StoreSalvagedAsStaged(address wire.FragmentAddress, fragment []byte) {
	t := r.beginTransaction()
	t.setKey(makeBlobKey(kv.SpaceStaged, r.allocation, address.Blob), []byte{1})
	t.setKey(MakeFragmentKey(r.allocation, address), fragment)
	r.writeTransaction(t)
}
