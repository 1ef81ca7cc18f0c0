package content

import (
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// Adjacent extents below shortExtentSize are joined once that removes minRemovedExtents, so a log stays fast to read.
	shortExtentSize   = 256 << 10
	minRemovedExtents = 64
	// A file may have baseExtentLimit extents, and one more for each bytesPerExtent, before longer ones are joined too.
	// Each save rewrites the whole list on every member, but joining long extents uploads their data again.
	baseExtentLimit = 4096
	bytesPerExtent  = 2 << 20
	// maxJoinedExtentSize is about the size of a segment, above which a rewrite removes no extent.
	maxJoinedExtentSize = 64 << 20
	rewriteBufferSize   = 8 * erasure.StripeSize
)

// compactPieces rewrites fragmented ranges, so that the number of extents stays bounded.
func (d *Draft) compactPieces(ctx context.Context) error {
	extentLimit := int(min(baseExtentLimit+d.size/bytesPerExtent, history.MaxExtents))
	for maxSize := int64(shortExtentSize); maxSize <= maxJoinedExtentSize; maxSize *= 4 {
		pieces := d.listPiecesAndHoles()
		ranges, removedCount := findFragmentedRanges(pieces, maxSize, len(pieces) > extentLimit)
		if len(pieces) <= extentLimit && (maxSize > shortExtentSize || removedCount < minRemovedExtents) {
			break
		}
		for _, fragmented := range ranges {
			if err := d.rewriteRange(ctx, fragmented.Start, fragmented.End); err != nil {
				return err
			}
		}
	}
	return nil
}

// findFragmentedRanges returns each series of several pieces below maxSize, and the number of extents that joining them removes.
func findFragmentedRanges(pieces []piece, maxSize int64, fillsHoles bool) (ranges []Range, removedCount int) {
	isShort := func(p piece) bool {
		return p.getLength() < maxSize && (fillsHoles || p.segment != nil || p.version != nil)
	}
	for i := 1; i < len(pieces); i++ {
		if !isShort(pieces[i-1]) || !isShort(pieces[i]) {
			continue
		}
		removedCount++
		if last := len(ranges) - 1; last >= 0 && ranges[last].End == pieces[i].start {
			ranges[last].End = pieces[i].end
		} else {
			ranges = append(ranges, Range{pieces[i-1].start, pieces[i].end})
		}
	}
	return ranges, removedCount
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
