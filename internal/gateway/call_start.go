package gateway

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A call begins with the first byte of its first attempt, and conflicts with every save since. Each gateway remembers the start of
// its attempts, and a repetition asks them all. The start of a long or interrupted attempt is also left at the members,
// because its gateway may be gone.

const (
	// startMarkDelay is how long an attempt transfers content before it marks its start, which costs a version.
	startMarkDelay = time.Second
	// minEndedCallCount start times of failed attempts are always retained, and as many of applied ones.
	minEndedCallCount = 128 << 10
)

// openCalls has the start times of the calls that their SDKs may repeat, by getCallID.
type openCalls struct {
	mutex   sync.Mutex
	running map[cluster.UniqueID]time.Time
	failed  recentMap[cluster.UniqueID, time.Time]
	// applied matters if the members have lost the result, as with its bucket.
	applied recentMap[cluster.UniqueID, time.Time]
}

func (r *request) getCallID() cluster.UniqueID {
	id := r.requestID
	id.Sequence ^= xxh3.HashStringSeed(r.key, xxh3.HashString(r.bucket))
	return id
}

// getEarlierTime takes a zero time for unknown.
func getEarlierTime(first, second time.Time) time.Time {
	if first.IsZero() || (!second.IsZero() && second.Before(first)) {
		return second
	}
	return first
}

// findStartTime returns when the call began, as far as this gateway knows, or zero.
func (c *openCalls) findStartTime(id cluster.UniqueID) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failedStart, _ := c.failed.findValue(id)
	appliedStart, _ := c.applied.findValue(id)
	return getEarlierTime(getEarlierTime(failedStart, appliedStart), c.running[id])
}

// beginAttempt sets r.callStartTime. endAttempt must follow.
func (c *openCalls) beginAttempt(r *request) {
	id := r.getCallID()
	if r.callStartTime = r.startTime; r.attempt > 1 {
		r.callStartTime = getEarlierTime(c.findStartTime(id), r.startTime)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running[id] = getEarlierTime(c.running[id], r.callStartTime)
}

func (c *openCalls) endAttempt(r *request, hasFailed bool) {
	id := r.getCallID()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.running, id)
	if hasFailed {
		// A concurrent attempt may have failed meanwhile. A first one may be a new call with a reused ID.
		if startTime, _ := c.failed.findValue(id); r.attempt > 1 {
			r.callStartTime = getEarlierTime(startTime, r.callStartTime)
		}
		c.failed.setValue(id, r.callStartTime, minEndedCallCount)
	} else if !r.mayReuseID() {
		c.applied.setValue(id, r.callStartTime, minEndedCallCount)
	}
}

// backdateRepetition makes r begin with the earliest attempt that any gateway remembers.
func (r *request) backdateRepetition() error {
	call := r.getHandle().BeginCall()
	for _, attempt := range call.FetchClientWrites(r.ctx, r.getCallID()) {
		r.callStartTime = getEarlierTime(attempt.StartTime, r.callStartTime)
	}
	if !r.callStartTime.Before(r.startTime) {
		return nil
	}
	begun, err := call.BackdateWrite(r.ctx, r.key, r.callStartTime)
	if err == nil {
		r.allocation = (*client.Allocation)(begun)
	}
	return err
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
	if r.attempt > 1 && !r.requestID.IsZero() && !r.hasParameter("uploadId") {
		if err := r.backdateRepetition(); err != nil {
			return err
		}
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
