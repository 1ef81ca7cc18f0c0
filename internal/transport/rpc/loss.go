package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// A connection reads its counters of segments after each lossSampleInterval requests, or after each bulk request.
	lossSampleInterval = 16
	// A rate needs minLossSegments, and is 0 below minLostSegments. The counts are halved above maxLossSegments.
	minLossSegments, minLostSegments, maxLossSegments = 50, 4, 1000
	maxLossSources                                    = 31
	// lossLifetime is long, because readers avoid a lossy node, which then has few new samples.
	lossLifetime = 10 * time.Minute
)

// connectionLoss counts the recent data segments that one connection has sent. It belongs to the connection's reader.
type connectionLoss struct {
	requestCount int
	// sentTotal and lostTotal are the kernel's last counters, which wrap around.
	sentTotal, lostTotal uint32
	sentCount, lostCount int
}

// addCounters returns the connection's loss rate, and whether it is new and has enough segments.
func (l *connectionLoss) addCounters(sentTotal, lostTotal uint32) (rate float64, isMeasured bool) {
	hasSent := sentTotal != l.sentTotal
	// lostTotal falls when the peer reports that a retransmission was spurious.
	l.sentCount, l.lostCount = l.sentCount+int(sentTotal-l.sentTotal), max(l.lostCount+int(int32(lostTotal-l.lostTotal)), 0)
	l.sentTotal, l.lostTotal = sentTotal, lostTotal
	if l.lostCount >= minLostSegments {
		rate = float64(l.lostCount) / float64(max(l.sentCount, 1))
	}
	isMeasured = hasSent && l.sentCount >= minLossSegments
	if l.sentCount > maxLossSegments {
		l.sentCount, l.lostCount = l.sentCount/2, l.lostCount/2
	}
	return rate, isMeasured
}

// lossMeter has the loss rates of the connections that were measured last. It is safe for concurrent use.
type lossMeter struct {
	mutex   sync.Mutex
	samples []lossSample
}

type lossSample struct {
	source    *connectionLoss
	rate      float64
	sampledAt time.Duration
}

// addSample replaces the earlier one of its source, so that a busy client with a bad link has one vote for each connection.
func (m *lossMeter) addSample(added lossSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(slices.DeleteFunc(m.samples, func(sample lossSample) bool { return sample.source == added.source }), added)
	if len(m.samples) > maxLossSources {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
}

func (m *lossMeter) getMedianRate(now time.Duration) (rate float64, isMeasured bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var rates []float64
	for _, sample := range m.samples {
		if now-sample.sampledAt < lossLifetime {
			rates = append(rates, sample.rate)
		}
	}
	if len(rates) == 0 {
		return 0, false
	}
	slices.Sort(rates)
	return rates[len(rates)/2], true
}

// GetLossRate returns the share of its data segments that the median busy connection has had to send again.
func (s *Server) GetLossRate() (rate float64, isMeasured bool) {
	return s.loss.getMedianRate(getElapsed())
}

// sampleLoss follows each request. It covers the replies to earlier ones.
func (c *serverConnection) sampleLoss() {
	if c.loss.requestCount++; c.loss.requestCount%lossSampleInterval != 0 && c.queue.class != wire.ClassBulk {
		return
	}
	state := c.stream.socket.GetLinkState()
	if rate, isMeasured := c.loss.addCounters(state.SentSegments, state.LostSegments); isMeasured {
		c.lossMeter.addSample(lossSample{source: c.loss, rate: rate, sampledAt: getElapsed()})
	}
}
