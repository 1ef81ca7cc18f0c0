package http1

import (
	"context"
	"sync"
	"time"
)

const (
	pauseCheckInterval = 250 * time.Millisecond
	// maxArrivalError exceeds a kernel tick, within which an arrival time is that of its measurement.
	maxArrivalError = 50 * time.Millisecond
	// minContinueWait is the 1 s for which botocore, curl and the SDK for Go await "100 Continue", less the error of an arrival time.
	minContinueWait = time.Second - maxArrivalError
	// bodyPeekTimeout only has to outlast the read of data that has arrived.
	bodyPeekTimeout = 20 * time.Millisecond
)

// pauseDetector finds the last period of at least minContinueWait in which the process did not run.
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
	if !d.checkedAt.IsZero() && now.Sub(d.checkedAt) >= minContinueWait {
		d.start, d.end = d.checkedAt, now
	}
	d.checkedAt = now
	return d.start, d.end
}

// findHeaderArrival corrects the kernel's arrival time, which is that of the last unread packet. If a body has arrived during
// a pause although the request expects "100 Continue", its client has sent the header earlier, and has stopped waiting.
func (c *connection) findHeaderArrival() time.Time {
	arrivalTime := c.socket.TakeArrivalTime()
	if !c.request.expectsContinue || c.request.ContentLength == 0 {
		return arrivalTime
	}
	headerTime := arrivalTime.Add(-minContinueWait)
	start, end := c.server.pauses.findLastPause()
	if headerTime.After(start) && arrivalTime.Before(end.Add(maxArrivalError)) && c.hasUnreadInput() {
		return headerTime
	}
	return arrivalTime
}

func (c *connection) hasUnreadInput() bool {
	_ = c.socket.SetReadDeadline(time.Now().Add(bodyPeekTimeout)) // the read reports a closed socket
	_, err := c.reader.Peek(1)
	c.progressTime = time.Time{}
	c.extendDeadline()
	return err == nil
}
