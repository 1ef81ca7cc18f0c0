package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// An allocation, the owner, may store blobs in data allocations of other groups. Those are its locations. The owner's
// history reserves a blob's ID before its first byte is stored, and only the owner's committed history releases it.
// test/model/spreading checks the rules.
//
// The keys are in kv.SpaceUpload:
//
//	tagLocation, allocation ID                              Location.Weight
//	tagRange, last counter                                  rangeRecord, in the owner and in the data allocation
//	tagOpenRange, last counter                              one byte: the range is not sealed
//	tagQueue, location, queuedRange, last counter           one byte: the location has yet to close the range
//	tagQueue, location, queuedBlob, blob ID                 one byte: the location has yet to delete the blob
const (
	tagLocation  = 'L'
	tagOpenRange = 'O'
	tagQueue     = 'Q'
	tagRange     = 'R'

	queuedBlob  = 'b'
	queuedRange = 'r'
)

const (
	// MaxRangeLength limits BlobRange.Count and SpreadChange.Blobs.
	MaxRangeLength = 1024
	// RangeLifetime is for how long a writer begins new blobs in a range. Its seal frees the blobs of refused writes.
	RangeLifetime = 30 * time.Second
	// counterEnd excludes the IDs of inline blobs from ranges.
	counterEnd = 1 << 63
)

var presenceValue = []byte{0}

// IsRemote reports whether the blob is in a data allocation.
func (b Blob) IsRemote() bool { return b.Location != cluster.AllocationID{} }

// GetAllocation returns the allocation whose members hold the fragments of a blob of owner.
func (b Blob) GetAllocation(owner cluster.AllocationID) cluster.AllocationID {
	if b.IsRemote() {
		return b.Location
	}
	return owner
}

// OmitLocation returns the blob as the allocation that holds it names it.
func (b Blob) OmitLocation() Blob { return Blob{ID: b.ID, Size: b.Size} }

// SpreadState is the part of State for data allocations.
type SpreadState struct {
	// Owner is zero except in a data allocation. It outlasts the deletion.
	Owner cluster.AllocationID
	// The counts are those of the keys with tagLocation, tagRange, tagOpenRange and tagQueue.
	LocationCount, RangeCount, OpenRangeCount, QueuedCount int64
}

// Code implements codec.Value.
func (s *SpreadState) Code(c *codec.Codec) {
	codec.Int(c, &s.LocationCount)
	codec.Int(c, &s.RangeCount)
	codec.Int(c, &s.OpenRangeCount)
	codec.Int(c, &s.QueuedCount)
	s.Owner.Code(c)
}

// IsDataAllocation reports whether the allocation has an owner.
func (s *State) IsDataAllocation() bool { return s.Spread.Owner != cluster.AllocationID{} }

// HasOpenUploads reports whether FindIdleUpload or FindIdleRange may find one.
func (s *State) HasOpenUploads() bool { return s.UploadCount > 0 || s.Spread.OpenRangeCount > 0 }

// BlobRange has the blob IDs whose Origin is one of Count counters. Their Sequence stays random, so no reader can guess one.
type BlobRange struct {
	First uint64
	Count uint32
}

// DrawBlobRange returns count counters at a random position.
func DrawBlobRange(random uint64, count uint32) BlobRange {
	return BlobRange{First: 1 + random%(counterEnd-MaxRangeLength-1), Count: count}
}

// Code implements codec.Value.
func (r *BlobRange) Code(c *codec.Codec) {
	codec.Uint(c, &r.Count)
	codec.Uint(c, &r.First)
}

func (r BlobRange) getLast() uint64 { return r.First + uint64(r.Count) - 1 }

// SpreadChange has the parameters of a change between an owner and a data allocation.
type SpreadChange struct {
	// Peer is the location in a change of the owner, and the owner in a change of a data allocation.
	Peer  cluster.AllocationID
	Range BlobRange
	Blobs []cluster.UniqueID
	// Weight is the Location.Weight of a ChangeAddLocation.
	Weight uint8
}

