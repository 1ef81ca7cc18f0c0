package history

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// uploadRecord is the stored form of an Upload.
type uploadRecord struct {
	time       int64
	author     string
	attributes []Attribute
	// extentCount is the sum over the parts. Limiting it keeps the completion and the abort within maxWork.
	extentCount int
	// version is the last one that changed the upload.
	version uint64
	// base is set by ChangeCreateCheckedUpload.
	base uploadBase
}

// Code implements codec.Value.
func (r *uploadRecord) Code(c *codec.Codec) {
	codec.Int(c, &r.time)
	c.String(&r.author)
	codec.Slice(c, &r.attributes, (*Attribute).Code)
	codec.Int(c, &r.extentCount)
	codec.Uint(c, &r.version)
	if c.HasTrailingFields(r.base.isSet) {
		r.base.Code(c)
	}
}

// decodeUploadRecord returns nil for an absent value.
func decodeUploadRecord(value []byte) *uploadRecord {
	if value == nil {
		return nil
	}
	record := new(uploadRecord)
	decodeStored(value, record)
	return record
}

func (a *applier) getUpload(change *Change) *uploadRecord {
	return decodeUploadRecord(a.getValue(a.keys.makeUploadKey(change.Path, change.Upload)))
}

func (a *applier) setUpload(change *Change, upload *uploadRecord) {
	upload.version = a.version
	a.setValue(a.keys.makeUploadKey(change.Path, change.Upload), codec.Encode(upload))
}

func (a *applier) applyCreateUpload(change *Change) Status {
	if a.getUpload(change) != nil {
		return StatusConflict
	}
	upload := &uploadRecord{time: a.state.Time, author: a.operation.Author, attributes: change.Attributes}
	if change.Kind == ChangeCreateCheckedUpload {
		var status Status
		if upload.base, status = a.makeUploadBase(change.Path); status != StatusOK {
			return status
		}
	}
	a.setUpload(change, upload)
	a.state.UploadCount++
	return StatusOK
}

func (a *applier) applyPutPart(change *Change) Status {
	upload := a.getUpload(change)
	if upload == nil {
		return StatusNoSuchUpload
	}
	extents, status := a.nameContent(&change.Content)
	if status != StatusOK {
		return status
	}
	return a.replacePart(change, upload, change.makeFile(extents))
}

func (a *applier) applyCopyPart(change *Change) Status {
	upload := a.getUpload(change)
	if upload == nil {
		return StatusNoSuchUpload
	}
	selected := fileRange{offset: change.Offset, length: change.Length}
	if change.Length == ToEnd {
		selected.length = MaxFileSize
	}
	source := selected.decodeFile(a.getValue(a.keys.makeFileKey(change.Source)))
	if source == nil {
		return StatusNotFound
	}
	length, remainder := change.Length, source.Size-change.Offset
	if length == ToEnd {
		length = remainder
	}
	if remainder < 0 || length > remainder {
		return StatusInvalidRange
	}
	part := &File{Size: length, ETag: deriveRangeETag(source, change.Offset, length), Extents: source.Extents}
	part.Digest = deriveRangeDigest(source, change.Offset, length)
	a.retainExtents(part.Extents)
	a.result.ETag, a.result.Size = part.ETag, part.Size
	return a.replacePart(change, upload, part)
}

// deriveRangeETag identifies a range without reading it. It is the MD5 of the data only for a whole single-part file.
func deriveRangeETag(source *File, offset, length int64) ETag {
	if length == source.Size && source.ETag.PartCount == 0 {
		return source.ETag
	}
	return ETag{MD5: md5.Sum(fmt.Appendf(nil, "%s %d %d", source.ETag, offset, length))}
}

