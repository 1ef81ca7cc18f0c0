package http1

import (
	"context"
	"sync"
	"time"
)

const (
	pauseCheckInterval = 50 * time.Millisecond
	minPauseDuration   = 200 * time.Millisecond
	// maxArrivalError exceeds a kernel tick, within which an arrival time is that of its measurement.
	maxArrivalError = 50 * time.Millisecond
	// minContinueWait is the 1 s for which botocore, curl and the SDK for Go await "100 Continue", less the error of an arrival time.
	minContinueWait = time.Second - maxArrivalError
)

// pauseDetector finds the last period of at least minPauseDuration in which the process did not run. Adjacent ones count as one.
type pauseDetector struct {
	mutex                 sync.Mutex
	checkedAt, start, end time.Time
}

func (d *pauseDetector) watchProcess(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(pauseCheckInterval) {
		d.findLastPause()
	}
}

func (d *pauseDetector) findLastPause() (start, end time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.checkedAt.IsZero() && now.Sub(d.checkedAt) >= minPauseDuration {
		if d.checkedAt.Sub(d.end) >= minPauseDuration {
			d.start = d.checkedAt
		}
		d.end = now
	}
	d.checkedAt = now
	return d.start, d.end
}

// findHeaderArrival corrects the kernel's arrival time, which is that of the last unread packet, if that has arrived during a pause.
func (c *connection) findHeaderArrival() time.Time {
	arrivalTime := c.socket.TakeArrivalTime()
	awaitsContinue, isTLS := c.request.expectsContinue && c.request.ContentLength != 0, c.server.TLS != nil
	if !awaitsContinue && !isTLS {
		return arrivalTime
	}
	start, end := c.server.pauses.findLastPause()
	if arrivalTime.Before(start) || arrivalTime.After(end.Add(maxArrivalError)) {
		return arrivalTime
	}
	// That packet may be the alert of a client that has given up, so the request counts from the earliest possible time.
	if isTLS && c.socket.HasPeerClosed() {
		if c.idleTime.After(start) && c.idleTime.Before(start.Add(minPauseDuration)) { // A later one can follow the pause.
			return c.idleTime
		}
		return start
	}
	// A body that nobody has asked for shows that its client has sent the header earlier, and has stopped waiting for "100 Continue".
	if headerTime := arrivalTime.Add(-minContinueWait); awaitsContinue && headerTime.After(start) && c.hasUnreadInput() {
		return headerTime
	}
	return arrivalTime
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
