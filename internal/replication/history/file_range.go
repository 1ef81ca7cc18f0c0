package history

import "github.com/picoleta/ostraka/internal/base/codec"

// fileDecoder decodes a stored File, or a part of it. It returns nil for an absent value.
type fileDecoder func(data []byte) *File

// fileRange decodes a File with only the extents of a byte range. A file has up to MaxExtents,
// and decoding them all would dominate a stat, a listing and a read of a small range.
type fileRange struct {
	File
	offset, length int64
	// keepsInlineBlob leaves the extent of a file that is one inline blob whole.
	keepsInlineBlob bool
}

func (r fileRange) decodeFile(data []byte) *File {
	if data == nil {
		return nil
	}
	decoded := new(r)
	decodeStored(data, decoded)
	return &decoded.File
}

// decodeFileHeader is the fileDecoder that omits all extents.
func decodeFileHeader(data []byte) *File { return fileRange{}.decodeFile(data) }

// Code implements codec.Value, for decoding only.
func (r *fileRange) Code(c *codec.Codec) {
	r.codeHeader(c, nil)
	var count uint64
	codec.Uint(c, &count)
	for isWhole := r.keepsInlineBlob && count == 1; count > 0 && (r.length > 0 || isWhole); count-- {
		var extent Extent
		extent.Code(c)
		if (isWhole && extent.isInlineBlob()) || extent.clipToRange(&r.offset, &r.length) {
			r.Extents = append(r.Extents, extent)
		}
	}
	c.SkipRemainder()
}
