package router

import (
	"fmt"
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
	// maxUndatedBytes bounds the payloads that an origin sends only to get that refusal. A larger write waits for a probe's reading.
	maxUndatedBytes = 8 << 10
)

// errClockUnknown has the class after which an origin of any release repeats the write at once, with the values of the reply.
var errClockUnknown = fmt.Errorf("%w, or the write is not dated by the clock of its home", wire.ErrVersionBehind)

// localTime is one reading of both clocks of this process.
type localTime struct {
	elapsed         time.Duration
	unixNanoseconds int64
}

func (r *Router) readLocalTime() localTime {
	return localTime{elapsed: r.getElapsed(), unixNanoseconds: r.env.Clock.GetWallTime().UnixNano()}
}

// homeClock gives an upper bound of a home's monotonic clock. A value that is too low would cause false conflicts.
type homeClock struct {
	mutex sync.Mutex
	// reading was taken by the home between requestedAt and the elapsed time receivedAt.
	reading     wire.ClockReading
	requestedAt localTime
	receivedAt  time.Duration
}

// addReading records the reply to a request. It keeps an earlier reading whose bound is tighter, and is not disproved.
func (c *homeClock) addReading(reading wire.ClockReading, requestedAt, now localTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, added := advanceReading(c.reading, c.requestedAt, now), advanceReading(reading, requestedAt, now)
	if known.ClockID != reading.ClockID || known.Elapsed < reading.Elapsed || added.Elapsed < known.Elapsed {
		c.reading, c.requestedAt, c.receivedAt = reading, requestedAt, now.elapsed
	}
}

// getUpperBound has ClockID 0 until the home has replied once. It is not precise after a late reply, after minutes
// without a reply, and after a suspension or a forward step of the wall clock, which look alike.
func (c *homeClock) getUpperBound(now localTime) (bound wire.ClockReading, isPrecise bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bound, age := advanceReading(c.reading, c.requestedAt, now), now.elapsed-c.receivedAt
	lowerBound := c.reading.Elapsed + age - age/clockRateDivisor
	return bound, bound.Elapsed-lowerBound <= maxClockError
}

// advanceReading uses the wall clock too, because the monotonic one stands still while a machine sleeps.
func advanceReading(reading wire.ClockReading, from, to localTime) wire.ClockReading {
	if reading.ClockID != 0 {
		passed := max(to.elapsed-from.elapsed, time.Duration(to.unixNanoseconds-from.unixNanoseconds), 0)
		reading.Elapsed += passed + passed/clockRateDivisor
	}
	return reading
}

// findStartTime returns the latest elapsed time at which the write of request may have begun. It must be dated by this run.
func (r *Router) findStartTime(request *wire.WriteRequest) time.Duration {
	return min(r.getElapsed(), request.SentBefore.Elapsed) - request.Age
}
