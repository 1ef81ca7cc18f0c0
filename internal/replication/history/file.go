package history

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

// Blob is an immutable, erasure-coded byte string.
type Blob struct {
	ID   cluster.UniqueID
	Size int64
	// Location is the data allocation that holds the fragments. It is zero for the allocation that names the blob.
	Location cluster.AllocationID
}

// Code implements codec.Value.
func (b *Blob) Code(c *codec.Codec) {
	b.ID.Code(c)
	fields := c.BeginTagged()
	fields.CodeField(1, b.IsRemote(), func() { b.Location.Code(c) })
	fields.End()
	codec.Int(c, &b.Size)
}

// Extent is a non-empty byte range of a blob, or a hole.
type Extent struct {
	Blob           Blob
	Offset, Length int64
}

func makeWholeExtent(blob Blob) Extent { return Extent{Blob: blob, Length: blob.Size} }

// Code implements codec.Value.
func (e *Extent) Code(c *codec.Codec) {
	e.Blob.Code(c)
	codec.Int(c, &e.Offset)
	// Nearly every extent ends with its blob, so this takes one byte.
	remainder := e.Blob.Size - e.Offset - e.Length
	codec.Int(c, &remainder)
	if c.IsDecoding() {
		e.Length = e.Blob.Size - e.Offset - remainder
	}
}

// SliceExtents returns the extents of bytes [offset, offset+length) of the concatenation of extents.
func SliceExtents(extents []Extent, offset, length int64) []Extent {
	var sliced []Extent
	for i := 0; i < len(extents) && length > 0; i++ {
		if extent := extents[i]; extent.clipToRange(&offset, &length) {
			sliced = append(sliced, extent)
		}
	}
	return sliced
}

// clipToRange reduces e to its part of a range that is relative to its start, and reports whether
// it has one. It then makes the range's remainder relative to the following extent.
func (e *Extent) clipToRange(offset, length *int64) bool {
	if *offset >= e.Length {
		*offset -= e.Length
		return false
	}
	e.Offset, e.Length = e.Offset+*offset, min(e.Length-*offset, *length)
	*offset, *length = 0, *length-e.Length
	return e.Length > 0
}

func (e *Extent) isInlineBlob() bool {
	return *e == makeWholeExtent(e.Blob) && erasure.IsInlineSize(e.Length) && !e.Blob.IsRemote()
}

// IsFrame reports whether the blob is one stripe in its allocation's own group, and too large to be inline.
func (b Blob) IsFrame() bool {
	return !erasure.IsInlineSize(b.Size) && erasure.CountStripes(b.Size) == 1 && !b.IsRemote()
}

// ETag identifies a file's content as S3 does.
type ETag struct {
	// MD5 is the digest of the content if PartCount is 0, else that of the parts' concatenated digests.
	MD5       [md5.Size]byte
	PartCount uint32
}

// String returns "hex" or "hex-N", without quotes.
func (e ETag) String() string {
	if e.PartCount == 0 {
		return hex.EncodeToString(e.MD5[:])
	}
	return hex.EncodeToString(e.MD5[:]) + "-" + strconv.FormatUint(uint64(e.PartCount), 10)
}

// ParseETag reverses ETag.String, and also accepts surrounding quotes.
func ParseETag(text string) (ETag, bool) {
	digestText, countText, hasCount := strings.Cut(strings.Trim(text, `"`), "-")
	digest, err := hex.DecodeString(digestText)
	if err != nil || len(digest) != md5.Size {
		return ETag{}, false
	}
	etag := ETag{MD5: [md5.Size]byte(digest)}
	if hasCount {
		partCount, err := strconv.ParseUint(countText, 10, 32)
		if err != nil || partCount == 0 {
			return ETag{}, false
		}
		etag.PartCount = uint32(partCount)
	}
	return etag, true
}

// Code implements codec.Value.
func (e *ETag) Code(c *codec.Codec) {
	c.Array(e.MD5[:])
	codec.Uint(c, &e.PartCount)
}

// ContentDigest is the SHA-256 of content of one stripe, and otherwise the result of CombineDigests.
// The zero value means that the writer computed none.
type ContentDigest [sha256.Size]byte

// IsSet reports whether the writer computed the digest.
func (d *ContentDigest) IsSet() bool { return *d != ContentDigest{} }

