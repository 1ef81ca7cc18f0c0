package history

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A relocation moves a blob to another group. Stored files keep naming the original blob, whose record counts their references and
// names the copy that has the fragments. So one change serves all files, versions and snapshots that share the blob. Each copy has a new
// ID, and a record with one reference. Whatever leaves this package names the copy.

// RelocationState is the part of State for relocations, from format 5.
type RelocationState struct {
	// CopyCount counts the referenced blobs that are relocated. LastVersion is the last version that relocated one.
	CopyCount   int64
	LastVersion uint64
	// IsShortOfSpace is that of the last ChangeSetShortage.
	IsShortOfSpace bool
}

// Code implements codec.Value.
func (s *RelocationState) Code(c *codec.Codec) {
	codec.Int(c, &s.CopyCount)
	codec.Uint(c, &s.LastVersion)
	c.Bool(&s.IsShortOfSpace)
}

func (a *applier) applySetShortage(change *Change) Status {
	a.state.Relocation.IsShortOfSpace = change.IsShortOfSpace
	return StatusOK
}

func (h *Change) validateRelocation() error {
	if len(h.Content.Staged) != 1 {
		return fmt.Errorf("relocation has %d copies instead of 1", len(h.Content.Staged))
	}
	if h.Content.Staged[0].ID == h.Blob {
		return errors.New("the copy has the ID of its source")
	}
	return validateID("blob", h.Blob)
}

// applyRelocateBlob succeeds without effect if the source is outdated, so that the other relocations of the operation still apply.
//
// The source must be in a current file. The batch reveals both IDs, which alone protect earlier versions from a key without access to them.
func (a *applier) applyRelocateBlob(change *Change) Status {
	sourceRecord, _ := a.getBlobRecord(a.keys.makeBlobKey(change.Blob))
	original, isCurrent := a.getFile(change.Source).findBlob(cmp.Or(sourceRecord.original, change.Blob))
	record, _ := a.getBlobRecord(a.keys.makeBlobKey(original.ID))
	source, target := cmp.Or(record.relocated, original), change.Content.Staged[0]
	if _, isUsed := a.getBlobRecord(a.keys.makeBlobKey(target.ID)); isUsed {
		return StatusOK
	}
	if !isCurrent || source.ID != change.Blob || source.Size != target.Size {
		if target.IsRemote() {
			// The seal of its range deletes it.
			return StatusOK
		}
		return a.applyAbortBlob(&Change{Blob: target.ID})
	}
	if _, status := a.nameContent(&change.Content); status != StatusOK {
		return status
	}
	a.setBlobRecord(a.keys.makeBlobKey(target.ID),
		blobRecord{isStaged: true, referenceCount: 1, location: target.Location, original: original.ID})
	a.releaseFragments(original, record)
	record.relocated = target
	a.setBlobRecord(a.keys.makeBlobKey(original.ID), record)
	a.state.Relocation.CopyCount++
	a.state.Relocation.LastVersion = a.version
	return StatusOK
}

// releaseFragments releases original, or its copy if record names one.
func (a *applier) releaseFragments(original Blob, record blobRecord) {
	if !record.isRelocated() {
		a.releaseBlob(original)
		return
	}
	a.state.Relocation.CopyCount--
	a.releaseExtents([]Extent{makeWholeExtent(record.relocated)})
}

// IsBlobRelocated reports whether files name blob, although a copy has its fragments.
func IsBlobRelocated(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	return loadBlobRecord(reader, allocation, blob).isRelocated()
}

// findBlob reports whether the file, which may be nil, refers to the blob id.
func (f *File) findBlob(id cluster.UniqueID) (Blob, bool) {
	if f != nil {
		if index := slices.IndexFunc(f.Extents, func(extent Extent) bool { return extent.Blob.ID == id }); index >= 0 {
			return f.Extents[index].Blob, !f.Extents[index].IsHole()
		}
	}
	return Blob{}, false
}

// resolveCopies replaces each relocated blob of file, which may be nil, by its copy. It returns file.
func resolveCopies(reader kv.Reader, keys keyBuilder, file *File) *File {
	for index := 0; file != nil && index < len(file.Extents); index++ {
		if extent := &file.Extents[index]; !extent.IsHole() {
			extent.Blob = cmp.Or(loadBlobRecord(reader, keys.allocation, extent.Blob.ID).relocated, extent.Blob)
		}
	}
	return file
}

// mayHaveCopies is false for an allocation that has never had a location.
func mayHaveCopies(reader kv.Reader, keys keyBuilder) bool {
	for range kv.ScanPrefix(reader, keys.makeSpreadPrefix(tagLocation)) {
		return true
	}
	return false
}

func (q *queryContext) resolveAnswer() {
	if q.state.Relocation.CopyCount == 0 {
		return
	}
	resolveCopies(q.reader, q.keys, q.answer.File)
	for index := range q.answer.Entries {
		resolveCopies(q.reader, q.keys, &q.answer.Entries[index].File)
	}
	for index := range q.answer.Parts {
		resolveCopies(q.reader, q.keys, &q.answer.Parts[index].File)
	}
}

// readCopy answers QueryCopy.
func (q *queryContext) readCopy() Status {
	record := loadBlobRecord(q.reader, q.keys.allocation, q.query.Blob)
	if !record.original.IsZero() {
		record = loadBlobRecord(q.reader, q.keys.allocation, record.original)
	}
	if !record.isRelocated() || IsBlobHidden(q.reader, q.keys.allocation, q.query.Blob, q.query.OldestVersion) {
		return StatusNotFound
	}
	q.answer.File = &File{Size: record.relocated.Size, Extents: []Extent{makeWholeExtent(record.relocated)}}
	return StatusOK
}

// checkCopyCounts is CheckCompleteness for the two records of each copy.
func checkCopyCounts(reader kv.Reader, keys keyBuilder, copyCount int64) error {
	if copyCount == 0 {
		return nil
	}
	var recordCount int64
	for _, value := range kv.ScanPrefix(reader, kv.MakeKey(kv.SpaceBlob, keys.allocation, 0)) {
		var record blobRecord
		if decodeStored(value, &record); record.isRelocated() || (!record.original.IsZero() && record.referenceCount > 0) {
			recordCount++
		}
	}
	return checkCount("records of relocated blobs and their copies", recordCount, 2*copyCount)
}

// ScanCurrentFiles iterates in order over the paths from start, each with the extents of its file, including the holes.
func ScanCurrentFiles(reader kv.Reader, allocation cluster.AllocationID, start string) iter.Seq2[string, []Extent] {
	keys := keyBuilder{allocation}
	return func(yield func(string, []Extent) bool) {
		for key, value := range kv.ScanRange(reader, keys.makeFileKey(start), kv.GetPrefixEnd(keys.makeFileKey(""))) {
			if !yield(string(key[kv.PrefixLength:]), resolveCopies(reader, keys, decodeFile(value)).Extents) {
				return
			}
		}
	}
}
