package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minClientCount is the number of active clients from which a server reports its load. Fewer cannot queue for long
	// unless each makes many calls, and such a client adapts to its own latencies and shares its system calls.
	minClientCount = 48
	// clientPeriod is the time for which a request makes its client active.
	clientPeriod = 3 * time.Second

	// The weight of a sample halves in each halfLife. priorWeight samples of 0 keep a few slow requests from counting as load.
	halfLife    = 100 * time.Millisecond
	priorWeight = 4
	// maxSample bounds the effect of a pause of the process.
	maxSample = 2 * time.Second

	// targetDelay is the queueing delay above which clients are paced.
	targetDelay = 20 * time.Millisecond
	// Among equal clients, the interval is the excess delay times their number over clientsPerGain. The load is their number
	// over the interval, so the delay at which it matches the capacity does not depend on that number.
	clientsPerGain = 10
	// A cycle is the time in which the server serves each client once. A much longer interval would leave it idle,
	// so the interval is at most one cycle, and one more for each delayPerCycle.
	delayPerCycle = 100 * time.Millisecond
	// baseIntervalLimit ends the pacing soon after an overload. The limit grows with the delay, so that it cannot prevent a balance.
	// It also grows with at most half of the overload's duration, because a burst or a pause leaves a long delay and no lasting load.
	baseIntervalLimit   = 1200 * time.Millisecond
	intervalLimitFactor = 4
)

// ClientState is a Meter's record of one client. The zero value is a client without a request.
type ClientState struct {
	countedUntil time.Duration
	inverseShare atomic.Int64
}

// Meter derives a server's reports from the delays of its requests. It is safe for concurrent use, and the zero value is ready.
type Meter struct {
	// delay is 0 unless isActive.
	delay    atomic.Int64
	isActive atomic.Bool
	// intervalPerShare times ClientState.inverseShare is the interval.
	intervalPerShare, intervalLimit atomic.Int64

	mutex     sync.Mutex
	sum       time.Duration
	weight    int64
	decayedAt time.Duration
	// unloadedAt is the last time at which the delay was below targetDelay.
	unloadedAt        time.Duration
	periodEnd         time.Duration
	current, previous census
}

// IsActive reports whether the server has enough clients for AddSample to have an effect.
func (m *Meter) IsActive() bool { return m.isActive.Load() }

// GetDelay returns Report.Delay, as of the last request.
func (m *Meter) GetDelay() time.Duration { return time.Duration(m.delay.Load()) }

// RefreshDelay is GetDelay for a server that may have been idle.
func (m *Meter) RefreshDelay(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateDelay(now)
	return m.GetDelay()
}

// GetCode returns the report for client.
func (m *Meter) GetCode(client *ClientState) Code {
	delay := m.GetDelay()
	if delay == 0 {
		return 0
	}
	interval := time.Duration(m.intervalPerShare.Load() * client.inverseShare.Load())
	return Report{Delay: delay, Interval: min(interval, time.Duration(m.intervalLimit.Load()))}.Encode()
}

// CountClient precedes the handling of a request in flow. Calls for one client must not overlap.
func (m *Meter) CountClient(client *ClientState, flow Flow, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now >= m.periodEnd {
		if m.previous = m.current; now >= m.periodEnd+clientPeriod {
			m.previous = census{}
		}
		m.current, m.periodEnd = census{}, now+clientPeriod
	}
	if client.countedUntil != m.periodEnd {
		client.countedUntil = m.periodEnd
		m.current.addClient(flow)
	}
	larger := &m.current
	if m.previous.clientCount > larger.clientCount {
		larger = &m.previous
	}
	m.isActive.Store(larger.clientCount >= minClientCount)
	if m.IsActive() {
		client.inverseShare.Store(int64(larger.getInverseShare(flow)))
	}
	m.updateDelay(now)
}

// AddSample records the time from the arrival of a request to the end of its handler.
func (m *Meter) AddSample(delay, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decaySamples(now)
	m.sum += min(delay, maxSample)
	m.weight++
	m.updateDelay(now)
}

func (m *Meter) decaySamples(now time.Duration) {
	if count := int64((now - m.decayedAt) / halfLife); count > 0 {
		m.sum, m.weight, m.decayedAt = m.sum>>count, m.weight>>count, m.decayedAt+time.Duration(count)*halfLife
	}
}

func (m *Meter) updateDelay(now time.Duration) {
	m.decaySamples(now)
	var delay time.Duration
	if m.IsActive() {
		delay = m.sum / time.Duration(m.weight+priorWeight)
	}
	// The weight has each request of the present halfLife, and as much again as one earlier halfLife had.
	requestTime := (halfLife + now - m.decayedAt) / time.Duration(max(m.weight, 1))
	cycleLimit := float64(requestTime) * (1 + float64(delay)/float64(delayPerCycle))
	m.intervalPerShare.Store(min(int64(delay-targetDelay)/clientsPerGain, int64(cycleLimit)))
	if delay < targetDelay {
		m.unloadedAt = now
	}
	m.intervalLimit.Store(int64(baseIntervalLimit + min(intervalLimitFactor*delay, (now-m.unloadedAt)/2)))
	m.delay.Store(int64(delay))
}
