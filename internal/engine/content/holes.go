package content

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A hole and the data after it are two extents, of which a file has at most history.MaxExtents.
const (
	// minHoleSize is the block of a local file system. A shorter hole counts as data once the file is fragmented.
	minHoleSize = 4 << 10
	// longHoleSize is the length from which a hole is never filled. Longer ones would take about as many segments as they save extents.
	longHoleSize = 16 << 20
	// MaxLongHoles limits those holes, and leaves the remaining extents for the boundaries of segments.
	MaxLongHoles = 24_000
	// spareExtentCount stays free after holes were filled, so that the next saves need not fill any.
	spareExtentCount = 1000
)

func (p piece) isHole() bool { return p.segment == nil && p.version == nil }

func countHoles(pieces []piece, minLength int64) (holeCount int) {
	for _, found := range pieces {
		if found.isHole() && found.getLength() >= minLength {
			holeCount++
		}
	}
	return holeCount
}

// fillShortestHoles does nothing within history.MaxExtents. Beyond it, it rewrites only as many holes as necessary,
// each with its two neighbors. None of the three has maxSize.
func (d *Draft) fillShortestHoles(ctx context.Context, maxSize int64) error {
	pieces := d.listPiecesAndHoles()
	for previousCount := len(pieces) + 1; len(pieces) > history.MaxExtents && len(pieces) < previousCount; {
		var candidates, ranges []Range
		for i := 1; i+1 < len(pieces); i++ {
			before, hole, after := pieces[i-1], pieces[i], pieces[i+1]
			if hole.isHole() && hole.getLength() < min(maxSize, longHoleSize) && max(before.getLength(), after.getLength()) < maxSize {
				candidates = append(candidates, Range{before.start, after.end})
			}
		}
		slices.SortStableFunc(candidates, func(a, b Range) int { return cmp.Compare(a.End-a.Start, b.End-b.Start) })
		candidates = candidates[:min(len(candidates), (len(pieces)-history.MaxExtents+spareExtentCount)/2)]
		sortRanges(candidates)
		for _, filled := range candidates {
			ranges = addOverlappingRange(ranges, filled)
		}
		if err := d.rewriteRanges(ctx, ranges); err != nil {
			return err
		}
		previousCount, pieces = len(pieces), d.listPiecesAndHoles()
	}
	return nil
}

func sortRanges(ranges []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
}

// CheckWrite precedes each write of length bytes at offset. It returns engine.ErrTooLarge if that would exceed MaxLongHoles,
// so that the writer learns of it before the save. The draft then remains valid.
func (d *Draft) CheckWrite(offset, length int64) error {
	if length == 0 || offset < longHoleSize || !d.addsLongHole(offset, offset+length) {
		return nil
	}
	if d.spareHoleCount <= 0 {
		d.spareHoleCount = MaxLongHoles - countHoles(d.listPiecesAndHoles(), longHoleSize)
	}
	if d.spareHoleCount <= 0 {
		return fmt.Errorf("%w: a write at offset %d would exceed the limit of %d holes of at least %d bytes in a file",
			engine.ErrTooLarge, offset, MaxLongHoles, longHoleSize)
	}
	d.spareHoleCount--
	return nil
}

// addsLongHole reports whether a write of [start, end) splits a long hole in two, or leaves a new one behind the previous end.
func (d *Draft) addsLongHole(start, end int64) bool {
	hole := Range{0, d.size}
	d.pieces.DescendLessOrEqual(piece{end: start}, func(before piece) bool {
		hole.Start = before.end
		return false
	})
	d.pieces.AscendGreaterOrEqual(piece{end: start + 1}, func(after piece) bool {
		hole.End = after.start
		return false
	})
	isNew := start > d.size && hole.End-hole.Start < longHoleSize
	return start-hole.Start >= longHoleSize && (isNew || hole.End-end >= longHoleSize)
}
