package history

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"slices"
	"sort"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// PieceKind says where the bytes of a Piece come from. Values never change.
type PieceKind uint8

// The kinds of piece.
const (
	// PieceContent is a range of the change's Content.
	PieceContent PieceKind = 1 + iota
	// PieceSource is a range of the file at the change's Source. Its Length may be ToEnd.
	// Members resolve it themselves, so no writer can name a blob that is released, or that its key may not read.
	PieceSource
	// PieceHole is zeros that take no space.
	PieceHole
)

const pieceEncodedSize = 16

// Piece is one range of the file that a ChangeWriteRanges makes.
type Piece struct {
	Kind           PieceKind
	Offset, Length int64
}

// Code implements codec.Value.
func (p *Piece) Code(c *codec.Codec) {
	codec.Uint(c, &p.Kind)
	codec.Int(c, &p.Offset)
	codec.Int(c, &p.Length)
}

func validatePieces(pieces []Piece) error {
	for _, piece := range pieces {
		hasLength := (piece.Length > 0 && piece.Length <= MaxFileSize) || (piece.Length == ToEnd && piece.Kind == PieceSource)
		if piece.Kind < PieceContent || piece.Kind > PieceHole || piece.Offset < 0 || piece.Offset > MaxFileSize || !hasLength {
			return fmt.Errorf("piece has kind %d, offset %d and length %d", piece.Kind, piece.Offset, piece.Length)
		}
	}
	return checkLimit("piece count", len(pieces), MaxExtents)
}

// SharesContent reports whether the change gives committed content another reference.
func (h *Change) SharesContent() bool {
	if h.Kind == ChangeWriteRanges {
		return slices.ContainsFunc(h.Pieces, func(piece Piece) bool { return piece.Kind == PieceSource })
	}
	return slices.Contains(SharingKinds, h.Kind)
}

// IsHole reports whether the extent is zeros. It then has no blob.
func (e *Extent) IsHole() bool { return e.Blob.Size == 0 }

// omitHoles returns the extents that refer to a blob, in the memory of extents.
func omitHoles(extents []Extent) []Extent {
	return slices.DeleteFunc(extents, func(extent Extent) bool { return extent.IsHole() })
}

// GetAppendBase returns a value that two versions of a file share only if the later one just adds to the earlier one's end.
func (f *File) GetAppendBase() uint64 { return cmp.Or(f.appendBase, f.ContentVersion) }

// extentIndex slices a list of extents many times.
type extentIndex struct {
	extents []Extent
	// ends has the offset after each extent.
	ends []int64
	size int64
}

func makeExtentIndex(extents []Extent) extentIndex {
	index := extentIndex{extents: extents, ends: make([]int64, len(extents))}
	for i := range extents {
		index.size += extents[i].Length
		index.ends[i] = index.size
	}
	return index
}

// slicePiece returns false if piece is not within the extents.
func (x *extentIndex) slicePiece(piece Piece) ([]Extent, bool) {
	if piece.Length == ToEnd {
		piece.Length = x.size - piece.Offset
	}
	if piece.Length <= 0 || piece.Offset+piece.Length > x.size {
		return nil, piece.Length == 0
	}
	first := sort.Search(len(x.ends), func(i int) bool { return x.ends[i] > piece.Offset })
	return SliceExtents(x.extents[first:], piece.Offset-(x.ends[first]-x.extents[first].Length), piece.Length), true
}

// ListKeptExtents returns the extents of source that a ChangeWriteRanges refers to. It omits pieces outside source, which fail the change.
func (h *Change) ListKeptExtents(source *File) (kept []Extent) {
	index := makeExtentIndex(source.Extents)
	for _, piece := range h.Pieces {
		if piece.Kind == PieceSource {
			extents, _ := index.slicePiece(piece)
			kept = append(kept, extents...)
		}
	}
	return kept
}

func (a *applier) applyWriteRanges(change *Change) Status {
	source := new(File)
	if change.SharesContent() {
		if source = a.getFile(change.Source); source == nil {
			return StatusNotFound
		}
	}
	added, status := a.nameContent(&change.Content)
	if status != StatusOK {
		return status
	}
	indexes := [...]extentIndex{
		PieceContent: makeExtentIndex(added), PieceSource: makeExtentIndex(source.Extents),
		PieceHole: makeExtentIndex([]Extent{{Length: MaxFileSize}}),
	}
	file := &File{ETag: derivePiecesETag(change, source), Attributes: change.Attributes}
	if a.hasFormat(4) && change.Content.ETag.PartCount == WholeFilePartCount {
		file.ETag = ETag{MD5: change.Content.ETag.MD5}
	}
	for _, piece := range change.Pieces {
		extents, isValid := indexes[piece.Kind].slicePiece(piece)
		if !isValid {
			return StatusInvalidRange
		}
		for _, extent := range extents {
			file.appendExtent(extent)
		}
		if file.Size > MaxFileSize || len(file.Extents) > MaxExtents {
			return StatusTooLarge
		}
	}
	a.retainExtents(file.Extents)
	a.releaseExtents(added)
	a.result.FileCount++
	a.result.ETag, a.result.Size = file.ETag, file.Size
	return a.putNewContent(change, file)
}

// appendExtent joins added with the last extent if it continues that.
func (f *File) appendExtent(added Extent) {
	f.Size += added.Length
	if len(f.Extents) > 0 {
		if last := &f.Extents[len(f.Extents)-1]; last.Blob == added.Blob && (added.IsHole() || last.Offset+last.Length == added.Offset) {
			last.Length += added.Length
			return
		}
	}
	f.Extents = append(f.Extents, added)
}

// WholeFilePartCount marks the Content.ETag of a ChangeWriteRanges whose MD5 is that of the resulting file. No upload has it.
// Format 3 derives the ETag regardless.
const WholeFilePartCount = MaxParts + 1

// derivePiecesETag identifies the result of change without reading it. It has the "hex-1" form, because it is no MD5 of the data.
func derivePiecesETag(change *Change, source *File) ETag {
	encoded := codec.Append(codec.Encode(&source.ETag), &change.Content.ETag)
	for i := range change.Pieces {
		encoded = codec.Append(encoded, &change.Pieces[i])
	}
	return ETag{MD5: md5.Sum(encoded), PartCount: 1}
}

// putNewContent stores file, the result of a ChangePut or a ChangeWriteRanges.
func (a *applier) putNewContent(change *Change, file *File) Status {
	current := a.getFile(change.Path)
	a.assignIdentity(file, change.FileID)
	if change.IsAppend && current != nil {
		if extended := new(*current).deriveIdentity(change.Path); extended.ID == file.ID && extended.Size <= file.Size {
			file.appendBase = extended.GetAppendBase()
		}
	}
	return a.replaceFile(change.Path, current, file)
}
