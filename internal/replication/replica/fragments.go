package replica

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// fragmentSuffixLength is the length of the stripe and slot that follow the blob in a fragment's key.
const fragmentSuffixLength = 5

func makeBlobKey(space kv.Space, allocation cluster.AllocationID, blob cluster.UniqueID) []byte {
	return blob.AppendKey(kv.MakeKey(space, allocation, cluster.UniqueKeyLength+fragmentSuffixLength))
}

// MakeFragmentKey returns the store's key of a fragment.
func MakeFragmentKey(allocation cluster.AllocationID, address wire.FragmentAddress) []byte {
	key := makeBlobKey(kv.SpaceFragment, allocation, address.Blob)
	return append(binary.BigEndian.AppendUint32(key, address.Stripe), byte(address.Slot))
}

// ParseFragmentKey reverses MakeFragmentKey.
func ParseFragmentKey(key []byte) (cluster.AllocationID, wire.FragmentAddress) {
	suffix := key[kv.PrefixLength+cluster.UniqueKeyLength:]
	return cluster.ParseAllocationKey(key[1:]), wire.FragmentAddress{
		Blob:   cluster.ParseUniqueKey(key[kv.PrefixLength:]),
		Stripe: binary.BigEndian.Uint32(suffix),
		Slot:   cluster.Slot(suffix[4]),
	}
}

func (r *Replica) makeFragmentKey(blob cluster.UniqueID, stripe uint32) []byte {
	return MakeFragmentKey(r.allocation, wire.FragmentAddress{Blob: blob, Stripe: stripe, Slot: r.header.Slot})
}

// makeExtraAddress returns the address of the second fragment of an inline blob, which a member keeps until its batch is committed.
func (r *Replica) makeExtraAddress(blob cluster.UniqueID) wire.FragmentAddress {
	return wire.FragmentAddress{Blob: blob, Slot: erasure.GetExtraSlot(r.header.Slot)}
}

func (r *Replica) makeExtraKey(blob cluster.UniqueID) []byte {
	return MakeFragmentKey(r.allocation, r.makeExtraAddress(blob))
}

// ReadFragment returns a verified fragment, or an error for kv.NeedsReplacement. It needs no replica.
func ReadFragment(store kv.Store, allocation cluster.AllocationID, address wire.FragmentAddress) ([]byte, error) {
	fragment, err := store.ReadFragment(MakeFragmentKey(allocation, address))
	if err != nil {
		return nil, err
	}
	if !erasure.Verify(address.Blob, address.Stripe, address.Slot, fragment) {
		return nil, kv.ErrFragmentDamaged
	}
	return fragment, nil
}

// MissingBlob is a blob that the committed history names, and of which this member lacks fragments.
// It is written with the commit, so repair work survives a restart.
type MissingBlob struct {
	history.Blob
	// Version is the committed version at which the lack was recorded.
	Version       uint64
	FragmentCount uint32
	// IsSuperseded means that a file with the blob was overwritten or deleted. It only orders repair.
	IsSuperseded bool
	// DamagedStripes, in ascending order, have a stored fragment whose read has failed. FragmentCount includes them.
	DamagedStripes []uint32
}

// Code implements codec.Value. The key has the ID.
func (m *MissingBlob) Code(c *codec.Codec) {
	codec.Int(c, &m.Size)
	codec.Uint(c, &m.Version)
	codec.Uint(c, &m.FragmentCount)
	c.Bool(&m.IsSuperseded)
	if c.HasTrailingFields(len(m.DamagedStripes) > 0) {
		codec.Slice(c, &m.DamagedStripes, func(stripe *uint32, c *codec.Codec) { codec.Uint(c, stripe) })
	}
}

// ScanMissingBlobs iterates over the allocation's missing blobs whose IDs are at least start, in key order.
func ScanMissingBlobs(reader kv.Reader, allocation cluster.AllocationID, start cluster.UniqueID) iter.Seq[MissingBlob] {
	return func(yield func(MissingBlob) bool) {
		upper := kv.GetPrefixEnd(kv.MakeKey(kv.SpaceMissing, allocation, 0))
		for key, value := range kv.ScanRange(reader, makeBlobKey(kv.SpaceMissing, allocation, start), upper) {
			missing := MissingBlob{Blob: history.Blob{ID: cluster.ParseUniqueKey(key[kv.PrefixLength:])}}
			decodeStored(value, &missing)
			if !yield(missing) {
				return
			}
		}
	}
}

// loadMissing returns a FragmentCount of 0 for a blob that is not missing.
func (r *Replica) loadMissing(t *transaction, blob cluster.UniqueID) MissingBlob {
	if r.header.MissingFragments == 0 {
		return MissingBlob{Blob: history.Blob{ID: blob}}
	}
	return LoadMissingBlob(t.getReader(), r.allocation, blob)
}

// updateMissing changes the FragmentCount of missing, and keeps the header's total equal to the sum of the records.
func (r *Replica) updateMissing(t *transaction, missing MissingBlob, fragmentCount uint32) {
	if fragmentCount == missing.FragmentCount {
		return
	}
	r.header.MissingFragments += uint64(fragmentCount) - uint64(missing.FragmentCount)
	missing.FragmentCount = fragmentCount
	if key := makeBlobKey(kv.SpaceMissing, r.allocation, missing.ID); fragmentCount == 0 {
		t.deleteKey(key)
	} else {
		t.setKey(key, codec.Encode(&missing))
	}
}

