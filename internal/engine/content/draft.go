package content

import (
	"context"
	"io"
	"math"

	"github.com/google/btree"
)

// Draft is the content of a file with unsaved changes. It is not safe for concurrent use.
//
// Each range is a piece of a stored version, a piece of a segment, or a hole. Full segments are uploaded
// while the writes continue, so a draft needs bounded local space whatever the order of its writes.
type Draft struct {
	// SkipsMD5 may be set before the first write. Content above erasure.InlineLimit then gets an ETag of the form "hex-1".
	SkipsMD5 bool

	source Source
	stager Stager
	space  *SpoolSpace

	size int64
	// pieces do not overlap, and end at or below size. The gaps between them are holes.
	pieces *btree.BTreeG[piece]

	// open takes the writes, and may be nil.
	open *segment
	// The first stagedCount of sealed are staged, and the first releasedCount have no spool.
	sealed                     []*segment
	stagedCount, releasedCount int
	// writtenBytes counts what WriteAt has added to segments, and retainedSize is that of the sealed ones with hasWrites.
	sealedBytes, writtenBytes, retainedSize int64
	// spareHoleCount is the number of long holes that writes may add before CheckWrite counts them again.
	spareHoleCount int
	prefixMD5      prefixMD5
}

// piece maps [start, end) of the file to the bytes at sourceOffset of either segment or version.
type piece struct {
	start, end   int64
	segment      *segment
	version      *Version
	sourceOffset int64
}

func (p piece) getLength() int64 { return p.end - p.start }

func (p piece) clipToRange(start, end int64) piece {
	p.sourceOffset += max(start-p.start, 0)
	p.start, p.end = max(p.start, start), min(p.end, end)
	return p
}

func (p piece) isContinuedBy(next piece) bool {
	return p.end == next.start && p.segment == next.segment && p.version == next.version && p.sourceOffset+p.getLength() == next.sourceOffset
}

// NewDraft returns a draft with the content of base.
func NewDraft(base *Version, stager Stager, space *SpoolSpace) *Draft {
	d := &Draft{source: base.source, stager: stager, space: space}
	d.pieces = btree.NewG(16, func(a, b piece) bool { return a.end < b.end })
	d.ShareRange(0, base, 0, base.size)
	return d
}

// GetSize returns the length of the content.
func (d *Draft) GetSize() int64 { return d.size }

// GetWrittenSize estimates the bytes that a save stores. It includes those that later writes have replaced in another segment.
func (d *Draft) GetWrittenSize() int64 { return min(d.writtenBytes, d.size) }

// HasUnwrittenRange reports whether any range is a hole, or a piece of a stored version.
func (d *Draft) HasUnwrittenRange() bool {
	// A sequential rewrite leaves such ranges at the end.
	writtenStart := d.size
	d.pieces.Descend(func(found piece) bool {
		if found.segment != nil && found.end == writtenStart {
			writtenStart = found.start
		}
		return writtenStart == found.start
	})
	return writtenStart > 0
}

// listPieces returns the pieces that overlap [start, end), unclipped.
func (d *Draft) listPieces(start, end int64) (pieces []piece) {
	d.pieces.AscendGreaterOrEqual(piece{end: start + 1}, func(found piece) bool {
		if found.start < end {
			pieces = append(pieces, found)
		}
		return found.start < end
	})
	return pieces
}

// PunchHole makes [start, end) read as zeros, and keeps the size.
func (d *Draft) PunchHole(start, end int64) {
	// Each change of a piece passes here.
	d.prefixMD5.recordChange(start)
	for _, overlapped := range d.listPieces(start, end) {
		d.pieces.Delete(overlapped)
		if overlapped.start < start {
			d.pieces.ReplaceOrInsert(overlapped.clipToRange(0, start))
		}
		if overlapped.end > end {
			d.pieces.ReplaceOrInsert(overlapped.clipToRange(end, math.MaxInt64))
		}
	}
}

// Truncate sets the size. Growth adds a hole.
func (d *Draft) Truncate(size int64) {
	d.PunchHole(size, math.MaxInt64)
	d.size = size
}

// setPiece joins only the pieces of a segment, so that each piece becomes one extent.
func (d *Draft) setPiece(added piece) {
	if d.open != nil && added.segment == d.open {
		d.open.recordRange(added.start, added.end)
	}
	if added.start < d.size {
		d.PunchHole(added.start, added.end)
	}
	if previous, isFound := d.pieces.Get(piece{end: added.start}); isFound && added.segment != nil && previous.isContinuedBy(added) {
		d.pieces.Delete(previous)
		added.start, added.sourceOffset = previous.start, previous.sourceOffset
	}
	d.pieces.ReplaceOrInsert(added)
	d.size = max(d.size, added.end)
}

