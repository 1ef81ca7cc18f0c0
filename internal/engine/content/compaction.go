package content

import (
	"context"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// Adjacent extents below shortExtentSize are joined once that removes minRemovedExtents, so a log stays fast to read.
	shortExtentSize   = 256 << 10
	minRemovedExtents = 64
	// A file may have baseExtentLimit extents, one more for each bytesPerExtent, and two for each hole,
	// before longer ones are joined too.
	// Each save rewrites the whole list on every member, but joining long extents uploads their data again.
	baseExtentLimit = 4096
	bytesPerExtent  = 2 << 20
	// maxJoinedExtentSize is about the size of a segment, above which a rewrite removes no extent.
	maxJoinedExtentSize = 64 << 20
	rewriteBufferSize   = 8 * erasure.StripeSize
)

// compactPieces rewrites fragmented ranges, so that the number of extents stays bounded.
func (d *Draft) compactPieces(ctx context.Context) error {
	extentLimit := int(baseExtentLimit + d.size/bytesPerExtent)
	for maxSize := int64(shortExtentSize); maxSize <= maxJoinedExtentSize; maxSize *= 4 {
		pieces := d.listPiecesAndHoles()
		isFragmented := len(pieces)-2*countHoles(pieces, minHoleSize) > extentLimit || len(pieces) > history.MaxExtents
		ranges, removedCount := findFragmentedRanges(pieces, maxSize, isFragmented)
		if !isFragmented && (maxSize > shortExtentSize || removedCount < minRemovedExtents) {
			return nil
		}
		if err := d.rewriteRanges(ctx, ranges); err != nil {
			return err
		}
		if err := d.fillShortestHoles(ctx, maxSize); err != nil {
			return err
		}
	}
	if extentCount := len(d.listPiecesAndHoles()); extentCount > history.MaxExtents {
		return fmt.Errorf("%w: the file would have %d extents, and the limit is %d", engine.ErrTooLarge, extentCount, history.MaxExtents)
	}
	return nil
}

// findFragmentedRanges returns each series of several pieces below maxSize, and the number of extents that joining them removes.
// With fillsHoles, a series includes the holes below minHoleSize.
func findFragmentedRanges(pieces []piece, maxSize int64, fillsHoles bool) (ranges []Range, removedCount int) {
	isShort := func(p piece) bool {
		return p.getLength() < maxSize && (!p.isHole() || fillsHoles && p.getLength() < minHoleSize)
	}
	for i := 1; i < len(pieces); i++ {
		if isShort(pieces[i-1]) && isShort(pieces[i]) {
			ranges, removedCount = addOverlappingRange(ranges, Range{pieces[i-1].start, pieces[i].end}), removedCount+1
		}
	}
	return ranges, removedCount
}

// addOverlappingRange joins added to the last of ranges if they overlap.
func addOverlappingRange(ranges []Range, added Range) []Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End > added.Start {
		ranges[last].End = added.End
		return ranges
	}
	return append(ranges, added)
}

// listPiecesAndHoles covers the whole content. A hole is a piece with neither a segment nor a version.
func (d *Draft) listPiecesAndHoles() (pieces []piece) {
	var end int64
	for _, found := range d.listPieces(0, d.size) {
		if found.start > end {
			pieces = append(pieces, piece{start: end, end: found.start})
		}
		pieces, end = append(pieces, found), found.end
	}
	if end < d.size {
		pieces = append(pieces, piece{start: end, end: d.size})
	}
	return pieces
}

func (d *Draft) rewriteRanges(ctx context.Context, ranges []Range) error {
	for _, rewritten := range ranges {
		if err := d.rewriteRange(ctx, rewritten.Start, rewritten.End); err != nil {
			return err
		}
	}
	return nil
}

// rewriteRange copies [start, end) to the draft's segments, in order.
func (d *Draft) rewriteRange(ctx context.Context, start, end int64) error {
	buffer := make([]byte, min(end-start, rewriteBufferSize))
	for ; start < end; start += rewriteBufferSize {
		data := buffer[:min(end-start, rewriteBufferSize)]
		if err := d.ReadAt(ctx, data, start); err != nil {
			return err
		}
		if err := d.WaitForSpace(ctx); err != nil {
			return err
		}
		copied := d.listPieces(start, start+int64(len(data)))
		hasWrites := slices.ContainsFunc(copied, func(p piece) bool { return p.segment != nil && p.segment.hasWrites })
		if err := d.appendToSegments(data, start, hasWrites); err != nil {
			return err
		}
	}
	return nil
}
