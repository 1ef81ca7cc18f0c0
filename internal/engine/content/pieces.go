package content

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	maxPieceSize = blockSize / 2
	// maxPiecedBlocks covers 1 GiB. Random reads of a larger working set mostly stay pieces.
	maxPiecedBlocks = 4096
)

// shouldFetchPiece reports whether a short read is the first of its uncached blocks, and so fetches only its own bytes.
// The next read of such a block caches all of it. A blob's first block is exempt, because most reads of it continue.
func (c *Cache) shouldFetchPiece(source *Source, extent history.Extent) bool {
	if extent.Length > maxPieceSize || extent.Offset < blockSize {
		return false
	}
	first := blockKey{allocation: source.Allocation, blob: extent.Blob, offset: extent.Offset / blockSize * blockSize}
	last := first.withOffset((extent.Offset + extent.Length - 1) / blockSize * blockSize)
	if c.hasDiskBlock(first) || (last != first && c.hasDiskBlock(last)) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range [...]blockKey{first, last} {
		if c.blocks[key] != nil || c.piecedBlocks[key] {
			return false
		}
	}
	if len(c.piecedBlocks) >= maxPiecedBlocks {
		clear(c.piecedBlocks)
	}
	c.piecedBlocks[first], c.piecedBlocks[last] = true, true
	return true
}

func fetchPiece(ctx context.Context, source *Source, extent history.Extent, output []byte) error {
	data, err := wait.ForCallback(ctx, func(done func([]byte, error)) {
		go func() { done(source.Download(extent, extent)) }()
	})
	copy(output, data)
	return err
}
