package router

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A forwarded write can wait for any time in the network, or in the socket of a paused home. Its age omits that time, so
// it could replace a save that began after its origin gave up. The origin therefore also dates it by the home's own clock.

// clockRateDivisor gives the largest difference between the rates of two monotonic clocks, as in wire.GetAge.
const clockRateDivisor = 1000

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
	// reading was taken by the home after requestedAt.
	reading     wire.ClockReading
	requestedAt localTime
}

// addReading records the reply to a request. It keeps an earlier reading whose bound is tighter, and is not disproved.
func (c *homeClock) addReading(reading wire.ClockReading, requestedAt, now localTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, added := advanceReading(c.reading, c.requestedAt, now), advanceReading(reading, requestedAt, now)
	if known.ClockID != reading.ClockID || known.Elapsed < reading.Elapsed || added.Elapsed < known.Elapsed {
		c.reading, c.requestedAt = reading, requestedAt
	}
}

// getUpperBound has ClockID 0 until the home has replied once.
func (c *homeClock) getUpperBound(now localTime) wire.ClockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return advanceReading(c.reading, c.requestedAt, now)
}

// advanceReading uses the wall clock too, because the monotonic one stands still while a machine sleeps.
func advanceReading(reading wire.ClockReading, from, to localTime) wire.ClockReading {
	if reading.ClockID != 0 {
		passed := max(to.elapsed-from.elapsed, time.Duration(to.unixNanoseconds-from.unixNanoseconds), 0)
		reading.Elapsed += passed + passed/clockRateDivisor
	}
	return reading
}

// findStartTime returns the latest elapsed time at which the write of request may have begun.
func (r *Router) findStartTime(request *wire.WriteRequest) time.Duration {
	sentAt := r.getElapsed()
	if request.SentBefore.ClockID == r.clockID {
		sentAt = min(sentAt, request.SentBefore.Elapsed)
	}
	return sentAt - request.Age
}