// recordMissing counts the absent and the damaged fragments of a committed blob.
func (r *Replica) recordMissing(t *transaction, blob history.Blob) {
	r.setMissing(t, blob, r.countAbsentFragments(t.getReader(), blob)+uint32(len(r.loadMissing(t, blob.ID).DamagedStripes)))
}

func (r *Replica) countAbsentFragments(reader kv.Reader, blob history.Blob) uint32 {
	stripeCount := erasure.CountStripes(blob.Size)
	if stripeCount == 1 && reader.Get(r.makeFragmentKey(blob.ID, 0)) != nil {
		return 0
	}
	absentCount := stripeCount
	for key := range kv.ScanPrefix(reader, makeBlobKey(kv.SpaceFragment, r.allocation, blob.ID)) {
		if _, address := ParseFragmentKey(key); address.Slot == r.header.Slot && address.Stripe < stripeCount {
			absentCount--
		}
	}
	return absentCount
}

func (r *Replica) setMissing(t *transaction, blob history.Blob, fragmentCount uint32) {
	missing := r.loadMissing(t, blob.ID)
	missing.Blob, missing.Version = blob, r.GetCommitted().Version
	r.updateMissing(t, missing, fragmentCount)
}

// trackNamedBlobs records which blobs of a newly committed batch repair must rebuild.
func (r *Replica) trackNamedBlobs(t *transaction, entry *tailEntry) {
	inline := makeBlobSet(entry.batch.InlineBlobs)
	for _, blob := range entry.effects.Named {
		switch {
		case !inline.hasBlob(blob.ID):
			t.deleteKey(makeBlobKey(kv.SpaceStaged, r.allocation, blob.ID))
			r.recordMissing(t, blob)
		case entry.withoutFragments:
			r.setMissing(t, blob, 1)
		}
	}
}

// blobSet avoids a map for the usual batch, which has a few blobs.
type blobSet struct {
	blobs []history.Blob
	index map[cluster.UniqueID]bool
}

func makeBlobSet(blobs []history.Blob) blobSet {
	if len(blobs) <= 64 {
		return blobSet{blobs: blobs}
	}
	index := make(map[cluster.UniqueID]bool, len(blobs))
	for _, blob := range blobs {
		index[blob.ID] = true
	}
	return blobSet{index: index}
}

func (s *blobSet) hasBlob(id cluster.UniqueID) bool {
	for i := range s.blobs {
		if s.blobs[i].ID == id {
			return true
		}
	}
	return s.index[id]
}

// releaseBlob deletes a blob that the committed history no longer needs.
func (r *Replica) releaseBlob(t *transaction, blob history.Blob) {
	r.updateMissing(t, r.loadMissing(t, blob.ID), 0)
	if erasure.CountStripes(blob.Size) == 1 {
		t.deleteKey(r.makeFragmentKey(blob.ID, 0))
		return
	}
	for key := range kv.ScanPrefix(t.getReader(), makeBlobKey(kv.SpaceFragment, r.allocation, blob.ID)) {
		t.deleteKey(bytes.Clone(key))
	}
	t.deleteKey(makeBlobKey(kv.SpaceStaged, r.allocation, blob.ID))
}

// storeMissingFragment stores fragment if its blob is missing, and reports whether the blob was.
func (r *Replica) storeMissingFragment(t *transaction, blob cluster.UniqueID, stripe uint32, fragment []byte) bool {
	missing := r.loadMissing(t, blob)
	if missing.FragmentCount == 0 || stripe >= erasure.CountStripes(missing.Size) {
		return false
	}
	address := wire.FragmentAddress{Blob: blob, Stripe: stripe, Slot: r.header.Slot}
	if missing.IsLacking(t.getReader(), r.allocation, address) {
		missing.DamagedStripes = slices.DeleteFunc(missing.DamagedStripes, func(damaged uint32) bool { return damaged == stripe })
		r.updateMissing(t, missing, missing.FragmentCount-1)
		t.setKey(r.makeFragmentKey(blob, stripe), fragment)
	} else {
		r.storeUnlessIntact(t, address, fragment)
	}
	return true
}

// Stage stores a fragment of a staged blob, or a rebuilt fragment of a committed one.
// For the latter, StatusBehind means that the committed history does not name the blob.
func (r *Replica) Stage(request *wire.Stage) wire.Status {
	address := request.Address
	switch {
	case request.Epoch < r.joinEpoch:
		return wire.StatusNotMember
	case address.Slot != r.header.Slot || !erasure.Verify(address.Blob, address.Stripe, address.Slot, request.Fragment):
		return wire.StatusInvalid
	case r.store.GetSpaceLevel() >= kv.SpaceReserved, r.isLowOnSpace() && !request.Committed:
		// Repair may continue while space is low, because a missing fragment keeps earlier versions from being pruned.
		return wire.StatusNoSpace
	case r.header.Installing:
		return wire.StatusNotReady
	}
	t := r.beginTransaction()
	if !r.storeMissingFragment(t, address.Blob, address.Stripe, request.Fragment) {
		key := r.makeFragmentKey(address.Blob, address.Stripe)
		if r.store.Get(key) == nil {
			if request.Committed {
				return wire.StatusBehind
			}
			if address.Blob.IsInline() {
				return wire.StatusInvalid
			}
			t.setKey(makeBlobKey(kv.SpaceStaged, r.allocation, address.Blob), []byte{1})
		}
		r.storeUnlessIntact(t, address, request.Fragment)
	}
	r.writeTransaction(t)
	return wire.StatusOK
}
