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
	// The interval is the excess delay times the active clients over clientsPerGain. The load is the clients over the interval,
	// so the delay at which it matches the capacity does not depend on their number.
	clientsPerGain = 20
	// baseIntervalLimit ends the pacing soon after an overload. The limit grows with the delay, so that it cannot prevent a balance.
	baseIntervalLimit   = 1200 * time.Millisecond
	intervalLimitFactor = 4
)

// ClientState is a Meter's record of one client. The zero value is a client without a request.
type ClientState struct{ countedUntil time.Duration }

// Meter derives a server's Report from the delays of its requests. It is safe for concurrent use, and the zero value is ready.
type Meter struct {
	code atomic.Uint32

	mutex         sync.Mutex
	sum           time.Duration
	weight        int64
	decayedAt     time.Duration
	periodEnd     time.Duration
	clientCount   int
	previousCount int
}

// GetCode returns the report as of the last sample.
func (m *Meter) GetCode() Code { return Code(m.code.Load()) }

// CountClient precedes the handling of a request. It reports whether AddSample should follow.
func (m *Meter) CountClient(client *ClientState, now time.Duration) (needsSample bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now >= m.periodEnd {
		if m.previousCount = m.clientCount; now >= m.periodEnd+clientPeriod {
			m.previousCount = 0
		}
		m.clientCount, m.periodEnd = 0, now+clientPeriod
	}
	if client.countedUntil != m.periodEnd {
		client.countedUntil = m.periodEnd
		m.clientCount++
	}
	m.updateCode(now)
	return m.countActiveClients() >= minClientCount
}

// AddSample records the time from the arrival of a request to the end of its handler.
func (m *Meter) AddSample(delay, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decaySamples(now)
	m.sum += min(delay, maxSample)
	m.weight++
	m.updateCode(now)
}

func (m *Meter) countActiveClients() int { return max(m.clientCount, m.previousCount) }

func (m *Meter) decaySamples(now time.Duration) {
	if count := int64((now - m.decayedAt) / halfLife); count > 0 {
		m.sum, m.weight, m.decayedAt = m.sum>>count, m.weight>>count, m.decayedAt+time.Duration(count)*halfLife
	}
}

func (m *Meter) updateCode(now time.Duration) {
	m.decaySamples(now)
	var report Report
	if clientCount := m.countActiveClients(); clientCount >= minClientCount {
		report.Delay = m.sum / time.Duration(m.weight+priorWeight)
		report.Interval = min((report.Delay-targetDelay)*time.Duration(clientCount)/clientsPerGain,
			baseIntervalLimit+intervalLimitFactor*report.Delay)
	}
	// The store is rare, so that all cores can share the cache line.
	if code := uint32(report.Encode()); code != m.code.Load() {
		m.code.Store(code)
	}
}