// ShareRange sets length bytes at offset to those at sourceOffset of source, which is in the same allocation. It moves no data.
func (d *Draft) ShareRange(offset int64, source *Version, sourceOffset, length int64) {
	d.PunchHole(offset, offset+length)
	for shared := range source.scanParts(sourceOffset, sourceOffset+length) {
		if start := offset + shared.offset - sourceOffset; shared.data != nil || !shared.extent.IsHole() {
			d.setPiece(piece{start: start, end: start + shared.extent.Length, version: source, sourceOffset: shared.offset})
		}
	}
	d.size = max(d.size, offset+length)
}

// ReplacePrefix replaces the first length bytes by the content of base, and moves the remainder to its end.
func (d *Draft) ReplacePrefix(length int64, base *Version) {
	appended, distance, size := d.listPieces(length, d.size), base.size-length, d.size
	d.Truncate(0)
	d.ShareRange(0, base, 0, base.size)
	for _, moved := range appended {
		moved = moved.clipToRange(length, size)
		moved.start, moved.end = moved.start+distance, moved.end+distance
		d.setPiece(moved)
	}
	d.size = size + distance
}

// WaitForSpace precedes each write. It waits while the uploads are behind, and returns their error.
func (d *Draft) WaitForSpace(ctx context.Context) error {
	return d.waitForUploads(ctx, maxPendingUploads)
}

// WriteAt stores data at offset. After an error, any part of data may be stored.
func (d *Draft) WriteAt(data []byte, offset int64) error {
	d.prefixMD5.recordChange(offset)
	err := d.storeData(data, offset)
	if err == nil && !d.SkipsMD5 {
		d.prefixMD5.recordWrite(data, offset)
	}
	return err
}

func (d *Draft) storeData(data []byte, offset int64) error {
	end := offset + int64(len(data))
	// A program that rewrites one range many times, such as an index, then uploads it once.
	if found := d.listPieces(offset, end); len(found) == 1 && d.open != nil && found[0].segment == d.open {
		if rewritten := found[0].clipToRange(offset, end); rewritten.getLength() == int64(len(data)) {
			return d.open.spool.writeAt(data, rewritten.sourceOffset)
		}
	}
	d.writtenBytes += int64(len(data))
	return d.appendToSegments(data, offset, true)
}

func (d *Draft) appendToSegments(data []byte, offset int64, hasWrites bool) error {
	for len(data) > 0 {
		if d.open == nil {
			d.open = &segment{spool: &spool{space: d.space}}
		}
		capacity := getSegmentCapacity(d.sealedBytes)
		length := min(int64(len(data)), capacity-d.open.size)
		if err := d.open.spool.writeAt(data[:length], d.open.size); err != nil {
			return err
		}
		d.open.hasWrites = d.open.hasWrites || hasWrites
		d.setPiece(piece{start: offset, end: offset + length, segment: d.open, sourceOffset: d.open.size})
		if d.open.size += length; d.open.size == capacity {
			d.sortOpenSegment()
			d.sealSegment()
		}
		data, offset = data[length:], offset+length
	}
	return nil
}

// ReadAt fills output, which must end within the content.
func (d *Draft) ReadAt(ctx context.Context, output []byte, offset int64) (err error) {
	clear(output)
	end := offset + int64(len(output))
	pieces := d.listPieces(offset, end)
	for i := range pieces {
		if pieces[i] = pieces[i].clipToRange(offset, end); pieces[i].version != nil {
			pieces[i].version.Prefetch(pieces[i].sourceOffset, pieces[i].sourceOffset+pieces[i].getLength())
		}
	}
	for _, read := range pieces {
		if target := output[read.start-offset : read.end-offset]; read.segment != nil {
			err = read.segment.readAt(ctx, target, read.sourceOffset)
		} else {
			err = read.version.ReadAt(ctx, target, read.sourceOffset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Range is the bytes from Start to before End.
type Range struct{ Start, End int64 }

// DropStoredRanges turns each piece of a stored version into a hole, and returns those ranges.
func (d *Draft) DropStoredRanges() (dropped []Range) {
	for _, found := range d.listPieces(0, d.size) {
		if found.version != nil {
			d.pieces.Delete(found)
			dropped = appendRange(dropped, found)
		}
	}
	return dropped
}

// appendRange joins the range of added to the last one if they are adjacent.
func appendRange(ranges []Range, added piece) []Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == added.start {
		ranges[last].End = added.end
		return ranges
	}
	return append(ranges, Range{added.start, added.end})
}

// Export writes the bytes that need no member to output, at their offsets. It returns the other ranges, apart from holes.
func (d *Draft) Export(output io.WriterAt) (missing []Range, err error) {
	for _, exported := range d.listPieces(0, d.size) {
		if exported.segment == nil || exported.segment.spool == nil {
			missing = appendRange(missing, exported)
			continue
		}
		data := io.NewSectionReader(exported.segment.spool, exported.sourceOffset, exported.getLength())
		if _, err := io.Copy(io.NewOffsetWriter(output, exported.start), data); err != nil {
			return nil, err
		}
	}
	return missing, nil
}
