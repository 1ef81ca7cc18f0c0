package content

import (
	"cmp"
	"io"
	"slices"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
)

// recordRange follows each new piece of the open segment s.
func (s *segment) recordRange(start, end int64) {
	if last := len(s.ranges) - 1; last >= 0 && s.ranges[last].End == start {
		s.ranges[last].End = end
	} else {
		s.ranges = append(s.ranges, Range{start, end})
	}
}

// sortOpenSegment puts the bytes of a full segment with many short, unordered writes in the order of the file.
// The save joins such pieces, and may have to download them for that. It then needs each block once, and not once for each piece.
func (d *Draft) sortOpenSegment() {
	s := d.open
	isSorted := slices.IsSortedFunc(s.ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	if isSorted || int64(len(s.ranges))*shortExtentSize <= s.size {
		return
	}
	sortRanges(s.ranges)
	var pieces []piece
	for _, written := range s.ranges {
		for _, found := range d.listPieces(written.Start, written.End) {
			if found.segment == s && (len(pieces) == 0 || found.end > pieces[len(pieces)-1].end) {
				pieces = append(pieces, found)
			}
		}
	}
	sorted, buffer := &spool{space: d.space}, bufferpool.Acquire(pageSize)
	defer bufferpool.Release(buffer)
	var size int64
	for i := range pieces {
		data := io.NewSectionReader(s.spool, pieces[i].sourceOffset, pieces[i].getLength())
		if _, err := io.CopyBuffer(io.NewOffsetWriter(sorted, size), data, buffer); err != nil {
			// The segment is valid in any order, so a full cache disk must not fail the write.
			sorted.releaseSpace()
			return
		}
		pieces[i].sourceOffset, size = size, size+pieces[i].getLength()
	}
	s.releaseSpool()
	s.spool, s.size = sorted, size
	for _, moved := range pieces {
		d.setPiece(moved)
	}
}
