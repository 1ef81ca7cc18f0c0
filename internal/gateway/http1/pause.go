package http1

import (
	"context"
	"sync"
	"time"
)

const (
	pauseCheckInterval = 100 * time.Millisecond
	minPauseDuration   = 500 * time.Millisecond
	// maxArrivalError exceeds a kernel tick, within which an arrival time is that of its measurement.
	maxArrivalError = 50 * time.Millisecond
	// minContinueWait is the 1 s for which botocore, curl and the SDK for Go await "100 Continue", less the error of an arrival time.
	minContinueWait = time.Second - maxArrivalError
)

// pauseDetector finds the last period of at least minPauseDuration in which the process did not run.
type pauseDetector struct {
	mutex                 sync.Mutex
	checkedAt, start, end time.Time
}

func (d *pauseDetector) watchProcess(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(pauseCheckInterval) {
		d.findLastPause()
	}
}

// findLastPause also records that the process runs now.
func (d *pauseDetector) findLastPause() (start, end time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.checkedAt.IsZero() && now.Sub(d.checkedAt) >= minPauseDuration {
		// A short run between two pauses may have left requests unread.
		if d.checkedAt.Sub(d.end) >= maxArrivalError {
			d.start = d.checkedAt
		}
		d.end = now
	}
	d.checkedAt = now
	return d.start, d.end
}

// Period is the span of time in which a request may have begun. The zero value is empty.
type Period struct {
	Start, End time.Time
	// ConnectTime, unless it is zero, is when the client opened a connection for only this request, well before End.
	ConnectTime time.Time
}

// findHeaderArrival returns the latest time at which the request's first byte can have arrived. The kernel has only the time of
// the last unread packet, so after several packets the first byte may also have arrived at any earlier time of a pause.
func (c *connection) findHeaderArrival() (arrivalTime time.Time, uncertain Period) {
	arrival := c.socket.TakeArrival()
	// A pipelined request has waited in the buffer.
	if readTime := c.socket.GetLastReadTime(); !readTime.IsZero() && readTime.Before(arrival.Time) {
		arrival.Time = readTime
	}
	if arrivalTime = arrival.Time; !arrival.HasEarlierPackets {
		return arrivalTime, Period{}
	}
	start, end := c.server.pauses.findLastPause()
	if arrivalTime.Before(start) || arrivalTime.After(end.Add(maxArrivalError)) {
		return arrivalTime, Period{}
	}
	// A body that nobody has asked for shows that its client has sent the header earlier, and has stopped waiting for "100 Continue".
	headerTime := arrivalTime.Add(-minContinueWait)
	if c.request.expectsContinue && c.request.ContentLength != 0 && headerTime.After(start) && c.hasUnreadInput() {
		arrivalTime = headerTime
	}
	if arrivalTime.Before(end) {
		end = arrivalTime
	}
	uncertain = Period{Start: start, End: end}
	if c.request.isLast && arrival.ConnectTime.After(start.Add(-maxArrivalError)) && end.Sub(arrival.ConnectTime) > maxArrivalError {
		uncertain.ConnectTime = arrival.ConnectTime
	}
	return arrivalTime, uncertain
}

func (c *connection) hasUnreadInput() bool {
	// After a deadline, a read fails even if data has arrived.
	_ = c.socket.SetReadDeadline(time.Time{}) // the read reports a closed socket
	var err error
	c.socket.ReadWithoutWaiting(func() { _, err = c.reader.Peek(1) })
	c.progressTime = time.Time{}
	c.extendDeadline()
	return err == nil
}
