//go:build linux

package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

const (
	// minDirectReadSize is the size from which a request costs less than the kernel's allocation of the pages.
	minDirectReadSize = 128 << 10
	// maxShortReadCount admits the reads of a header.
	maxShortReadCount = 8
	// maxProbedFrameBytes bounds the one frame of a directory that a program with short reads gets without the kernel's cache.
	maxProbedFrameBytes = 64 << 20
)

// supportsDirectIO is true since Linux 6.6. Before it, such a handle cannot be mapped, and its writes do not update cached pages.
func (f *fileSystem) supportsDirectIO() bool {
	return f.server.KernelSettings().Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

// chooseReadMode lets the first pass over a sequence of frames bypass the kernel's cache. The caller holds the mutex.
func (f *fileSystem) chooseReadMode(h *fileHandle, isNextFrame bool, out *fuse.OpenOut) {
	n := h.node
	isFirstPass := isNextFrame && !n.wasRead && !n.parent.hasShortReads && n.entry.size <= maxProbedFrameBytes
	h.isDirect = (isFirstPass || f.config.UsesDirectReads) && n.entry.size > erasure.StripeSize && !h.isWritable && f.supportsDirectIO()
	if n.wasRead = true; h.isDirect {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
}

// recordReadSize needs the mutex.
func (h *fileHandle) recordReadSize(size int) {
	if h.isDirect && size < minDirectReadSize {
		if h.shortReadCount++; h.shortReadCount > maxShortReadCount {
			h.node.parent.hasShortReads = true
		}
	}
}

// followAppends precedes a read at offset. Only for a cached read does the kernel ask for the size before it reports the end of the file.
func (f *fileSystem) followAppends(ctx context.Context, h *fileHandle, offset int64) error {
	var isAtEnd bool
	if f.runLocked(func() { isAtEnd = h.isDirect && offset >= h.node.getSize() }); !isAtEnd {
		return nil
	}
	return f.refreshIfExpired(ctx, h.node)
}
