package transfer

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// stallTimeout bounds how long a receiver that takes nothing keeps the read-ahead. Half of it may suffice to lose it.
	stallTimeout = 500 * time.Millisecond
	// After a stall, a download fetches stalledShardCount shards at a time until it has delivered stallRecoveryBytes without another.
	// That exceeds what socket buffers take at once, so a slow receiver does not fetch and drop read-ahead repeatedly.
	stalledShardCount  = 2
	stallRecoveryBytes = 4 * erasure.StripeSize
)

// armStallTimer requires mutex.
func (d *Download) armStallTimer() {
	if d.stallTimer == nil {
		d.stallTimer = d.env.Clock.AfterFunc(stallTimeout/2, d.checkProgress)
	}
}

func (d *Download) checkProgress() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stallTimer = nil
	switch {
	case d.current == nil: // The download is closed or waits for a fetch, whose end arms the timer again.
	case d.hasProgress:
		d.hasProgress = false
		d.armStallTimer()
	default:
		d.dropReadAhead()
	}
}

// dropReadAhead makes all bytes that ReadSegment has not returned unrequested again.
// The receiver still uses one buffer of the current segment, so none of those is recycled.
func (d *Download) dropReadAhead() {
	var dropped []sequentialExtent
	unreadCount := 0
	for _, data := range d.current.unread {
		unreadCount += len(data)
	}
	if unreadCount > 0 {
		dropped = append(dropped, d.current.makeExtent(d.current.end-unreadCount))
	}
	for _, s := range d.inFlight {
		dropped = append(dropped, s.makeExtent(s.start))
	}
	d.unrequested = append(dropped, d.unrequested...)
	d.current.releaseCount()
	d.current, d.recoveryBytes = nil, stallRecoveryBytes
	d.releaseReadAhead()
}

// makeExtent returns the bytes of s from start, which counts within the stripe.
func (s *segment) makeExtent(start int) sequentialExtent {
	offset := int64(s.stripe)*erasure.StripeSize + int64(start)
	return sequentialExtent{history.Extent{Blob: s.blob, Offset: offset, Length: int64(s.end - start)}, s.sequence}
}
