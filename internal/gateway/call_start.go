package gateway

import (
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A call begins with the first byte of its first attempt, and conflicts with every save since.
// The gateway remembers the start of a failed attempt, and leaves that of an interrupted one at the members, for other gateways.

const (
	// startMarkDelay is how long an attempt transfers content before it marks its start, which costs a version.
	startMarkDelay = time.Second
	// minFailedCallCount start times are always retained.
	minFailedCallCount = 32 << 10
)

type callID struct {
	requestID   cluster.UniqueID
	bucket, key string
}

// failedCalls has the start times of the calls that their SDKs may repeat.
type failedCalls struct {
	mutex      sync.Mutex
	startTimes recentMap[callID, time.Time]
}

// findStartTime returns when the call of r began, as far as this gateway knows.
func (c *failedCalls) findStartTime(r *request) time.Time {
	if r.attempt > 1 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if startTime, isFound := c.startTimes.findValue(callID{r.requestID, r.bucket, r.key}); isFound {
			return startTime
		}
	}
	return r.startTime
}

func (c *failedCalls) recordFailure(r *request) {
	if r.requestID.IsZero() {
		return
	}
	startTime := c.findStartTime(r)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startTimes.setValue(callID{r.requestID, strings.Clone(r.bucket), strings.Clone(r.key)}, startTime, minFailedCallCount)
}

// serveFromCallStart serves a write with the base version of its whole call.
func (h *handler) serveFromCallStart(r *request, route *route) error {
	if route.permission != writeBucket {
		return route.serve(h, r)
	}
	// ffmpeg would neither see a refusal nor repeat the write, so it counts from its last packet. An upload has its own start.
	if period := r.UncertainPeriod; period.Start.Before(period.End) && !r.isFromFFmpeg() && !r.hasParameter("uploadId") {
		begun, err := r.getHandle().BeginCall().BeginUncertainWrite(r.ctx, r.key, period.Start, period.End)
		if err != nil {
			return err
		}
		r.allocation, r.isStartUncertain = (*client.Allocation)(begun), true
	}
	if startTime := h.failedCalls.findStartTime(r); startTime.Before(r.startTime) {
		begun, err := r.getHandle().BeginCall().BackdateWrite(r.ctx, r.key, startTime)
		if err != nil {
			return err
		}
		r.allocation = (*client.Allocation)(begun)
	}
	// The other calls send no content, or have the start of their multipart upload.
	if r.requestID.IsZero() || (route.name != "PutObject" && route.name != "CopyObject") {
		return route.serve(h, r)
	}
	if r.attempt > 1 {
		begun, err := r.getHandle().BeginCall().BeginRepeatedWrite(r.ctx, r.key, r.requestID)
		if err != nil {
			return err
		}
		r.allocation = (*client.Allocation)(begun)
		return route.serve(h, r)
	}
	handle, key, requestID := r.getHandle(), r.key, r.requestID
	markStart := func() { handle.MarkCallStart(key, requestID) }
	r.startMarkTimer = time.AfterFunc(startMarkDelay, markStart)
	err := route.serve(h, r)
	if r.startMarkTimer.Stop() && err != nil && r.HasPeerClosed() {
		markStart()
	}
	return err
}
