package router

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A forwarded write can wait for any time in the network, or in the socket of a paused home. Its age omits that time, so
// it could replace a save that began after its origin gave up. The origin therefore also dates it by the home's own clock.
// A home refuses a write without such a date. The refusal has a reading, and only an origin that still waits sends the write again.

const (
	// clockRateDivisor gives the largest difference between the rates of two monotonic clocks, as in wire.GetAge.
	clockRateDivisor = 1000
	// maxClockError limits by how much a bound may exceed the home's clock, because that much time in transit goes unnoticed.
	maxClockError = 250 * time.Millisecond
)

// localTime is one reading of both clocks of this process.
type localTime struct {
	elapsed         time.Duration
	unixNanoseconds int64
}

func (r *Router) readLocalTime() localTime {
	return localTime{elapsed: r.getElapsed(), unixNanoseconds: r.env.Clock.GetWallTime().UnixNano()}
}

// measureUntil uses the wall clock too, because the monotonic one stands still while a machine sleeps.
func (t localTime) measureUntil(end localTime) time.Duration {
	return max(end.elapsed-t.elapsed, time.Duration(end.unixNanoseconds-t.unixNanoseconds), 0)
}

// homeClock gives an upper bound of a home's monotonic clock. A value that is too low would cause false conflicts.
type homeClock struct {
	mutex sync.Mutex
	// reading was taken by the home within roundTrip after requestedAt.
	reading     wire.ClockReading
	requestedAt localTime
	roundTrip   time.Duration
}

// addReading records the reply to a request. It keeps an earlier reading whose bound is tighter, and is not disproved.
func (c *homeClock) addReading(reading wire.ClockReading, requestedAt, now localTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, added := advanceReading(c.reading, c.requestedAt, now), advanceReading(reading, requestedAt, now)
	if known.ClockID != reading.ClockID || known.Elapsed < reading.Elapsed || added.Elapsed < known.Elapsed {
		c.reading, c.requestedAt, c.roundTrip = reading, requestedAt, requestedAt.measureUntil(now)
	}
}

// getUpperBound has ClockID 0 until the home has replied once.
func (c *homeClock) getUpperBound(now localTime) wire.ClockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return advanceReading(c.reading, c.requestedAt, now)
}

// isPrecise is false after a late reply, such as that of a paused home, and after minutes without a reply.
func (c *homeClock) isPrecise(now localTime) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.roundTrip+2*(c.requestedAt.measureUntil(now)/clockRateDivisor) <= maxClockError
}

func advanceReading(reading wire.ClockReading, from, to localTime) wire.ClockReading {
	if reading.ClockID != 0 {
		passed := from.measureUntil(to)
		reading.Elapsed += passed + passed/clockRateDivisor
	}
	return reading
}

// findStartTime returns the latest elapsed time at which the write of request may have begun.
func (r *Router) findStartTime(request *wire.WriteRequest) time.Duration {
	sentAt := r.getElapsed()
	return min(sentAt, request.SentBefore.Elapsed) - request.Age
}
