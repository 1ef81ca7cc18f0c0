package content

import (
	"sync"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

const (
	maxReadAhead = 16 * erasure.StripeSize
	// maxReorderDistance is how far the kernel's concurrent requests for one sequential reader may be out of order.
	maxReorderDistance = 1 << 20
	// minSequentialBytes exceeds what the kernel requests for a program that reads only a header.
	minSequentialBytes = 192 << 10
	// readAheadFactor is the ratio of the read-ahead to the bytes that were read in sequence.
	readAheadFactor = 16
)

// ReadAhead detects the sequential reads of one open file. The zero value is ready, and it is safe for concurrent use.
type ReadAhead struct {
	mutex                                     sync.Mutex
	nextOffset, sequentialBytes, requestedEnd int64
}

// RecordRead prefetches what a sequential reader needs after the read of length bytes at offset.
func (r *ReadAhead) RecordRead(version *Version, offset, length int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if offset < r.nextOffset-maxReorderDistance || offset > r.nextOffset+maxReorderDistance {
		r.nextOffset, r.sequentialBytes, r.requestedEnd = offset, 0, offset
	}
	r.nextOffset, r.sequentialBytes = max(r.nextOffset, offset+length), r.sequentialBytes+length
	if r.sequentialBytes < minSequentialBytes || version.source.Cache.isFullOfReadAhead() {
		return
	}
	window := min(readAheadFactor*r.sequentialBytes, maxReadAhead)
	if !version.source.Cache.HasSpaceForReadAhead() {
		window = erasure.StripeSize
	}
	// Whole stripes need the fewest requests, and no second fetch while a member is down.
	if end := (r.nextOffset + window) / erasure.StripeSize * erasure.StripeSize; end > r.requestedEnd {
		version.Prefetch(max(r.requestedEnd, offset), end)
		r.requestedEnd = end
	}
}
