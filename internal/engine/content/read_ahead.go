package content

import (
	"slices"
	"sync"
	"time"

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
	// maxStreamCount bounds the positions that are followed in one open file, such as the video and audio tracks of a clip.
	maxStreamCount = 8
	// maxIdleWait ends PrefetchWhenIdle on a link that is too slow for it to gain anything.
	maxIdleWait      = time.Second
	idlePollInterval = 2 * time.Millisecond
)

// ReadAhead detects the sequential reads of one open file. The zero value is ready, and it is safe for concurrent use.
//
// Only a read starts fetches, and only as many as the Source's Window admits. Nothing waits in a queue,
// so a seek or a close ends the read-ahead, apart from the bytes in transit.
type ReadAhead struct {
	mutex sync.Mutex
	// streams has the most recently used first.
	streams []readStream
}

type readStream struct {
	startOffset, nextOffset, sequentialBytes, requestedEnd int64
}

// selectStream returns the stream that a read at offset continues, or a new one.
func (r *ReadAhead) selectStream(offset int64) *readStream {
	selected := readStream{startOffset: offset, nextOffset: offset, requestedEnd: offset}
	index := slices.IndexFunc(r.streams, func(s readStream) bool {
		return max(offset-s.nextOffset, s.nextOffset-offset) <= maxReorderDistance
	})
	if index >= 0 {
		selected = r.streams[index]
	} else if index = min(len(r.streams), maxStreamCount-1); index == len(r.streams) {
		r.streams = append(r.streams, selected)
	}
	copy(r.streams[1:], r.streams[:index])
	r.streams[0] = selected
	return &r.streams[0]
}

// RecordRead prefetches what a sequential reader needs after the read of length bytes at offset.
func (r *ReadAhead) RecordRead(version *Version, offset, length int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s, source := r.selectStream(offset), &version.source
	s.nextOffset, s.sequentialBytes = max(s.nextOffset, offset+length), s.sequentialBytes+length
	if s.sequentialBytes < minSequentialBytes || source.Cache.isFullOfReadAhead() {
		return
	}
	// On a slow link, a stream wastes no more than it has read.
	distance := min(readAheadFactor*s.sequentialBytes, max(s.sequentialBytes, source.Window.GetSize()), maxReadAhead)
	if !source.Cache.HasSpaceForReadAhead() {
		distance = erasure.StripeSize
	}
	// Whole stripes need the fewest requests, and no second fetch while a member is down.
	end := min((s.nextOffset+distance)/erasure.StripeSize*erasure.StripeSize, version.size)
	// A stream gets the stripe that it is reading even if other readers fill the window.
	for s.requestedEnd = max(s.requestedEnd, offset); s.requestedEnd < end && (s.requestedEnd < s.nextOffset || source.Window.HasCapacity()); {
		s.requestedEnd = version.prefetchStripe(s.requestedEnd, s.startOffset)
	}
}

// PrefetchWhenIdle fetches the first size bytes with the capacity that reads leave. It returns once the last fetch
// has started, or false after maxIdleWait. It polls, so that a read which finds capacity comes first.
func (v *Version) PrefetchWhenIdle(size int64) bool {
	deadline := time.Now().Add(maxIdleWait)
	for offset := int64(0); offset < min(size, v.size); offset = v.prefetchStripe(offset, 0) {
		for !v.source.Window.HasCapacity() {
			if time.Now().After(deadline) {
				return false
			}
			time.Sleep(idlePollInterval)
		}
	}
	return true
}
