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
	// minEndedCallCount start times of failed attempts are always retained, and as many of handed-over and of applied ones.
	minEndedCallCount = 128 << 10
)

// callStart is the start of the earliest known attempt of a call. The zero value means unknown.
type callStart struct {
	time           time.Time
	isFirstAttempt bool
}

func mergeCallStarts(first, second callStart) callStart {
	if first.time.IsZero() || (!second.time.IsZero() && second.time.Before(first.time)) {
		first.time = second.time
	}
	return callStart{first.time, first.isFirstAttempt || second.isFirstAttempt}
}

// mergeReusedCallStarts is mergeCallStarts for an ID that several calls may have had.
// Each first attempt begins a new call, as it does within one gateway.
func mergeReusedCallStarts(first, second callStart) callStart {
	if first.isFirstAttempt && second.isFirstAttempt {
		if first.time.After(second.time) {
			return first
		}
		return second
	}
	return mergeCallStarts(first, second)
}

type failedCall struct {
	start       callStart
	failureTime time.Time
}

// openCalls has the starts of the calls that their SDKs may repeat, by getCallID.
type openCalls struct {
	mutex   sync.Mutex
	running map[cluster.UniqueID]callStart
	failed  recentMap[cluster.UniqueID, failedCall]
	// handedOver is separate from failed, so that a large handover evicts no attempt of this gateway.
	handedOver recentMap[cluster.UniqueID, failedCall]
	// applied matters if the members have lost the result, as with its bucket.
	applied recentMap[cluster.UniqueID, callStart]
}

func (r *request) getCallID() cluster.UniqueID {
	id := r.requestID
	id.Sequence ^= xxh3.HashStringSeed(r.key, xxh3.HashString(r.bucket))
	return id
}

// findStart returns when the call began, as far as this gateway knows.
func (c *openCalls) findStart(id cluster.UniqueID) callStart {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failed, _ := c.failed.findValue(id)
	appliedStart, _ := c.applied.findValue(id)
	handedOver, _ := c.handedOver.findValue(id)
	return mergeCallStarts(mergeCallStarts(failed.start, handedOver.start), mergeCallStarts(appliedStart, c.running[id]))
}

// beginAttempt sets r.callStart. endAttempt must follow.
func (c *openCalls) beginAttempt(r *request) {
	id := r.getCallID()
	if r.callStart = (callStart{r.startTime, r.attempt == 1}); r.attempt > 1 {
		r.callStart = mergeCallStarts(c.findStart(id), r.callStart)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running[id] = mergeCallStarts(c.running[id], r.callStart)
}

func (c *openCalls) endAttempt(r *request, hasFailed bool) {
	id := r.getCallID()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.running, id)
	if hasFailed {
		// A concurrent attempt may have failed meanwhile. A first one may be a new call with a reused ID.
		if failed, _ := c.failed.findValue(id); r.attempt > 1 {
			handedOver, _ := c.handedOver.findValue(id)
			r.callStart = mergeCallStarts(mergeCallStarts(failed.start, handedOver.start), r.callStart)
		}
		c.handedOver.deleteValue(id)
		c.failed.setValue(id, failedCall{r.callStart, time.Now()}, minEndedCallCount)
	} else if !r.mayReuseID() {
		c.applied.setValue(id, r.callStart, minEndedCallCount)
	}
}

// backdateRepetition makes r begin with the earliest attempt that any gateway remembers.
func (h *handler) backdateRepetition(r *request) error {
	call := r.getHandle().BeginCall()
	expectedIDs, askedAt := h.crashes.listExpectedIDs(), time.Now()
	answers := call.FetchClientWrites(r.ctx, r.getCallID())
	h.crashes.recordRestarts(askedAt, answers)
	// A gateway that no longer answers may have handed the attempt over since beginAttempt.
	r.callStart = mergeCallStarts(h.openCalls.findStart(r.getCallID()), r.callStart)
	merge := mergeCallStarts
	if r.mayReuseID() {
		merge = mergeReusedCallStarts
	}
	for _, attempt := range answers {
		r.callStart = merge(callStart{attempt.StartTime, attempt.IsFirstAttempt}, r.callStart)
	}
	r.isFirstAttemptLost = !r.callStart.isFirstAttempt && h.gatewayLosses.mayHaveLostAttempt(r.callStart.time, answers)
	r.isAfterCrash = !r.callStart.isFirstAttempt && h.crashes.hasCrashEvidence(expectedIDs, answers)
	if !r.callStart.time.Before(r.startTime) {
		return nil
	}
	// A start that was handed over during a pause is late, and must not shorten the protected period.
	if r.isStartUncertain && !r.callStart.isFirstAttempt && r.callStart.time.After(r.UncertainPeriod.Start) {
		return nil
	}
	begun, err := call.BackdateWrite(r.ctx, r.key, r.callStart.time)
	if err == nil {
		r.allocation = (*client.Allocation)(begun)
	}
	return err
}

// serveFromCallStart serves a write with the base version of its whole call.
func (h *handler) serveFromCallStart(r *request, route *route) error {
	if route.permission != writeBucket && route.permission != writeListedKeys {
		return route.serve(h, r)
	}
	// ffmpeg would neither see a refusal nor repeat the write, so it counts from its connection or its last packet.
	// An upload has its own start.
	if period := r.UncertainPeriod; period.Start.Before(period.End) && !r.isFromFFmpeg() && !r.hasParameter("uploadId") {
		begun, err := r.getHandle().BeginCall().BeginUncertainWrite(r.ctx, r.key, period.Start, period.End)
		if err != nil {
			return err
		}
		r.allocation, r.isStartUncertain = (*client.Allocation)(begun), true
	}
	if r.attempt > 1 && !r.requestID.IsZero() && !r.hasParameter("uploadId") {
		if err := h.backdateRepetition(r); err != nil {
			return err
		}
	}
	// The other calls send no content, or have the start of their multipart upload.
	usesMarks := !r.requestID.IsZero() && (route.name == "PutObject" || route.name == "CopyObject")
	if usesMarks && r.attempt > 1 {
		begun, err := r.getHandle().BeginCall().BeginRepeatedWrite(r.ctx, r.key, r.requestID)
		if err != nil {
			return err
		}
		r.allocation = (*client.Allocation)(begun)
	}
	// DeleteObjects protects each of its keys.
	if r.key != "" {
		protected, err := r.protectRecentSave(r.key)
		if err != nil {
			return err
		}
		r.allocation = protected
	}
	if !usesMarks || r.attempt > 1 {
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