// CombineDigests returns the digest of the concatenation of stripes or parts. It is zero if one of theirs is.
func CombineDigests(pieces []ContentDigest) ContentDigest {
	if len(pieces) == 1 {
		return pieces[0]
	}
	hash := sha256.New()
	for index := range pieces {
		if !pieces[index].IsSet() {
			return ContentDigest{}
		}
		hash.Write(pieces[index][:])
	}
	return makeDerivedDigest(hash.Sum(nil))
}

// makeDerivedDigest inverts a bit of a SHA-256 of other digests, so that no known content has the result as its own SHA-256.
func makeDerivedDigest(sum []byte) ContentDigest {
	sum[0] ^= 1
	return ContentDigest(sum)
}

// Attribute is a content header, user metadata item, checksum or POSIX property. This package does not interpret it.
type Attribute struct {
	Key, Value string
}

// Code implements codec.Value.
func (a *Attribute) Code(c *codec.Codec) {
	c.String(&a.Key)
	c.String(&a.Value)
}

func (a *Attribute) getEncodedSize() int { return 6 + len(a.Key) + len(a.Value) }

// mergeAttributes returns the elements of base whose keys are not in overrides, followed by overrides.
func mergeAttributes(base, overrides []Attribute) []Attribute {
	overridden := make(map[string]bool, len(overrides))
	for _, attribute := range overrides {
		overridden[attribute.Key] = true
	}
	kept := slices.DeleteFunc(slices.Clone(base), func(attribute Attribute) bool { return overridden[attribute.Key] })
	return append(kept, overrides...)
}

// File is the metadata of one path, or of one part of an upload.
type File struct {
	// Version is that of the batch that last changed the path.
	Version uint64
	// Time is State.Time at Version, in Unix nanoseconds.
	Time int64
	// ID is the file's inode number, and ContentVersion identifies one write of content within the allocation. A rename and a change
	// of attributes keep both; a copy and a restore get new ones. Neither has an order. In an answer they are 0 only for a part.
	ID, ContentVersion uint64
	// appendBase is 0, or the last content version that was no append.
	appendBase uint64
	// ContentTime is the modification time: the Time of the write with ContentVersion.
	ContentTime int64
	Size        int64
	ETag        ETag
	Digest      ContentDigest
	Attributes  []Attribute
	// Extents concatenate to the content. An empty file has none, and listings omit them.
	Extents []Extent
}

// Code implements codec.Value.
func (f *File) Code(c *codec.Codec) {
	f.codeHeader(c, nil)
	codec.Slice(c, &f.Extents, (*Extent).Code)
}

func (f *File) codeHeader(c *codec.Codec, old *oldFile) {
	f.codeSummary(c, old)
	codec.Slice(c, &f.Attributes, (*Attribute).Code)
}

// codeSummary omits or skips the additional fields of oldFile if old is nil.
func (f *File) codeSummary(c *codec.Codec, old *oldFile) {
	codec.Uint(c, &f.Version)
	codec.Int(c, &f.Time)
	// Most files have their first content and path, so the ID and the content time are relative to those defaults.
	idDifference, timeOffset := f.ID^f.ContentVersion, f.Time-f.ContentTime
	if c.IsDecoding() {
		f.ContentVersion, f.appendBase, f.ContentTime, f.Digest, idDifference, timeOffset = 0, 0, 0, ContentDigest{}, 0, 0
	}
	fields := c.BeginTagged()
	fields.CodeUint(1, &f.ContentVersion)
	fields.CodeUint(2, &idDifference)
	fields.CodeField(3, f.ContentVersion != 0 && timeOffset != 0, func() { codec.Int(c, &timeOffset) })
	fields.CodeField(4, f.Digest.IsSet(), func() { c.Array(f.Digest[:]) })
	fields.CodeUint(8, &f.appendBase)
	fields.CodeField(9, old != nil && old.movedExtents != nil, func() {
		codec.Slice(c, &cmp.Or(old, new(oldFile)).movedExtents, (*Extent).Code)
	})
	fields.CodeField(10, old != nil && old.movedPath != "", func() { c.String(&cmp.Or(old, new(oldFile)).movedPath) })
	fields.End()
	if c.IsDecoding() {
		if f.ID = f.ContentVersion ^ idDifference; f.ContentVersion != 0 {
			f.ContentTime = f.Time - timeOffset
		}
	}
	codec.Int(c, &f.Size)
	f.ETag.Code(c)
}

func (f *File) getEncodedSize() int {
	return 128 + sumSizes(f.Attributes, (*Attribute).getEncodedSize) + 40*len(f.Extents)
}
