package router

import (
	"sync"
	"time"
)

const (
	// Unanswered content up to minBurstBytes is never a burst.
	minBurstBytes = 768 << 10
	// burstBytesPerCheck allows for a home that reads and encodes only 16 MB/s.
	burstBytesPerCheck = 256 << 10
	// maxBurstChecks keeps the bypass of a hung home within maxProbeLatency.
	maxBurstChecks = 28
	// answeredHalfLife is over twice the shortest timeout, so a steady load that waits for a hung home is no burst.
	answeredHalfLife = 128 * time.Millisecond
)

// burstMeter measures by how much the content that waits for one home exceeds what that home has recently answered.
// A home is silent while it reads and encodes a burst, and a bypass would send all of it again: journal/forwarding.md.
type burstMeter struct {
	mutex           sync.Mutex
	unansweredBytes int
	// answeredBytes halves at each multiple of answeredHalfLife. halvingCount is the last multiple applied.
	answeredBytes, halvingCount int
}

func (m *burstMeter) beginWrite(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unansweredBytes += byteCount
}

func (m *burstMeter) endWrite(now time.Duration, byteCount int, isAnswered bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unansweredBytes -= byteCount
	if isAnswered {
		m.applyDecay(now)
		m.answeredBytes += byteCount
	}
}

// countExtraChecks returns the number of silent checks that the present burst explains.
func (m *burstMeter) countExtraChecks(now time.Duration) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applyDecay(now)
	burstBytes := max(0, m.unansweredBytes-max(minBurstBytes, m.answeredBytes))
	return min(maxBurstChecks, burstBytes/burstBytesPerCheck)
}

// applyDecay requires mutex.
func (m *burstMeter) applyDecay(now time.Duration) {
	if count := int(now / answeredHalfLife); count > m.halvingCount {
		m.answeredBytes >>= count - m.halvingCount
		m.halvingCount = count
	}
}
