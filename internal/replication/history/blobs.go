package history

import (
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// blobRecord counts the extents that refer to a blob, in current files, superseded files and parts.
//
// An inline blob with one reference usually has no record, which saves a key for each
// small file. A staged blob keeps its record forever once it is named or aborted;
// without references that is an abort record, and no operation can name it again.
type blobRecord struct {
	isStaged       bool
	referenceCount uint64
	// location is Blob.Location.
	location cluster.AllocationID
	// supersededCount of the references are those of old files, of which supersedingVersion has superseded the last. See IsBlobHidden.
	supersededCount, supersedingVersion uint64
	// size is Blob.Size if a batch of format 5 has given the staged blob its first reference in a file.
	size int64
	// relocated is the copy that has the fragments of a referenced blob, unless it is zero.
	relocated Blob
	// original is zero except in the record of a copy. It outlasts the copy, for readers that still name that.
	original cluster.UniqueID
}

func (r blobRecord) isRelocated() bool { return r.relocated.Size > 0 }

// hasFragments reports whether members keep fragments under the ID of the record.
func (r blobRecord) hasFragments() bool { return r.referenceCount > 0 && !r.isRelocated() }

var implicitBlobRecord = blobRecord{referenceCount: 1}

// Code implements codec.Value.
func (r *blobRecord) Code(c *codec.Codec) {
	fields := c.BeginTagged()
	fields.CodeField(1, r.location != cluster.AllocationID{}, func() { r.location.Code(c) })
	fields.CodeField(2, r.supersededCount > 0, func() {
		codec.Uint(c, &r.supersededCount)
		codec.Uint(c, &r.supersedingVersion)
	})
	fields.CodeField(90, r.size != 0, func() { codec.Int(c, &r.size) })
	fields.CodeField(91, r.isRelocated(), func() { r.relocated.Code(c) })
	fields.CodeField(92, !r.original.IsZero(), func() { r.original.Code(c) })
	fields.End()
	c.Bool(&r.isStaged)
	codec.Uint(c, &r.referenceCount)
}

func (a *applier) getBlobRecord(key []byte) (blobRecord, bool) {
	value := a.getValue(key)
	if value == nil {
		return implicitBlobRecord, false
	}
	var record blobRecord
	decodeStored(value, &record)
	return record, true
}

func (a *applier) setBlobRecord(key []byte, record blobRecord) {
	if !record.isStaged && record.referenceCount <= 1 && record.supersededCount == 0 && !record.isRelocated() {
		a.setValue(key, nil)
		return
	}
	a.setValue(key, codec.Append(make([]byte, 0, 8), &record))
}

// nameContent returns the extents of content, with one reference to each.
func (a *applier) nameContent(content *Content) ([]Extent, Status) {
	if content.IsInline() {
		blob := Blob{ID: content.Inline, Size: content.Size}
		a.named = append(a.named, blob)
		a.countBlob(blob, 1)
		return []Extent{makeWholeExtent(blob)}, StatusOK
	}
	extents := make([]Extent, len(content.Staged))
	for i, blob := range content.Staged {
		key := a.keys.makeBlobKey(blob.ID)
		record, found := a.getBlobRecord(key)
		switch {
		case !found && blob.IsRemote():
			if !a.isReserved(blob) {
				return nil, StatusBlobAborted
			}
			record = blobRecord{isStaged: true, location: blob.Location}
			a.countBlob(blob, 1)
		case !found:
			record = blobRecord{isStaged: true}
			a.countBlob(blob, 1)
			a.named = append(a.named, blob)
			a.work += int(blob.Size / stagedBytesPerWork)
		case record.referenceCount == 0, record.location != blob.Location:
			return nil, StatusBlobAborted
		case a.hasFormat(5) && record.size != blob.Size:
			// A relocation of the shorter blob would truncate it for its other references. A copy has no size, so no file names one.
			return nil, StatusBlobAborted
		}
		if a.hasFormat(5) && !a.state.IsDataAllocation() {
			record.size = blob.Size
		}
		record.referenceCount++
		a.setBlobRecord(key, record)
		extents[i] = makeWholeExtent(blob)
	}
	return extents, StatusOK
}

// retainExtents adds one reference for each of extents, which must be referenced already.
func (a *applier) retainExtents(extents []Extent) {
	for i := range extents {
		if extents[i].IsHole() {
			continue
		}
		key := a.keys.makeBlobKey(extents[i].Blob.ID)
		record, _ := a.getBlobRecord(key)
		record.referenceCount++
		a.setBlobRecord(key, record)
	}
}

// releaseExtents removes one reference for each of extents.
func (a *applier) releaseExtents(extents []Extent) {
	for i := range extents {
		if extents[i].IsHole() {
			continue
		}
		key := a.keys.makeBlobKey(extents[i].Blob.ID)
		record, found := a.getBlobRecord(key)
		// The count is 0 already only if a client has reused or aborted the ID of an inline blob.
		record.referenceCount = max(record.referenceCount, 1) - 1
		if record.referenceCount == 0 {
			a.releaseFragments(extents[i].Blob, record)
			record.relocated, record.size = Blob{}, 0
		}
		if found {
			a.setBlobRecord(key, record)
		}
	}
}

// releaseBlob follows the removal of the last reference.
func (a *applier) releaseBlob(blob Blob) {
	a.countBlob(blob, -1)
	if blob.IsRemote() {
		a.setBlobQueued(blob.Location, blob.ID, true)
	} else {
		a.released = append(a.released, blob)
	}
}

// applyAbortBlob releases an aborted blob again, because a delayed fragment may have arrived since.
func (a *applier) applyAbortBlob(change *Change) Status {
	key := a.keys.makeBlobKey(change.Blob)
	record, found := a.getBlobRecord(key)
	if !found {
		a.setBlobRecord(key, blobRecord{isStaged: true})
	}
	if !found || !record.hasFragments() {
		a.released = append(a.released, Blob{ID: change.Blob})
	}
	return StatusOK
}

// IsBlobReleased reports whether a blob is relocated, or is staged and was aborted or has lost its last reference.
// No operation can need its fragments again.
func IsBlobReleased(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	record := implicitBlobRecord
	if value := reader.Get(keyBuilder{allocation}.makeBlobKey(blob)); value != nil {
		decodeStored(value, &record)
	}
	return !record.hasFragments()
}

// ScanBlobs iterates over every referenced local blob of an allocation that is not deleted, possibly more than once.
// The second value is true for the references of current files and uploads, which come first.
func ScanBlobs(reader kv.Reader, allocation cluster.AllocationID) iter.Seq2[Blob, bool] {
	return func(yield func(Blob, bool) bool) {
		for reference := range ScanReferences(reader, allocation, nil) {
			for _, extent := range reference.Extents {
				if !yield(extent.Blob, reference.Kind != ReferenceSuperseded) {
					return
				}
			}
		}
	}
}
