package transfer

import (
	"math"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

// targetQueueDelay is about how long read-ahead may delay a demanded fetch. Bytes that were requested cannot be recalled
// from the members' sockets, so only a bound on them keeps a seek quick: journal/read-ahead.md.
const targetQueueDelay = 100 * time.Millisecond

// Window bounds the bytes in transit to what the link delivers in its least latency plus targetQueueDelay.
// It is safe for concurrent use. A nil Window bounds nothing.
type Window struct {
	mutex                              sync.Mutex
	size, pendingBytes, deliveredBytes int64
	// minLatency is 0 before the first delivery.
	minLatency time.Duration
}

// WindowFetch is the state of a Window at the start of one fetch.
type WindowFetch struct {
	size, pendingBytes, deliveredBytes int64
	startedAt                          time.Duration
}

// NewWindow returns a window of initialSize bytes.
func NewWindow(initialSize int64) *Window { return &Window{size: initialSize} }

// HasCapacity reports whether read-ahead may start another fetch. Two stripes always fit, or the link would idle between them.
func (w *Window) HasCapacity() bool {
	if w == nil {
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pendingBytes < w.size || w.pendingBytes <= erasure.StripeSize
}

// GetSize returns the bytes that cost a later seek no more than targetQueueDelay.
func (w *Window) GetSize() int64 {
	if w == nil {
		return math.MaxInt64
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size
}

// BeginFetch counts size bytes as in transit from the elapsed time now until EndFetch.
func (w *Window) BeginFetch(size int64, now time.Duration) WindowFetch {
	if w == nil {
		return WindowFetch{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes += size
	return WindowFetch{size: size, pendingBytes: w.pendingBytes, deliveredBytes: w.deliveredBytes, startedAt: now}
}

// EndFetch adapts the window to the rate during a fetch that has delivered its bytes.
func (w *Window) EndFetch(fetch WindowFetch, isDelivered bool, now time.Duration) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes -= fetch.size
	if !isDelivered {
		return
	}
	w.deliveredBytes += fetch.size
	latency := max(now-fetch.startedAt, time.Microsecond)
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	// Bytes that were requested later overtook this fetch, and did not cause its latency.
	target, byteCount := w.minLatency+targetQueueDelay, min(w.deliveredBytes-fetch.deliveredBytes, fetch.pendingBytes)
	sample := int64(float64(byteCount) * float64(target) / float64(latency))
	if latency > target {
		w.size = min(w.size, (min(w.size, fetch.pendingBytes)+sample)/2)
	} else {
		// A reader that has asked for little shows only a lower bound of the rate.
		w.size = max(w.size, sample)
	}
}