// deriveRangeDigest identifies a range without reading it. The odd length of the input separates it from that of CombineDigests.
func deriveRangeDigest(source *File, offset, length int64) ContentDigest {
	if length == source.Size || !source.Digest.IsSet() {
		return source.Digest
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %016x%016x", source.Digest, offset, length))
	return makeDerivedDigest(sum[:])
}

// replacePart takes over the caller's references to the extents of part.
func (a *applier) replacePart(change *Change, upload *uploadRecord, part *File) Status {
	key := a.keys.makePartKey(change.Path, change.Upload, change.PartNumber)
	if previous := decodeFile(a.getValue(key)); previous != nil {
		if a.operation.IsUnattended && previous.Version > a.operation.BaseVersion {
			return StatusConflict
		}
		upload.extentCount -= len(previous.Extents)
		a.releasePart(previous)
	}
	upload.extentCount += len(part.Extents)
	if upload.extentCount > MaxExtents {
		return StatusTooLarge
	}
	part.Version, part.Time = a.version, a.state.Time
	a.state.UploadBytes += part.Size
	a.setValue(key, encodeFile(part))
	a.setUpload(change, upload)
	return StatusOK
}

func (a *applier) releasePart(part *File) {
	a.state.UploadBytes -= part.Size
	a.releaseExtents(part.Extents)
}

func (a *applier) applyCompleteUpload(change *Change) Status {
	upload := a.getUpload(change)
	if upload == nil {
		return StatusNoSuchUpload
	}
	file, status := a.concatenateParts(change)
	if status != StatusOK {
		return status
	}
	file.Attributes = mergeAttributes(upload.attributes, change.Attributes)
	if file.Size > MaxFileSize || ValidateAttributes(file.Attributes) != nil {
		return StatusTooLarge
	}
	if status := a.checkCompletion(upload.base, change, file); status != StatusOK {
		return status
	}
	a.retainExtents(file.Extents)
	a.deleteUpload(change)
	a.result.FileCount++
	a.result.ETag, a.result.Size = file.ETag, file.Size
	return a.putFile(change.Path, a.assignIdentity(file, 0))
}

// concatenateParts makes S3's checks of the part list.
func (a *applier) concatenateParts(change *Change) (*File, Status) {
	for i := 1; i < len(change.Parts); i++ {
		if change.Parts[i].Number <= change.Parts[i-1].Number {
			return nil, StatusInvalidPartOrder
		}
	}
	file, digests := &File{ETag: GetMultipartETag(change.Parts)}, make([]ContentDigest, len(change.Parts))
	for i, listed := range change.Parts {
		part := decodeFile(a.getValue(a.keys.makePartKey(change.Path, change.Upload, listed.Number)))
		if part == nil || part.ETag != listed.ETag {
			return nil, StatusInvalidPart
		}
		if part.Size < MinPartSize && i < len(change.Parts)-1 {
			return nil, StatusPartTooSmall
		}
		file.Size += part.Size
		file.Extents, digests[i] = append(file.Extents, part.Extents...), part.Digest
	}
	file.Digest = CombineDigests(digests)
	return file, StatusOK
}

// GetMultipartETag returns the ETag of the file that parts complete.
func GetMultipartETag(parts []CompletedPart) ETag {
	digests := make([]byte, 0, md5.Size*len(parts))
	for _, part := range parts {
		digests = append(digests, part.ETag.MD5[:]...)
	}
	return ETag{MD5: md5.Sum(digests), PartCount: uint32(len(parts))}
}

func (a *applier) applyAbortUpload(change *Change) Status {
	upload := a.getUpload(change)
	if upload == nil {
		return StatusNoSuchUpload
	}
	if change.Version != 0 && upload.version > change.Version {
		return StatusConflict
	}
	a.deleteUpload(change)
	return StatusOK
}

// deleteUpload removes an existing upload and releases its parts.
func (a *applier) deleteUpload(change *Change) {
	var partKeys [][]byte
	for key, value := range kv.ScanPrefix(a.effects.Writes, a.keys.makePartPrefix(change.Path, change.Upload)) {
		a.work += len(value)
		a.releasePart(decodeFile(value))
		partKeys = append(partKeys, bytes.Clone(key))
	}
	for _, key := range partKeys {
		a.setValue(key, nil)
	}
	a.setValue(a.keys.makeUploadKey(change.Path, change.Upload), nil)
	a.state.UploadCount--
}
