package content

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/transfer"
)

// maxDownloadBytes bounds the content in transit, each byte of which takes about three of buffers. It is twice one reader's read-ahead.
const maxDownloadBytes = 2 * maxReadAhead

// initialWindowSize applies until the first download has shown the link's rate.
const initialWindowSize = 2 * erasure.StripeSize

// DownloadLimit bounds the read-ahead in transit, and the memory of the concurrent downloads from one allocation.
// It is safe for concurrent use.
type DownloadLimit struct {
	bytes  *semaphore.Weighted
	window *transfer.Window
}

// NewDownloadLimit returns a limit without downloads.
func NewDownloadLimit() *DownloadLimit {
	return &DownloadLimit{bytes: semaphore.NewWeighted(maxDownloadBytes), window: transfer.NewWindow(initialWindowSize)}
}

func (l *DownloadLimit) getWindow() *transfer.Window {
	if l == nil {
		return nil
	}
	return l.window
}

// runDownload makes one attempt to download size bytes, once it has its turn. A nil limit makes none wait.
// Each repetition waits again, so the readers of an unavailable file do not block the others.
func (l *DownloadLimit) runDownload(ctx context.Context, size int64, attempt func() ([]byte, error)) ([]byte, error) {
	if l != nil {
		size = min(size, maxDownloadBytes)
		if err := l.bytes.Acquire(ctx, size); err != nil {
			return nil, err
		}
		defer l.bytes.Release(size)
	}
	return attempt()
}