// Code implements codec.Value.
func (s *SpreadChange) Code(c *codec.Codec) {
	codeBoundedSlice(c, &s.Blobs, MaxRangeLength, (*cluster.UniqueID).Code, func(*cluster.UniqueID) int { return blobEncodedSize })
	s.Peer.Code(c)
	s.Range.Code(c)
	codec.Uint(c, &s.Weight)
}

// locationEncodedSize bounds an allocation ID in a block of tagged fields.
const locationEncodedSize = 24

func (s *SpreadChange) getEncodedSize() int {
	const fixedSize = locationEncodedSize + 24
	if s == nil {
		return 0
	}
	return fixedSize + blobEncodedSize*len(s.Blobs)
}

func (b *Blob) getEncodedSize() int {
	if b.IsRemote() {
		return blobEncodedSize + locationEncodedSize
	}
	return blobEncodedSize
}

func (s *SpreadChange) validate(kind ChangeKind) error {
	if s == nil || s.Peer == (cluster.AllocationID{}) {
		return errors.New("the other allocation's ID is zero")
	}
	needsRange := kind == ChangeReserveRange || kind == ChangeReserveCopies || kind == ChangeSealRange || kind == ChangeCloseRange
	if r := s.Range; r.Count > MaxRangeLength || r.First >= counterEnd-MaxRangeLength || (needsRange && r.Count == 0) {
		return fmt.Errorf("range has %d counters from %d", r.Count, r.First)
	}
	return checkLimit("blob count", len(s.Blobs), MaxRangeLength)
}

// rangeRecord is never deleted, so no counter is reserved twice, and a data allocation refuses a late blob for good.
type rangeRecord struct {
	BlobRange
	isSealed bool
	// location and version, which is that of the reservation, are set only in the owner.
	location cluster.AllocationID
	version  uint64
}

// Code implements codec.Value.
func (r *rangeRecord) Code(c *codec.Codec) {
	c.Bool(&r.isSealed)
	r.BlobRange.Code(c)
	r.location.Code(c)
	codec.Uint(c, &r.version)
}

func (k keyBuilder) makeSpreadPrefix(tag byte) []byte {
	return append(kv.MakeKey(kv.SpaceUpload, k.allocation, 2+cluster.AllocationKeyLength+cluster.UniqueKeyLength), tag)
}

func (k keyBuilder) makeCounterKey(tag byte, counter uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makeSpreadPrefix(tag), counter)
}

// findRange returns the first recorded range that overlaps counters.
func findRange(reader kv.Reader, keys keyBuilder, counters BlobRange) (record rangeRecord, isFound bool) {
	upper := kv.GetPrefixEnd(keys.makeSpreadPrefix(tagRange))
	for _, value := range kv.ScanRange(reader, keys.makeCounterKey(tagRange, counters.First), upper) {
		decodeStored(value, &record)
		return record, record.First <= counters.getLast()
	}
	return record, false
}

func (a *applier) findRange(counters BlobRange) (record rangeRecord, isFound bool) {
	a.work += iteratorWork
	return findRange(a.effects.Writes, a.keys, counters)
}

func (a *applier) storeRange(record *rangeRecord) {
	a.setValue(a.keys.makeCounterKey(tagRange, record.getLast()), codec.Encode(record))
}

// setPresence adds or deletes a key without a value, and keeps count equal to the number of such keys.
func (a *applier) setPresence(key []byte, isPresent bool, count *int64) {
	switch wasPresent := a.getValue(key) != nil; {
	case isPresent && !wasPresent:
		a.setValue(key, presenceValue)
		*count++
	case !isPresent && wasPresent:
		a.setValue(key, nil)
		*count--
	}
}

// checkSpreadCounts is CheckCompleteness for the keys of this file.
func checkSpreadCounts(reader kv.Reader, keys keyBuilder, s *SpreadState) error {
	var keyCount int64
	for _, tag := range []byte{tagLocation, tagRange, tagOpenRange, tagQueue} {
		if *s != (SpreadState{}) {
			keyCount += countKeys(reader, keys.makeSpreadPrefix(tag))
		}
	}
	return checkCount("locations, ranges and queued releases", keyCount, s.LocationCount+s.RangeCount+s.OpenRangeCount+s.QueuedCount)
}
