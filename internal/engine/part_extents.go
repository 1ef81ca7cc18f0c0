package engine

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// reservedExtentsPerPart of an upload's history.MaxExtents stay free for each part number that is unused.
	reservedExtentsPerPart = 3
	// maxRewrittenPartSize is S3's limit on a part. A larger copy never moves data.
	maxRewrittenPartSize = 5 << 30
	maxBlobSize          = staging.MaxBlobStripes * erasure.StripeSize
)

// ShouldRewritePart reports whether a ChangeCopyPart would use extents that the upload's further parts may need.
// The caller then stores the range as new blobs. Concurrent copies can overdraw the reserve, which is thrice what small parts need.
func (c Call) ShouldRewritePart(ctx context.Context, partCopy *history.Change) (bool, error) {
	query := history.Query{Kind: history.QueryFile, Path: partCopy.Source, HasRange: true, Offset: partCopy.Offset, Length: partCopy.Length}
	if partCopy.Length == history.ToEnd {
		query.Length = history.MaxFileSize
	}
	answer, err := c.RunQuery(ctx, query)
	if answer == nil {
		return false, err
	}
	// The commit reports an absent source, or its failed condition.
	source := answer.File
	if source == nil {
		return false, nil
	}
	// A range of an uploaded file has at most two extents beyond its whole blobs.
	length := min(query.Length, source.Size-query.Offset)
	if len(source.Extents) <= max(reservedExtentsPerPart, int(length/maxBlobSize)+2) || length > maxRewrittenPartSize {
		return false, nil
	}
	_, parts, err := c.readParts(ctx, partCopy.Path, partCopy.Upload)
	if err != nil {
		return false, err
	}
	parts[partCopy.PartNumber] = *source
	extentCount, remainingBytes := 0, int64(history.MaxFileSize)
	for number := range parts {
		for _, extent := range parts[number].Extents {
			extentCount, remainingBytes = extentCount+1, remainingBytes-extent.Length
		}
	}
	return extentCount+countReservedExtents(history.MaxParts-len(parts), remainingBytes) > history.MaxExtents, nil
}

// countReservedExtents returns what partCount further parts with up to byteCount bytes in all may need.
func countReservedExtents(partCount int, byteCount int64) int {
	byteCount = min(byteCount, int64(partCount)*maxRewrittenPartSize)
	return max(reservedExtentsPerPart*partCount, partCount+int(byteCount/maxBlobSize))
}

// readParts returns an upload, and its parts by number.
func (c Call) readParts(ctx context.Context, path string, id cluster.UniqueID) (*history.Upload, map[uint32]history.File, error) {
	query, parts := history.Query{Kind: history.QueryParts, Path: path, Upload: id, WithExtents: true}, map[uint32]history.File{}
	for {
		answer, err := c.RunQuery(ctx, query)
		if err != nil {
			return nil, nil, err
		}
		for _, part := range answer.Parts {
			parts[part.Number], query.AfterPart = part.File, part.Number
		}
		if !answer.Truncated {
			return answer.Upload, parts, nil
		}
	}
}
